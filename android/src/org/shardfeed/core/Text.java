package org.shardfeed.core;

import java.util.Locale;

/** Every text of the Android part, in English and Chinese. */
public enum Text {
  SYNCING("Syncing in the background", "正在后台同步"),
  STARTING("Starting…", "正在启动…"),
  MESSAGES("Messages", "消息"),
  SILENT_MESSAGES("Silent messages", "静音消息"),
  NEW_MESSAGE("New message", "新消息"),
  INVITATION("New invitation", "新的邀请"),
  WARNING("Urgent warning", "紧急警报"),
  EXPIRED_WARNING("Expired warning", "警报已过期"),
  ENDED_WARNING("Ended warning", "警报已解除"),
  ALL_CLEAR("All clear", "解除警报"),
  ISSUED_AT("Issued %s", "发布于 %s"),
  VALID_UNTIL("valid until %s", "有效期至 %s"),
  IMITATION("[Not the verified person of this name]", "[并非同名的已认证者]"),
  MENTION("[Mentioned you]", "[有人@我]"),
  UNREAD_COUNT("[%s unread]", "[%s 条]"),
  UNNAMED_USER("Unknown name", "未知姓名"),
  UNNAMED_GROUP("Private group", "私密群聊"),
  STOP("Stop", "停止"),
  BATTERY("Battery", "电池"),
  SHARE("Share app", "分享应用"),
  SHARE_HINT("On a phone on the same Wi-Fi, open:\n%s", "在连接同一 Wi-Fi 的手机上打开：\n%s"),
  SHARE_NEEDS_WIFI("Connect to Wi-Fi to share the app.", "请先连接 Wi-Fi 再分享应用。"),
  BATTERY_HINT("To get messages while the screen is off, let Shardfeed run in the background without limits.",
      "要在熄屏时收到消息，请允许 Shardfeed 在后台不受限制地运行。"),
  VENDOR_HINT("This phone also has its own setting. Under “App launch” or “Autostart”, allow Shardfeed.",
      "这部手机还有自己的设置。请在“应用启动管理”或“自启动”中允许 Shardfeed。"),
  OPEN_SETTINGS("Open settings", "打开设置"),
  CLOSE("Close", "关闭"),
  WELCOME("This is an untested preview. If you have an account, enter a link code from your primary device, or your "
      + "recovery phrase if that device is lost.", "这是未经测试的预览版。如果已有账号，请输入主设备上的关联码；主设备丢失时，请输入恢复短语。"),
  NEW_ACCOUNT("New account", "新建账号"),
  LINK("Link", "关联"),
  RECOVER("Recover", "恢复"),
  START_FAILED("Shardfeed cannot start: %s", "Shardfeed 无法启动：%s"),
  SAVE_FAILED("The file was not saved.", "文件未能保存。");

  private final String english;
  private final String chinese;

  Text(String english, String chinese) {
    this.english = english;
    this.chinese = chinese;
  }

  /** Returns the text in the system's language. */
  public String format(Object... arguments) {
    return String.format(Locale.getDefault().getLanguage().equals("zh") ? chinese : english, arguments);
  }
}
