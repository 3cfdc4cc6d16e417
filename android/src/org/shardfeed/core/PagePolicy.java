package org.shardfeed.core;

import java.util.Locale;

/** What the WebView may open and use. */
public final class PagePolicy {
  public enum Navigation { WEB_VIEW, BROWSER, REFUSED }

  public static boolean isOwnUrl(String origin, String url) {
    return origin != null && (url.equals(origin) || url.startsWith(origin + "/"));
  }

  public static Navigation classifyUrl(String origin, String url) {
    if (isOwnUrl(origin, url)) return Navigation.WEB_VIEW;
    return url.toLowerCase(Locale.ROOT).matches("(?s)https?://.*") ? Navigation.BROWSER : Navigation.REFUSED;
  }

  /** Returns the Android permission for a WebView resource, or null if the page never gets that resource. */
  public static String findPermission(String resource) {
    if (resource.equals("android.webkit.resource.VIDEO_CAPTURE")) return "android.permission.CAMERA";
    return resource.equals("android.webkit.resource.AUDIO_CAPTURE") ? "android.permission.RECORD_AUDIO" : null;
  }

  /** A picker that returns a file: URI could make the app send or overwrite its own keys. */
  public static boolean isPickable(String uri) {
    return uri.startsWith("content://");
  }

  /** Returns the script that opens a chat, or null. Any app can send {@code groupId} in an intent. */
  public static String createOpenScript(String groupId) {
    if (groupId == null || !groupId.matches("[0-9a-f]{64}")) return null;
    // The page reads its token from the fragment some time after it has loaded.
    return "(function openChat() { if (location.hash.startsWith('#token=')) setTimeout(openChat, 100); "
        + "else location.hash = '#/groups/" + groupId + "'; })()";
  }

  /** Whether the maker's own task killer ignores Android's exemption from battery optimization. */
  public static boolean hasVendorTaskKiller(String manufacturer) {
    return manufacturer.toLowerCase(Locale.ROOT).matches("huawei|honor|xiaomi|oppo|realme|oneplus|vivo|meizu");
  }
}
