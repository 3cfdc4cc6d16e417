/** The default name of this device, by which the user recognises it after a loss. */

import { fetchList, sendJson } from "./api.js";

/** The first match applies: a user agent also names the platforms and browsers that it imitates. */
const PLATFORMS = {
  iPhone: /iPhone/,
  iPad: /iPad/,
  Android: /Android/,
  ChromeOS: /CrOS/,
  Windows: /Windows/,
  Mac: /Macintosh/,
  Linux: /Linux/,
};
const BROWSERS = {
  Edge: /Edg/,
  Firefox: /Firefox|FxiOS/,
  Chrome: /Chrome|CriOS/,
  Safari: /Safari/,
};

/** @param {Record<string, RegExp>} patterns */
function findName(patterns) {
  return Object.keys(patterns).find((name) => patterns[name].test(navigator.userAgent));
}

/** Names this device after its platform and browser, unless it has a name. */
export async function setDefaultDeviceName() {
  /** @type {Device[]} */
  const devices = (await fetchList("/v1/devices", "devices")).items;
  const device = devices.find(({ is_local }) => is_local);
  const name = [findName(PLATFORMS), findName(BROWSERS)].filter(Boolean).join(" · ");
  if (device && !device.name && name)
    await sendJson("PATCH", `/v1/devices/${device.device_id}`, { name });
}
