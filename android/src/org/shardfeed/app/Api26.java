package org.shardfeed.app;

import android.app.*;
import android.content.*;
import android.net.ConnectivityManager;

/** The calls that Debian's android.jar, which is API 23, lacks. No compiler checks them. */
final class Api26 {
  private static final int RESTRICT_BACKGROUND_STATUS_DISABLED = 1;

  static void startForegroundService(Context context, Intent intent) {
    try {
      Context.class.getMethod("startForegroundService", Intent.class).invoke(context, intent);
    } catch (ReflectiveOperationException error) {
      // Without the battery exemption, Android 12 refuses most starts from the background.
      android.util.Log.w(NodeService.LOG_TAG, "cannot start the service", error);
    }
  }

  static Notification.Builder createBuilder(Context context, String channelId, String name, int importance) {
    try {
      Class<?> type = Class.forName("android.app.NotificationChannel");
      Object channel = type.getConstructor(String.class, CharSequence.class, int.class).newInstance(channelId, name, importance);
      NotificationManager.class.getMethod("createNotificationChannel", type)
          .invoke(context.getSystemService(NotificationManager.class), channel);
      return Notification.Builder.class.getConstructor(Context.class, String.class).newInstance(context, channelId);
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException("cannot create notification channel " + channelId, error);
    }
  }

  static boolean isDataSaverOn(ConnectivityManager manager) {
    try {
      return !ConnectivityManager.class.getMethod("getRestrictBackgroundStatus").invoke(manager)
          .equals(RESTRICT_BACKGROUND_STATUS_DISABLED);
    } catch (ReflectiveOperationException error) {
      return false;
    }
  }
}
