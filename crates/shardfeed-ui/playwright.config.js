import { existsSync } from "node:fs";
import { availableParallelism } from "node:os";
import { delimiter, join } from "node:path";
import { defineConfig } from "@playwright/test";

/**
 * Returns the first of `names` on the `PATH`, or `undefined` for Playwright's own download.
 * @param {string[]} names
 */
function findExecutable(...names) {
  const directories = (process.env.PATH ?? "").split(delimiter);
  return names
    .flatMap((name) => directories.map((directory) => join(directory, name)))
    .find(existsSync);
}

/** `$TEST_BROWSER` selects one. @type {Record<string, import("@playwright/test").PlaywrightTestConfig["use"]>} */
export const BROWSERS = {
  chromium: {
    browserName: "chromium",
    launchOptions: {
      executablePath:
        process.env.CHROMIUM ?? findExecutable("chromium", "chromium-browser", "google-chrome"),
      args: [
        "--disable-quic",
        "--use-fake-device-for-media-stream",
        "--use-fake-ui-for-media-stream",
      ],
    },
  },
  firefox: {
    browserName: "firefox",
    launchOptions: {
      // Drives an unmodified Firefox through WebDriver BiDi. Playwright 1.65 and 1.66 cannot: they send
      // a command that Firefox 157 lacks.
      channel: "moz-firefox",
      executablePath: findExecutable("firefox", "firefox-esr"),
      env: { ...process.env, MOZ_CRASHREPORTER_DISABLE: "1" },
      firefoxUserPrefs: {
        "media.navigator.streams.fake": true,
        "media.navigator.permission.disabled": true,
        "permissions.default.persistent-storage": 2,
        "dom.storageManager.prompt.testing": true,
        "dom.storageManager.prompt.testing.allow": false,
      },
    },
  },
};
const browserName = process.env.TEST_BROWSER ?? "chromium";

export default defineConfig({
  testDir: "tests",
  timeout: 240_000,
  expect: { timeout: 90_000 },
  workers: Math.ceil(availableParallelism() / 2),
  fullyParallel: true,
  projects: [
    { name: "native-host" },
    // The same screens, with each member that dials a peer running inside the browser.
    { name: "browser-host", testMatch: /(groups|media|messages(-\w+)?|timeline)\.spec/ },
  ],
  // These tests need download events or an audio device, or abort a stream, which Firefox logs as an error.
  grepInvert: browserName === "firefox" ? /@chromium/ : undefined,
  reporter: "list",
  use: BROWSERS[browserName],
});
