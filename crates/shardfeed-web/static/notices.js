/** What the browser host has to tell the user, above the app's own screens. */

const TEXTS = {
  en: {
    dismiss: "OK",
    unsupported:
      "Shardfeed cannot run here. It needs an https:// address and a recent browser, outside private browsing.",
    not_persistent:
      "This browser may delete Shardfeed's data when space is short. Add Shardfeed to your home screen, and write down your recovery phrase.",
    waiting: "Shardfeed is waiting for another tab. Close its other tabs and windows.",
    failed: "Shardfeed could not start. Reload the page to try again.",
  },
  zh: {
    dismiss: "知道了",
    unsupported: "Shardfeed 无法在此运行。请使用 https:// 地址和较新的浏览器，并退出无痕模式。",
    not_persistent:
      "空间不足时，浏览器可能会删除 Shardfeed 的数据。请把 Shardfeed 添加到主屏幕，并抄下恢复短语。",
    waiting: "Shardfeed 正在等待另一个标签页。请关闭它的其他标签页和窗口。",
    failed: "Shardfeed 无法启动。请刷新页面重试。",
  },
};

/**
 * Shows a notice until the user or the caller removes the returned element.
 * @param {Exclude<keyof typeof TEXTS.en, "dismiss">} name
 * @param {{detail?: string, handleDismiss?: () => void}} options
 */
export function showNotice(name, { detail = "", handleDismiss } = {}) {
  const texts = navigator.language.startsWith("zh") ? TEXTS.zh : TEXTS.en;
  const notice = Object.assign(document.createElement("aside"), { className: "host-notice" });
  notice.role = "alert";
  const button = Object.assign(document.createElement("button"), { textContent: texts.dismiss });
  button.onclick = () => {
    notice.remove();
    handleDismiss?.();
  };
  notice.append(`${texts[name]} ${detail}`, button);
  // The app owns the body.
  return document.documentElement.appendChild(notice);
}
