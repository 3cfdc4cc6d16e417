/** Follows the README: the demo of a build with the browser tools prints an address that serves the app. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { BrowserDevice } from "./browser-device.js";
import { EXECUTABLE, expect, test } from "./fixtures.js";

test("the demo serves the app for phones", async ({ cluster }) => {
  const demo = spawn(EXECUTABLE, ["demo"], { stdio: ["pipe", "pipe", "inherit"] });
  const exit = once(demo, "exit");
  let output = "";
  demo.stdout.on("data", (bytes) => {
    output += bytes;
  });
  const findUrl = () => /inside the browser.*\s+(http\S+)\s/.exec(output)?.[1] ?? "";
  try {
    await expect.poll(findUrl).not.toBe("");
    const phone = new BrowserDevice(join(cluster.directory, "phone"), findUrl());
    await phone.start();
    await expect(phone.page.getByLabel("Your name")).toBeVisible();
    await phone.stop();
  } finally {
    demo.kill("SIGINT");
    await exit;
  }
});
