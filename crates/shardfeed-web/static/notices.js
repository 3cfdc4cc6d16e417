/** What the browser host has to tell the user, on the splash screen or above the app. */

const TEXTS = {
  en: {
    dismiss: "OK",
    unsupported:
      "Shardfeed cannot run here. It needs an https:// address and a recent browser, outside private browsing.",
    not_persistent:
      "This browser may delete Shardfeed's data when space is short. Keep Shardfeed on your home screen, and write down your recovery phrase.",
    not_persistent_ios:
      "Safari may delete Shardfeed's data after a week without use. Write down your recovery phrase. A home-screen app starts empty: link it under Settings, “Devices”.",
    open_in_browser:
      "Open this page in your browser: tap “···” at the top right, then “Open in browser”.\n\nAn account that is made inside this app is lost when the app clears its cache.",
    install_first:
      "First add Shardfeed to your home screen:\n\n1. Tap the browser's Share button.\n2. Choose “Add to Home Screen”.\n3. Open Shardfeed from the home screen.\n\nAn account that you make in this tab does not appear in the home-screen app.",
    stay_in_browser: "Use it in this tab anyway",
    downloading: "Downloading Shardfeed. It then opens without a network.",
    waiting: "Shardfeed is waiting for another tab. Close its other tabs and windows.",
    failed: "Shardfeed could not start. Reload the page to try again.",
    storage_failed:
      "Shardfeed cannot open its files. Free some space on this device, then quit the browser and open it again. Do not clear this site's data.",
  },
  zh: {
    dismiss: "知道了",
    unsupported: "Shardfeed 无法在此运行。请使用 https:// 地址和较新的浏览器，并退出无痕模式。",
    not_persistent:
      "空间不足时，浏览器可能会删除 Shardfeed 的数据。请把 Shardfeed 添加到主屏幕，并抄下助记词。",
    not_persistent_ios:
      "一周不使用，Safari 就可能删除 Shardfeed 的数据，请抄下助记词。添加到主屏幕的应用里没有这个账号，需要在“设置”的“设备”里关联。",
    open_in_browser:
      "请用浏览器打开本页：点右上角的“···”，再选“在浏览器打开”。\n\n在这个应用里创建的账号，会在它清理缓存时丢失。",
    install_first:
      "请先把 Shardfeed 添加到主屏幕：\n\n1. 点浏览器的“分享”按钮。\n2. 选择“添加到主屏幕”。\n3. 从主屏幕打开 Shardfeed。\n\n在这个标签页里创建的账号，不会出现在主屏幕的应用里。",
    stay_in_browser: "仍在这个标签页里使用",
    downloading: "正在下载 Shardfeed。下载后，没有网络也能打开。",
    waiting: "Shardfeed 正在等待另一个标签页。请关闭它的其他标签页和窗口。",
    failed: "Shardfeed 无法启动。请刷新页面重试。",
    storage_failed:
      "Shardfeed 无法打开它的文件。请清理设备的存储空间，然后退出并重新打开浏览器，不要清除本网站的数据。",
  },
};

const texts = document.documentElement.lang === "en" ? TEXTS.en : TEXTS.zh;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 */
function createElement(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

/** @param {Element[]} elements */
function fillSplashScreen(...elements) {
  document.getElementById("loading")?.replaceChildren(...elements);
}

/** @param {number} share How much of the engine has been downloaded, from 0 to 1. */
export function showProgress(share) {
  fillSplashScreen(
    createElement("progress", { value: share }),
    createElement("p", { textContent: `${texts.downloading} ${Math.floor(share * 100)}%` }),
  );
}

/**
 * Shows an instruction instead of the app. Without `buttonName` it never resolves.
 * @param {keyof typeof texts} name
 * @param {keyof typeof texts} [buttonName]
 */
export async function showInstruction(name, buttonName) {
  await new Promise((onclick) => {
    const buttons = buttonName
      ? [
          createElement("button", {
            className: "borderless",
            textContent: texts[buttonName],
            onclick,
          }),
        ]
      : [];
    fillSplashScreen(createElement("p", { role: "alert", textContent: texts[name] }), ...buttons);
  });
  fillSplashScreen(createElement("progress", {}));
}

/**
 * Shows a notice until the user or the caller removes the returned element.
 * @param {keyof typeof texts} name
 * @param {{detail?: string, handleDismiss?: () => void}} options
 */
export function showNotice(name, { detail = "", handleDismiss } = {}) {
  const notice = createElement("aside", { className: "host-notice", role: "alert" });
  const button = createElement("button", { textContent: texts.dismiss });
  button.onclick = () => {
    notice.remove();
    handleDismiss?.();
  };
  notice.append(`${texts[name]} ${detail}`, button);
  // The app owns the body.
  return document.documentElement.appendChild(notice);
}
