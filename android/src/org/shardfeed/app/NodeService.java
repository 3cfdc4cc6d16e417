package org.shardfeed.app;

import android.app.*;
import android.content.*;
import android.net.*;
import android.net.wifi.WifiManager;
import android.os.*;
import android.service.notification.StatusBarNotification;
import android.util.Log;
import java.io.*;
import java.util.*;
import org.shardfeed.core.*;

/** The foreground service that hosts the supervisor. The static fields belong to the main thread. */
public final class NodeService extends Service implements NodeSupervisor.Listener, AlertFeed.Notifier {
  static final String LOG_TAG = "shardfeed";
  private static final int STATUS_ID = 1;
  private static final int ALERT_ID = 2;
  private static final int IMPORTANCE_LOW = 2;
  private static final int IMPORTANCE_HIGH = 4;

  static NodeService instance;
  static MainActivity visibleActivity;
  static NodeClient client;
  /** Why the node last ended, until it is ready again. */
  static String failure;

  private final Handler mainThread = new Handler(Looper.getMainLooper());
  private final BroadcastReceiver networkReceiver = new BroadcastReceiver() {
    @Override public void onReceive(Context context, Intent intent) { reportState(); }
  };
  private NotificationManager notifications;
  private WifiManager.MulticastLock multicastLock;
  private NodeSupervisor supervisor;

  /** The marker exists from the user's "Stop" until the app is opened. */
  static File getStopMarker(Context context) {
    return new File(context.getNoBackupFilesDir(), "stopped");
  }

  @Override public void onCreate() {
    instance = this;
    notifications = getSystemService(NotificationManager.class);
    multicastLock = getApplicationContext().getSystemService(WifiManager.class).createMulticastLock(LOG_TAG);
    multicastLock.setReferenceCounted(false);
    IntentFilter filter = new IntentFilter(ConnectivityManager.CONNECTIVITY_ACTION);
    filter.addAction("android.net.conn.RESTRICT_BACKGROUND_CHANGED");
    registerReceiver(networkReceiver, filter);
  }

  @Override public int onStartCommand(Intent intent, int flags, int startId) {
    if (intent != null && "stop".equals(intent.getAction())) {
      getStopMarker(this).mkdir();
      if (visibleActivity != null) visibleActivity.finish();
      stopSelf();
      return START_NOT_STICKY;
    }
    Intent stop = new Intent(this, NodeService.class).setAction("stop");
    try {
      startForeground(STATUS_ID, Api26.createBuilder(this, "sync", Text.SYNCING.format(), IMPORTANCE_LOW)
          .setSmallIcon(android.R.drawable.stat_notify_sync_noanim).setContentTitle(Text.SYNCING.format())
          .setContentIntent(createActivityIntent("open"))
          .addAction(createAction(Text.BATTERY, createActivityIntent("battery")))
          .addAction(createAction(Text.SHARE, createActivityIntent("share")))
          .addAction(createAction(Text.STOP, PendingIntent.getService(this, 0, stop, PendingIntent.FLAG_IMMUTABLE))).build());
    } catch (IllegalStateException error) {
      Log.w(LOG_TAG, "the system refused the foreground service", error);
      stopSelf();
      return START_NOT_STICKY;
    }
    boolean hasChoice = intent != null && intent.hasExtra("account");
    if (supervisor == null && (hasChoice || NodeSupervisor.hasAccount(getNoBackupFilesDir()))) {
      supervisor = new NodeSupervisor(Collections.singletonList(getApplicationInfo().nativeLibraryDir + "/libshardfeed.so"),
          getNoBackupFilesDir(), new File(getApplicationInfo().sourceDir), readState(), this, this);
      if (hasChoice) supervisor.setAccount(NodeSupervisor.Account.valueOf(intent.getStringExtra("account")), intent.getStringExtra("secret"));
      new Thread(supervisor, "supervisor").start();
    }
    reportState();
    return START_STICKY;
  }

  @Override public void onDestroy() {
    instance = null;
    client = null;
    unregisterReceiver(networkReceiver);
    multicastLock.release();
    if (supervisor != null) supervisor.stopNode();
  }

  @Override public IBinder onBind(Intent intent) {
    return null;
  }

  private HostState readState() {
    ConnectivityManager manager = getSystemService(ConnectivityManager.class);
    return new HostState(visibleActivity != null, Objects.toString(manager.getActiveNetwork(), ""),
        manager.isActiveNetworkMetered(), Api26.isDataSaverOn(manager));
  }

  void reportState() {
    HostState state = readState();
    if (state.isServing()) multicastLock.acquire();
    else multicastLock.release();
    if (supervisor != null) supervisor.setState(state);
  }

  @Override public void onReady(NodeClient readyClient) {
    WakeReceiver.scheduleWake(this);
    publishResult(readyClient, null);
  }

  @Override public void onExit(String message) {
    publishResult(null, message);
  }

  private void publishResult(final NodeClient newClient, final String newFailure) {
    mainThread.post(new Runnable() {
      @Override public void run() {
        if (instance != NodeService.this) return;
        client = newClient;
        failure = newFailure;
        // The supervisor has ended, and the user chooses an account again.
        if (!NodeSupervisor.hasAccount(getNoBackupFilesDir())) supervisor = null;
        if (visibleActivity != null) visibleActivity.showNode();
      }
    });
  }

  @Override public void onLog(String line) {
    Log.i(LOG_TAG, line);
  }

  @Override public Set<String> listShownIds() {
    Set<String> ids = new HashSet<>();
    for (StatusBarNotification shown : notifications.getActiveNotifications()) {
      if (shown.getId() == ALERT_ID) ids.add(shown.getTag());
    }
    return ids;
  }

  @Override public void showAlert(String alertId, String groupId, String title, String body, boolean isSilent, boolean isUpdate) {
    Notification.Builder builder = isSilent
        ? Api26.createBuilder(this, "silent", Text.SILENT_MESSAGES.format(), IMPORTANCE_LOW)
        : Api26.createBuilder(this, "messages", Text.MESSAGES.format(), IMPORTANCE_HIGH);
    notifications.notify(alertId, ALERT_ID, builder.setSmallIcon(android.R.drawable.stat_notify_chat)
        .setContentTitle(title).setContentText(body).setCategory(Notification.CATEGORY_MESSAGE)
        .setOnlyAlertOnce(isUpdate).setAutoCancel(true).setContentIntent(createActivityIntent(groupId)).build());
  }

  @Override public void cancelAlert(String alertId) {
    notifications.cancel(alertId, ALERT_ID);
  }

  private static Notification.Action createAction(Text title, PendingIntent intent) {
    return new Notification.Action.Builder(null, title.format(), intent).build();
  }

  /** {@code action} is the name of a dialog, or the id of a chat. */
  private PendingIntent createActivityIntent(String action) {
    return PendingIntent.getActivity(this, 0, new Intent(this, MainActivity.class).setAction(action), PendingIntent.FLAG_IMMUTABLE);
  }
}
