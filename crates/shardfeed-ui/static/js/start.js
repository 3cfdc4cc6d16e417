/**
 * Selects the language and the text size, and loads the module in its tag's `data-module` if the browser can run it.
 * It is written in ECMAScript 5, so that an older browser shows a message instead of a syntax error.
 */
(function startPage() {
  var tag = /** @type {HTMLScriptElement} */ (document.querySelector("script[data-module]"));
  var script = document.createElement("script");
  var url = tag.getAttribute("data-module");
  var trustedTypes = /** @type {any} */ (window).trustedTypes;
  var language = navigator.language;
  // The unit `lh` came with iOS 16.4, Chrome 109 and Firefox 120.
  var isSupported = Boolean(window.CSS) && CSS.supports("height", "1lh");
  try {
    language = localStorage.getItem("shardfeed.language") || language;
    document.documentElement.style.fontSize = localStorage.getItem("shardfeed.textSize") || "";
  } catch (_error) {
    isSupported = false;
  }
  document.documentElement.lang = /^zh/.test(language) ? "zh-CN" : "en";
  if (!isSupported) {
    document.documentElement.className = "unsupported";
    return;
  }
  script.type = "module";
  script.src = trustedTypes
    ? trustedTypes.createPolicy("start", { createScriptURL: String }).createScriptURL(url)
    : url;
  document.head.appendChild(script);
})();
