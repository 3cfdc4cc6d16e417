package org.shardfeed.core;

import java.io.*;
import java.net.URLEncoder;
import java.text.DateFormat;
import java.util.*;
import org.json.*;

/** Turns the node's alert feed into notifications. See docs/alerts.md. */
public final class AlertFeed {
  private static final int MAX_BODY_LENGTH = 500;

  /** The system's notifications. */
  public interface Notifier {
    Set<String> listShownIds();

    /** Replaces the notification with {@code alertId}. If {@code isUpdate}, it must not sound again. */
    void showAlert(String alertId, String groupId, String title, String body, boolean isSilent, boolean isUpdate);

    void cancelAlert(String alertId);
  }

  private final Notifier notifier;
  private final File cursorFile;
  private String cursor;
  /** The visible page plays its own sound. */
  volatile boolean isAppVisible;

  AlertFeed(Notifier notifier, File cursorFile) {
    this.notifier = notifier;
    this.cursorFile = cursorFile;
    try {
      cursor = Streams.readText(new FileInputStream(cursorFile));
    } catch (IOException error) {
      cursor = "";
    }
  }

  /** Waits for the next changes and applies them. */
  void pollChanges(NodeClient client) throws IOException, JSONException {
    String query = "?wait_ms=" + NodeClient.MAX_WAIT_MS + "&after=" + URLEncoder.encode(cursor, "UTF-8");
    JSONObject changes;
    try {
      changes = client.sendRequest("GET", "/v1/alerts" + (cursor.isEmpty() ? "" : query), null);
    } catch (NodeClient.StatusException error) {
      // The saved cursor is damaged.
      if (error.status == 400) cursor = "";
      throw error;
    }
    applyChanges(changes);
    cursor = changes.getString("cursor");
    Streams.writeText(cursor, new FileOutputStream(cursorFile));
  }

  void applyChanges(JSONObject changes) throws JSONException {
    Set<String> shownIds = notifier.listShownIds();
    Set<String> obsoleteIds = new TreeSet<>();
    if (changes.getBoolean("is_snapshot")) obsoleteIds.addAll(shownIds);
    JSONArray withdrawnIds = changes.getJSONArray("withdrawn_ids");
    for (int index = 0; index < withdrawnIds.length(); index++) obsoleteIds.add(withdrawnIds.getString(index));
    JSONArray alerts = changes.getJSONArray("alerts");
    for (int index = 0; index < alerts.length(); index++) {
      JSONObject alert = alerts.getJSONObject(index);
      String alertId = alert.getString("alert_id");
      obsoleteIds.remove(alertId);
      boolean isNew = alert.getBoolean("is_new") && !isAppVisible;
      if (isNew || shownIds.contains(alertId)) showAlert(alert, !isNew);
    }
    for (String alertId : obsoleteIds) notifier.cancelAlert(alertId);
  }

  private void showAlert(JSONObject alert, boolean isUpdate) throws JSONException {
    JSONObject preview = alert.optJSONObject("preview");
    if (preview != null && !preview.isNull("notice")) {
      showNotice(alert, preview.getJSONObject("notice"), isUpdate);
      return;
    }
    JSONObject entry = preview == null ? null : preview.optJSONObject("entry");
    String kind = alert.getString("kind");
    String title = "Shardfeed";
    StringBuilder body = new StringBuilder();
    int unreadCount = alert.getInt("unread_count");
    if (unreadCount > 1) body.append(Text.UNREAD_COUNT.format(unreadCount)).append(' ');
    if (kind.equals("mention")) body.append(Text.MENTION.format()).append(' ');
    if (preview != null) {
      title = readString(preview, "user_name", Text.UNNAMED_USER);
      if (preview.optBoolean("is_imitation")) body.append(Text.IMITATION.format()).append(' ');
      if (!preview.isNull("group_name")) {
        body.append(title).append(": ");
        title = readString(preview, "group_name", Text.UNNAMED_GROUP);
      }
    }
    Text fallback = kind.equals("invitation") ? Text.INVITATION : Text.NEW_MESSAGE;
    if (preview != null && !preview.isNull("edited_text")) body.append(readString(preview, "edited_text", fallback));
    else body.append(readString(entry == null ? null : entry.optJSONObject("content"), "text", fallback));
    if (body.codePointCount(0, body.length()) > MAX_BODY_LENGTH) body.setLength(body.offsetByCodePoints(0, MAX_BODY_LENGTH));
    notifier.showAlert(alert.getString("alert_id"), alert.getString("group_id"), title, body.toString(),
        alert.getBoolean("is_silent"), isUpdate);
  }

  /** The notification can outlast the warning, so it has the times. The app's cover shows the rest. */
  private void showNotice(JSONObject alert, JSONObject notice, boolean isUpdate) throws JSONException {
    DateFormat format = DateFormat.getDateTimeInstance(DateFormat.SHORT, DateFormat.SHORT);
    String times = Text.ISSUED_AT.format(format.format(new Date(notice.getLong("issued_at"))));
    if (!notice.isNull("expires_at")) times += ", " + Text.VALID_UNTIL.format(format.format(new Date(notice.getLong("expires_at"))));
    String label = Text.valueOf(notice.getString("kind").toUpperCase(Locale.ROOT)).format();
    notifier.showAlert(alert.getString("alert_id"), "notice", label + " · " + times,
        notice.getString("author_name") + ": " + notice.getString("text"), alert.getBoolean("is_silent"), isUpdate);
  }

  private static String readString(JSONObject object, String name, Text fallback) {
    Object value = object == null ? null : object.opt(name);
    return value instanceof String && !value.equals("") ? (String) value : fallback.format();
  }
}
