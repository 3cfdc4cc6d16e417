package org.shardfeed.app;

import android.app.*;
import android.content.*;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.*;
import android.provider.Settings;
import android.text.InputType;
import android.util.Log;
import android.webkit.*;
import android.widget.*;
import java.io.*;
import java.util.*;
import org.shardfeed.core.*;

/** Shows the node's web app, and gives it files, the camera and the microphone. */
public final class MainActivity extends Activity {
  private static final int PICK_REQUEST = 1;
  private static final int SAVE_REQUEST = 2;
  private static final int CAPTURE_REQUEST = 3;
  private static final int NOTIFICATION_REQUEST = 4;

  private WebView view;
  private TextView status;
  private NodeClient loadedClient;
  private boolean isPageLoaded;
  private Dialog accountDialog;
  /** The action of an intent that waits for the page. */
  private String pendingAction;
  private ValueCallback<Uri[]> pickCallback;
  private PermissionRequest captureRequest;

  @Override protected void onCreate(Bundle state) {
    super.onCreate(state);
    status = new TextView(this);
    status.setGravity(android.view.Gravity.CENTER);
    view = new WebView(this);
    view.getSettings().setJavaScriptEnabled(true);
    view.getSettings().setDomStorageEnabled(true);
    view.getSettings().setAllowFileAccess(false);
    view.getSettings().setMediaPlaybackRequiresUserGesture(false);
    view.setWebViewClient(new PageClient());
    view.setWebChromeClient(new DeviceClient());
    view.addJavascriptInterface(new FileSaver(), "shardfeedHost");
    pendingAction = state == null ? getIntent().getAction() : null;
    if (Build.VERSION.SDK_INT >= 33) requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, NOTIFICATION_REQUEST);
  }

  @Override protected void onStart() {
    super.onStart();
    view.onResume();
    NodeService.visibleActivity = this;
    NodeService.getStopMarker(this).delete();
    Api26.startForegroundService(this, new Intent(this, NodeService.class));
    showNode();
  }

  @Override protected void onStop() {
    super.onStop();
    view.onPause();
    if (NodeService.visibleActivity == this) NodeService.visibleActivity = null;
    if (NodeService.instance != null) NodeService.instance.reportState();
  }

  @Override protected void onDestroy() {
    super.onDestroy();
    view.destroy();
  }

  @Override protected void onNewIntent(Intent intent) {
    pendingAction = intent.getAction();
    runPendingAction();
  }

  @Override public void onBackPressed() {
    if (view.canGoBack()) view.goBack();
    else moveTaskToBack(true);
  }

  void showNode() {
    NodeClient client = NodeService.client;
    String statusText = NodeService.failure == null ? Text.STARTING.format() : Text.START_FAILED.format(NodeService.failure);
    status.setText(statusText);
    if (client == null) setContentView(status);
    if (client != loadedClient) {
      // Without a node the page must not keep running, because another app could answer on its port.
      isPageLoaded = false;
      loadedClient = client;
      view.loadUrl(client == null ? "about:blank" : client.getAppUrl());
      if (client != null) setContentView(view);
    }
    if (!NodeSupervisor.hasAccount(getNoBackupFilesDir()) && (accountDialog == null || !accountDialog.isShowing())) {
      showAccountDialog(NodeService.failure == null ? Text.WELCOME.format() : statusText + "\n\n" + Text.WELCOME.format());
    }
  }

  private void showAccountDialog(String message) {
    final EditText secret = new EditText(this);
    secret.setInputType(InputType.TYPE_CLASS_TEXT | InputType.TYPE_TEXT_VARIATION_VISIBLE_PASSWORD);
    DialogInterface.OnClickListener start = new DialogInterface.OnClickListener() {
      @Override public void onClick(DialogInterface dialog, int button) {
        NodeSupervisor.Account account = button == Dialog.BUTTON_POSITIVE ? NodeSupervisor.Account.LINK
            : button == Dialog.BUTTON_NEGATIVE ? NodeSupervisor.Account.RECOVER : NodeSupervisor.Account.NEW;
        Api26.startForegroundService(MainActivity.this, new Intent(MainActivity.this, NodeService.class)
            .putExtra("account", account.name()).putExtra("secret", secret.getText().toString()));
        pendingAction = "battery";
      }
    };
    accountDialog = new AlertDialog.Builder(this).setMessage(message).setView(secret).setCancelable(false)
        .setPositiveButton(Text.LINK.format(), start).setNegativeButton(Text.RECOVER.format(), start)
        .setNeutralButton(Text.NEW_ACCOUNT.format(), start).show();
  }

  private void runPendingAction() {
    if (!isPageLoaded) return;
    String script = PagePolicy.createOpenScript(pendingAction);
    if (script != null) view.evaluateJavascript(script, null);
    if ("battery".equals(pendingAction)) showBatteryDialog();
    if ("share".equals(pendingAction)) showShareDialog(loadedClient);
    pendingAction = null;
  }

  private void showBatteryDialog() {
    String vendorHint = PagePolicy.hasVendorTaskKiller(Build.MANUFACTURER) ? "\n\n" + Text.VENDOR_HINT.format() : "";
    new AlertDialog.Builder(this).setMessage(Text.BATTERY_HINT.format() + vendorHint).setNegativeButton(Text.CLOSE.format(), null)
        .setPositiveButton(Text.OPEN_SETTINGS.format(), new DialogInterface.OnClickListener() {
          @Override public void onClick(DialogInterface dialog, int button) {
            boolean isExempt = getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(getPackageName());
            launchActivity(new Intent(isExempt ? Settings.ACTION_APPLICATION_DETAILS_SETTINGS
                : Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, Uri.parse("package:" + getPackageName())), -1);
          }
        }).show();
  }

  private void showShareDialog(final NodeClient client) {
    new BackgroundTask(Text.SHARE_NEEDS_WIFI) {
      @Override String computeMessage() throws Exception { return client.describeDownload(); }
    }.start();
  }

  private void launchActivity(Intent intent, int requestCode) {
    try {
      startActivityForResult(intent, requestCode);
    } catch (ActivityNotFoundException error) {
      onActivityResult(requestCode, RESULT_CANCELED, null);
    }
  }

  @Override protected void onActivityResult(int requestCode, int resultCode, Intent result) {
    final List<Uri> uris = new ArrayList<>();
    ClipData clip = resultCode == RESULT_OK && result != null ? result.getClipData() : null;
    for (int index = 0; clip != null && index < clip.getItemCount(); index++) uris.add(clip.getItemAt(index).getUri());
    if (clip == null && resultCode == RESULT_OK && result != null) uris.add(result.getData());
    for (Uri uri : new ArrayList<>(uris)) if (!PagePolicy.isPickable(String.valueOf(uri))) uris.remove(uri);
    if (requestCode == PICK_REQUEST && pickCallback != null) {
      pickCallback.onReceiveValue(uris.isEmpty() ? null : uris.toArray(new Uri[0]));
      pickCallback = null;
    }
    if (requestCode == SAVE_REQUEST && uris.isEmpty()) getStagedFile().delete();
    if (requestCode == SAVE_REQUEST && !uris.isEmpty()) {
      new BackgroundTask(Text.SAVE_FAILED) {
        @Override String computeMessage() throws IOException {
          Streams.copyStream(new FileInputStream(getStagedFile()), getContentResolver().openOutputStream(uris.get(0)));
          getStagedFile().delete();
          return null;
        }
      }.start();
    }
  }

  @Override public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    if (requestCode != CAPTURE_REQUEST || captureRequest == null) return;
    boolean isGranted = results.length > 0;
    for (int result : results) isGranted &= result == PackageManager.PERMISSION_GRANTED;
    if (isGranted) captureRequest.grant(captureRequest.getResources());
    else captureRequest.deny();
    captureRequest = null;
  }

  private File getStagedFile() {
    return new File(getCacheDir(), "staged-file");
  }

  private String getOrigin() {
    return loadedClient == null ? null : loadedClient.origin;
  }

  /** Runs off the main thread, and shows the resulting message, if any. */
  private abstract class BackgroundTask extends Thread {
    private String message;

    BackgroundTask(Text failure) {
      message = failure.format();
    }

    abstract String computeMessage() throws Exception;

    @Override public void run() {
      try {
        message = computeMessage();
      } catch (Exception error) {
        Log.w(NodeService.LOG_TAG, message, error);
      }
      runOnUiThread(new Runnable() {
        @Override public void run() {
          if (message == null || isDestroyed()) return;
          new AlertDialog.Builder(MainActivity.this).setMessage(message).setPositiveButton(Text.CLOSE.format(), null).show();
        }
      });
    }
  }

  private final class PageClient extends WebViewClient {
    @Override public boolean shouldOverrideUrlLoading(WebView source, String url) {
      PagePolicy.Navigation navigation = PagePolicy.classifyUrl(getOrigin(), url);
      if (navigation == PagePolicy.Navigation.BROWSER) launchActivity(new Intent(Intent.ACTION_VIEW, Uri.parse(url)), -1);
      return navigation != PagePolicy.Navigation.WEB_VIEW;
    }

    @Override public void onPageFinished(WebView source, String url) {
      if (!PagePolicy.isOwnUrl(getOrigin(), url)) return;
      try {
        view.evaluateJavascript(Streams.readText(getAssets().open("save-files.js")), null);
      } catch (IOException error) {
        Log.w(NodeService.LOG_TAG, "cannot read save-files.js", error);
      }
      if (!isPageLoaded) view.clearHistory();
      isPageLoaded = true;
      runPendingAction();
    }
  }

  private final class DeviceClient extends WebChromeClient {
    @Override public boolean onShowFileChooser(WebView source, ValueCallback<Uri[]> callback, FileChooserParams parameters) {
      if (pickCallback != null) pickCallback.onReceiveValue(null);
      pickCallback = callback;
      launchActivity(new Intent(Intent.ACTION_GET_CONTENT).addCategory(Intent.CATEGORY_OPENABLE).setType("*/*")
          .putExtra(Intent.EXTRA_ALLOW_MULTIPLE, parameters.getMode() == FileChooserParams.MODE_OPEN_MULTIPLE), PICK_REQUEST);
      return true;
    }

    @Override public void onPermissionRequest(PermissionRequest request) {
      List<String> permissions = new ArrayList<>();
      for (String resource : request.getResources()) permissions.add(PagePolicy.findPermission(resource));
      if (captureRequest != null || permissions.contains(null) || !PagePolicy.isOwnUrl(getOrigin(), request.getOrigin().toString())) {
        request.deny();
        return;
      }
      captureRequest = request;
      requestPermissions(permissions.toArray(new String[0]), CAPTURE_REQUEST);
    }
  }

  /** A WebView cannot download a blob: URL, so assets/save-files.js passes the bytes to this. */
  public final class FileSaver {
    @JavascriptInterface public void writeChunk(String base64, boolean isFirst) throws IOException {
      try (OutputStream output = new FileOutputStream(getStagedFile(), !isFirst)) {
        output.write(android.util.Base64.decode(base64, android.util.Base64.DEFAULT));
      }
    }

    @JavascriptInterface public void saveFile(final String name) {
      runOnUiThread(new Runnable() {
        @Override public void run() {
          launchActivity(new Intent(Intent.ACTION_CREATE_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE)
              .setType("application/octet-stream").putExtra(Intent.EXTRA_TITLE, name), SAVE_REQUEST);
        }
      });
    }
  }
}
