/**
 * Steps: a browser device has two tabs. The process of the first, which runs the node, is paused with SIGSTOP, as by
 * a system that suspends a background tab without a `freeze` event. A followed user posts, and the user sends a post
 * in the second tab. With --control the first tab is not paused.
 *
 * Expected: WEB6 and WEB2. Within 60 s the second tab takes over, or at least no longer says "Up to date".
 * Got: after 60 s the send is still pending without any notice, and the label says "Up to date" although the relay
 * holds a post that the device lacks.
 * Cause: crates/shardfeed-web/static/boot.js, startNode. Only the `freeze` and `pagehide` events release the node, the
 * "waiting" notice is armed only at the start, and NodeClient in client.js has no liveness check of the node.
 */

import { readdirSync, readFileSync } from "node:fs";
import { Browser, IS_CONTROL, Node, pollUntil, reportFailures, sleep } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const author = await Node.create("author", ["--peer", relay.address]);
const phone = await Browser.create("phone", relay.appUrl);
await phone.call("PUT", `/v1/follows/${author.userId}`, {});
await sleep(3000);

const listThreadNames = (id) =>
  readdirSync(`/proc/${id}/task`).map((threadId) =>
    readFileSync(`/proc/${id}/task/${threadId}/comm`, "utf8"),
  );
const session = await phone.context.browser().newBrowserCDPSession();
const nodeProcess = (await session.send("SystemInfo.getProcessInfo")).processInfo.find(
  ({ id, type }) =>
    type === "renderer" && listThreadNames(id).some((name) => name.startsWith("DedicatedWorker")),
);
const secondTab = await phone.loadApp("", await phone.context.newPage());
await secondTab.getByText("Up to date").waitFor();
await sleep(2000);

if (!IS_CONTROL) process.kill(nodeProcess.id, "SIGSTOP");
await author.publish("from the author");
await secondTab.locator(".composer textarea").fill("from the second tab");
await secondTab.locator(".composer button.primary").dispatchEvent("click");

const getState = async () => ({
  isSent: (await relay.listTexts()).includes("from the second tab"),
  isReceived: await secondTab.getByText("from the author").isVisible(),
  label: await secondTab.locator("header .tag").innerText(),
  notices: await secondTab.locator("header .notice, .host-notice, .toast").allInnerTexts(),
});
const isCorrect = await pollUntil(async () => {
  const { isSent, isReceived, label, notices } = await getState();
  return (isSent && isReceived) || label !== "Up to date" || notices.length > 0;
}, 60);
console.log(await getState());
await reportFailures("tabs that hang and say that they are up to date", Number(!isCorrect));
