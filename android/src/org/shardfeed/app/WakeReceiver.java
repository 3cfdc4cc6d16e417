package org.shardfeed.app;

import android.app.*;
import android.content.*;
import android.os.*;
import org.shardfeed.core.*;

/** Wakes the processor for the node's timers, and starts the service after a boot, an update or a kill. */
public final class WakeReceiver extends BroadcastReceiver {
  @Override public void onReceive(Context context, Intent intent) {
    if (!NodeSupervisor.hasAccount(context.getNoBackupFilesDir()) || NodeService.getStopMarker(context).exists()) return;
    context.getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "shardfeed:timers")
        .acquire(HostState.WAKE_DURATION_MS);
    scheduleWake(context);
    if (NodeService.instance == null) Api26.startForegroundService(context, new Intent(context, NodeService.class));
  }

  static void scheduleWake(Context context) {
    PendingIntent wake = PendingIntent.getBroadcast(context, 0, new Intent(context, WakeReceiver.class), PendingIntent.FLAG_IMMUTABLE);
    AlarmManager alarms = context.getSystemService(AlarmManager.class);
    long timeMs = SystemClock.elapsedRealtime() + HostState.WAKE_INTERVAL_MS;
    try {
      alarms.setExactAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, timeMs, wake);
    } catch (SecurityException error) {
      // From Android 12 on, exact alarms need the battery exemption.
      alarms.setAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, timeMs, wake);
    }
  }
}
