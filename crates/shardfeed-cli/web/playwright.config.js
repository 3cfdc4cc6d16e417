import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { defineConfig } from "@playwright/test";

/** Returns `$CHROMIUM`, or Chromium on the `PATH`, or `undefined` for Playwright's own download. */
function findChromium() {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const paths = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) =>
    directories.map((directory) => join(directory, name)),
  );
  return process.env.CHROMIUM ?? paths.find(existsSync);
}

export default defineConfig({
  testDir: "tests",
  timeout: 240_000,
  expect: { timeout: 90_000 },
  workers: "50%",
  fullyParallel: true,
  projects: [
    { name: "native-host" },
    // The same screens, with each member that dials a peer running inside the browser.
    { name: "browser-host", testMatch: /(groups|media|timeline)\.spec/ },
  ],
  reporter: "list",
  use: {
    launchOptions: {
      executablePath: findChromium(),
      args: [
        "--disable-quic",
        "--use-fake-device-for-media-stream",
        "--use-fake-ui-for-media-stream",
      ],
    },
  },
});
