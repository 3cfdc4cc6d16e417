/** Translations and locale-dependent formatting. */

import english from "./locales/en.js";
import chinese from "./locales/zh-CN.js";

/** @typedef {keyof typeof english} MessageKey */

const LANGUAGE_KEY = "shardfeed.language";
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

/** `start.js` has selected it. */
export const language = document.documentElement.lang;
const isChinese = language === "zh-CN";

/** Switches between English and Simplified Chinese and reloads the page. */
export function toggleLanguage() {
  localStorage.setItem(LANGUAGE_KEY, isChinese ? "en" : "zh-CN");
  location.reload();
}

/**
 * Returns the message `key` with each `{name}` replaced by `values[name]`.
 * @param {MessageKey} key
 * @param {Record<string, string | number>} values
 */
export function translate(key, values = {}) {
  return (isChinese ? chinese : english)[key].replace(/\{(\w+)\}/g, (_, name) =>
    String(values[name]),
  );
}

/**
 * Returns the message for a key that contains a code from the node, if the app has one.
 * @param {string} key
 * @param {Record<string, string | number>} values
 */
export function findTranslation(key, values = {}) {
  return Object.hasOwn(english, key)
    ? translate(/** @type {MessageKey} */ (key), values)
    : undefined;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

/** @param {number} timestamp Milliseconds since the Unix epoch, as claimed by an author. */
export function formatTimestamp(timestamp) {
  const date = new Date(timestamp);
  const now = new Date();
  if (Number.isNaN(date.getTime())) return translate("unknownTime");
  const isToday = date.toDateString() === now.toDateString();
  return date.toLocaleString(language, {
    year: date.getFullYear() === now.getFullYear() ? undefined : "numeric",
    month: isToday ? undefined : "short",
    day: isToday ? undefined : "numeric",
    hour: "numeric",
    minute: "2-digit",
  });
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(
    Math.floor(Math.log10(Math.max(byteCount, 1)) / 3),
    BYTE_UNITS.length - 1,
  );
  const value = (byteCount / 1000 ** exponent).toLocaleString(language, {
    maximumFractionDigits: 1,
  });
  return `${value} ${BYTE_UNITS[exponent]}`;
}
