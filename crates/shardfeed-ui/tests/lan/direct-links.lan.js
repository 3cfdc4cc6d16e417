import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { BROWSERS } from "../../playwright.config.js";
import { clickButton, createPicture, expect, submitComposer, submitDialog } from "../fixtures.js";
import { RELAY_ADDRESS, runShell, SMALL_PHONE_VIEWPORT, test } from "./testbed.js";

/** @typedef {import("./testbed.js").Phone} Phone */

/**
 * Returns texts that do not compress.
 * @param {number} count
 */
function createRandomTexts(count) {
  return Array.from({ length: count }, () => randomBytes(180).toString("base64"));
}

/**
 * Waits until `phone` has noticed that its relay is out of reach.
 * @param {Phone} phone
 */
async function waitUntilRelayIsLost(phone) {
  await phone.callApi("POST", "/v1/network/change");
  const hasRelay = async () => (await phone.listConnectedPeers()).some((peer) => peer.is_relay);
  await expect.poll(hasRelay).toBe(false);
}

/**
 * Points the camera of `scanner` at the code that `other` shows.
 * @param {Phone} scanner
 * @param {Phone} other
 * @param {string} buttonName
 */
async function scanCode(scanner, other, buttonName) {
  const code = other.page.locator(".qr-code");
  await expect(code).toBeInViewport({ ratio: 1 });
  await expect(code).toHaveJSProperty("complete", true);
  const screenshot = [...(await other.page.screenshot())];
  const luminance = await scanner.page.evaluate(async (screenshot) => {
    const image = await createImageBitmap(new Blob([new Uint8Array(screenshot)]));
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
      new OffscreenCanvas(640, 480).getContext("2d")
    );
    // The other phone is tilted, slightly out of focus and dim.
    context.filter = "blur(0.6px) contrast(60%)";
    context.setTransform(new DOMMatrix().translate(320, 240).rotate(8).scale(1.2));
    context.drawImage(image, -image.width / 2, -image.height / 2);
    const pixels = context.getImageData(0, 0, 640, 480).data.filter((_, index) => index % 4 === 1);
    return new TextDecoder("utf-16le").decode(Uint16Array.from(pixels));
  }, screenshot);
  const chroma = "\x80".repeat(luminance.length / 2);
  const video = `YUV4MPEG2 W640 H480 F10:1 Ip A1:1 C420jpeg\nFRAME\n${luminance}${chroma}`;
  writeFileSync(scanner.cameraPath, video, "latin1");
  await clickButton(scanner.page, buttonName);
}

test("eight browsers on one LAN catch up with at most 1.5 copies from the relay", async ({
  testbed,
}) => {
  const relay = await testbed.startRelay();
  const startAuthor = () => testbed.startNode("wan", `--peer=${RELAY_ADDRESS}`);
  const authors = [await startAuthor(), await startAuthor()];
  // A page that has recorded a voice note gets no mDNS candidates of its own.
  const phones = await Promise.all(
    Array.from({ length: 8 }, () => testbed.startPhone(1, { canRecord: true })),
  );
  let entryCount = 0;
  /** @param {number} count */
  async function publishPosts(count) {
    entryCount += count;
    for (const author of authors) {
      await author.publishTexts({ purpose: "posts" }, createRandomTexts(count));
      await relay.waitForEntries(`purpose=posts&author=${author.userId}`, entryCount);
    }
  }
  /** @param {Phone} phone */
  async function waitForPosts(phone) {
    for (const { userId } of authors)
      await phone.waitForEntries(`purpose=posts&author=${userId}`, entryCount);
  }
  await publishPosts(1);
  for (const phone of phones) {
    for (const author of authors) await phone.followUser(author);
    await waitForPosts(phone);
    await expect.poll(async () => (await phone.listNearbyKeys()).length).toBeGreaterThan(2);
  }

  testbed.setUplink(false);
  await Promise.all(phones.map(waitUntilRelayIsLost));
  const initialMetrics = await relay.runCommand("metrics");
  await publishPosts(900);
  const metrics = await relay.runCommand("metrics");
  const copyBytes =
    metrics.shardfeed_received_bytes_total - initialMetrics.shardfeed_received_bytes_total;
  testbed.setUplink(true);
  await Promise.all(phones.map((phone) => phone.callApi("POST", "/v1/network/change")));
  await Promise.all(phones.map(waitForPosts));
  const sentBytes =
    (await relay.runCommand("metrics")).shardfeed_sent_bytes_total -
    metrics.shardfeed_sent_bytes_total;
  console.log(`The relay sent ${(sentBytes / copyBytes).toFixed(2)} copies of ${copyBytes} bytes.`);
  expect(sentBytes / copyBytes).toBeLessThanOrEqual(1.5);
});

test("introduced browsers link only on one LAN, and lose nothing to a cut or a reload", async ({
  testbed,
}) => {
  await testbed.startRelay();
  const hasFirefox = BROWSERS.firefox?.launchOptions?.executablePath !== undefined;
  const [author, reader, stranger] = await Promise.all([
    testbed.startPhone(1),
    testbed.startPhone(1, { isFirefox: hasFirefox }),
    testbed.startPhone(2),
  ]);
  await reader.followUser(author);
  await expect.poll(() => reader.listNearbyKeys()).toHaveLength(1);
  const query = `purpose=posts&author=${author.userId}`;
  const publishPosts = () => author.publishTexts({ purpose: "posts" }, createRandomTexts(300));

  await test.step("the link carries entries while the uplink is down", async () => {
    testbed.setUplink(false);
    await publishPosts();
    await reader.waitForEntries(query, 300);
  });
  await test.step("the link fails during a transfer", async () => {
    runShell(`tc -n ${author.host} qdisc add dev eth0 root tbf rate 64kbit burst 4k limit 8k`);
    await publishPosts();
    runShell(`ip -n nat link set ${author.host} nomaster`);
    await reader.callApi("POST", "/v1/network/change");
    await expect.poll(() => reader.listNearbyKeys()).toHaveLength(0);
    runShell(`tc -n ${author.host} qdisc delete dev eth0 root`);
    testbed.moveHost(author.host, 1);
    testbed.setUplink(true);
    await reader.waitForEntries(query, 600);
    await expect.poll(() => reader.listNearbyKeys()).toHaveLength(1);
  });
  await test.step("both pages reload during a transfer", async () => {
    await publishPosts();
    await Promise.all([author.reloadApp(), reader.reloadApp()]);
    await reader.waitForEntries(query, 900);
    await expect.poll(() => reader.listNearbyKeys()).toHaveLength(1);
  });
  expect(await stranger.listNearbyKeys()).toEqual([]);
  expect(await author.listNearbyKeys()).toHaveLength(1);
});

test("a connection from another LAN opens but does not count as local", async ({ testbed }) => {
  await testbed.startRelay();
  // With this permission a page has IP candidates, which reach across the two LANs.
  const [near, far] = await Promise.all([
    testbed.startPhone(1),
    testbed.startPhone(2, { canRecord: true }),
  ]);
  /** @param {Phone} phone */
  const createStream = (phone) =>
    phone.page.evaluateHandle(
      async (url) => new (await import(url)).WebRtcStream(RTCPeerConnection, 5000),
      "/host/webrtc-stream.js",
    );
  const [nearStream, farStream] = [await createStream(near), await createStream(far)];
  const offer = await nearStream.evaluate((stream) => stream.createDescription());
  // The remote end guesses the address behind the offer's name, and announces a name of its own.
  const address = `192.168.1.${10 + Number(near.host.slice(4))}`;
  const answer = await farStream.evaluate(
    async (stream, offer) => {
      await stream.setRemoteDescription("offer", offer);
      return stream.createDescription();
    },
    offer.replace(/[\w-]+\.local/g, address),
  );
  const outcome = await nearStream.evaluate(
    async (stream, answer) => {
      await stream.setRemoteDescription("answer", answer);
      return { isOpen: await stream.opening, isLocal: await stream.verifyLocality() };
    },
    answer.replace(/192\.168\.2\.\d+/, "0f1e2d3c-4b5a-4978-8796-a5b4c3d2e1f0.local"),
  );
  expect(outcome).toEqual({ isOpen: true, isLocal: false });
});

test("two browsers pair by QR codes and exchange a message and a photo without a relay", async ({
  testbed,
}) => {
  const relay = await testbed.startRelay();
  // They install the app on different LANs, so the relay cannot link them.
  const [first, second] = await Promise.all([
    testbed.startPhone(1, { canRecord: true }),
    testbed.startPhone(2, { canRecord: true, locale: "zh-CN" }),
  ]);
  await relay.stop();
  testbed.setUplink(false);
  testbed.moveHost(second.host, 1);
  await Promise.all([first.reloadApp("#/network"), second.reloadApp("#/network")]);

  await clickButton(first.page, "Connect to a nearby phone");
  await clickButton(second.page, "连接附近的手机");
  for (const { page, host } of [first, second]) {
    await expect(page.locator("dialog button").last()).toBeInViewport({ ratio: 1 });
    await page.locator(".qr-code").waitFor();
    await page.screenshot({ path: test.info().outputPath(`${host}.png`) });
    const { scrollWidth, clientWidth } = await page.locator("dialog").evaluate((dialog) => ({
      scrollWidth: dialog.scrollWidth,
      clientWidth: dialog.clientWidth,
    }));
    expect(scrollWidth).toBeLessThanOrEqual(Math.min(clientWidth, SMALL_PHONE_VIEWPORT.width));
  }
  await scanCode(second, first, "扫描对方的二维码");
  await expect(second.page.getByRole("status")).toContainText("请让对方扫描");
  await scanCode(first, second, "Scan their code");
  await expect(second.page.getByRole("status")).toContainText("已连接");
  await first.page.getByRole("link", { name: "Open their profile" }).click();
  await expect(first.page).toHaveURL(new RegExp(`#/users/${second.userId}$`));

  const groupId = await first.createGroup("Growers", second);
  for (const { page } of [first, second]) {
    await page.evaluate((hash) => location.assign(hash), `#/groups/${groupId}`);
    await page.locator(".host-notice button").click();
  }
  await submitComposer(first.page, "The terraces today", [await createPicture(first.page)]);
  await expect(second.page.getByText("The terraces today")).toBeVisible();
  await expect(second.page.locator("main img[src^='blob:']")).toHaveJSProperty("naturalWidth", 720);
  await submitComposer(second.page, "收到");
  await expect(first.page.getByText("收到")).toBeVisible();

  await test.step("they pair again after a reload, and the dialog says when the link ends", async () => {
    await Promise.all([first.reloadApp("#/network"), second.reloadApp("#/network")]);
    await clickButton(first.page, "Connect to a nearby phone");
    await clickButton(second.page, "连接附近的手机");
    await scanCode(second, first, "扫描对方的二维码");
    await expect(second.page.getByRole("status")).toContainText("请让对方扫描");
    await scanCode(first, second, "Scan their code");
    await expect(second.page.getByRole("status")).toContainText("已连接");
    await first.reloadApp();
    await expect(second.page.getByRole("status")).toContainText("连接已断开");
  });
});

test("a browser syncs with a native box whose uplink is down, and remembers it", async ({
  testbed,
}) => {
  await testbed.startRelay();
  const phone = await testbed.startPhone(1);
  testbed.setUplink(false);
  const box = await testbed.startNode(testbed.addHost(1), "--relay", `--peer=${RELAY_ADDRESS}`);
  const author = await testbed.startNode(box.host, "--peer=[::1]:7655");
  await author.publishTexts({ purpose: "posts" }, createRandomTexts(900));
  await phone.followUser(author);
  await phone.reloadApp("#/network");
  const { address } = await box.runCommand("address");
  await submitDialog(phone.page, "Add a relay or device", { Address: address });
  const query = `purpose=posts&author=${author.userId}`;
  await phone.waitForEntries(query, 900);

  await test.step("a large file crosses a lossy LAN in each direction", async () => {
    runShell(`ip netns exec ${box.host} nft 'add table inet loss
      add chain inet loss in { type filter hook input priority 0; }
      add chain inet loss out { type filter hook output priority 0; }
      add rule inet loss in udp dport 7655 numgen inc mod 50 0 drop
      add rule inet loss out udp sport 7655 numgen inc mod 50 0 drop'`);
    const text = randomBytes(1_500_000).toString("base64");
    for (const [sender, receiver] of [
      [author, phone],
      [phone, author],
    ]) {
      const content = { text, sender: sender.userId };
      const { blob_id } = await sender.callApi("POST", "/v1/blobs", content);
      const path = `/v1/blobs/${blob_id}?author=${sender.userId}`;
      const startTime = performance.now();
      expect((await receiver.callApi("GET", path)).text === text).toBe(true);
      // It takes about a second. A message that waits for the link's next keep-alive adds ten.
      expect(performance.now() - startTime).toBeLessThan(9000);
    }
  });
  await test.step("at its IPv6 address, the box restarts and the page reloads", async () => {
    await phone.callApi("DELETE", `/v1/peers/webrtc:${address.split("@")[1]}`);
    await phone.callApi("POST", "/v1/peers", { address: `[fd00:1::${box.host.slice(4)}]:7655` });
    await box.stop();
    await phone.publishTexts({ purpose: "posts" }, createRandomTexts(300));
    await phone.reloadApp();
    await box.start();
    await box.waitForEntries(`purpose=posts&author=${phone.userId}`, 300);
  });
});

test("a native device answers only a browser that knows its key", async ({ testbed }) => {
  await testbed.startRelay();
  const phone = await testbed.startPhone(1);
  const laptop = await testbed.startNode(testbed.addHost(1));
  const { address } = await laptop.runCommand("address");
  const findLaptop = async () =>
    (await phone.callApi("GET", "/v1/peers")).peers.find(
      (/** @type {Peer} */ peer) => peer.source === "saved",
    );
  await phone.callApi("POST", "/v1/peers", { address: address.split("@")[1] });
  await expect.poll(findLaptop).toMatchObject({ last_error_code: "unreachable" });
  await phone.callApi("POST", "/v1/peers", { address });
  await expect.poll(findLaptop).toMatchObject({ connected: true });
});

test("a device syncs again within 2 s after a change of network", async ({ testbed }) => {
  const relay = await testbed.startRelay();
  const laptop = await testbed.startNode(testbed.addHost(1), `--peer=${RELAY_ADDRESS}`);
  const phone = await testbed.startPhone(1);
  await phone.reloadApp("#/network");
  await phone.followUser(laptop);
  const query = `purpose=posts&author=${laptop.userId}`;
  await laptop.publishTexts({ purpose: "posts" }, ["at home"]);
  await phone.waitForEntries(query, 1);

  for (const { host } of [laptop, phone]) testbed.moveHost(host, 2);
  await laptop.publishTexts({ purpose: "posts" }, ["on the road"]);
  const startTime = performance.now();
  await Promise.all([
    laptop.runCommand("network", "change"),
    phone.page.evaluate(() => dispatchEvent(new Event("online"))),
  ]);
  const listEntries = async () => (await phone.callApi("GET", `/v1/entries?${query}`)).entries;
  await expect.poll(listEntries, { intervals: [20] }).toHaveLength(2);
  const durationMs = Math.round(performance.now() - startTime);
  console.log(`Both devices synced again after ${durationMs} ms.`);
  expect(durationMs).toBeLessThan(2000);

  await test.step("suspended devices have no link until they resume", async () => {
    await laptop.runCommand("network", "suspend");
    await clickButton(phone.page, "Pause syncing");
    await expect.poll(async () => (await relay.callApi("GET", "/v1/peers")).peers).toEqual([]);
    await expect(phone.page.getByText("Syncing is paused.")).toBeVisible();
    await laptop.publishTexts({ purpose: "posts" }, ["asleep"]);
    await laptop.runCommand("network", "resume");
    await relay.waitForEntries(query, 3);
    expect(await listEntries()).toHaveLength(2);
    await clickButton(phone.page, "Resume syncing");
    await phone.waitForEntries(query, 3);
  });
});

test("a mirror behind carrier NAT delivers between members that are never online together", async ({
  testbed,
}) => {
  await testbed.startRelay();
  const startBehindNat = (/** @type {number} */ lan, /** @type {string[]} */ ...options) =>
    testbed.startNode(testbed.addHost(lan), `--peer=${RELAY_ADDRESS}`, ...options);
  const mirror = await startBehindNat(1, "--relay");
  const [sender, reader] = [await startBehindNat(2), await startBehindNat(2)];
  await sender.runCommand("group", "default-mirrors", "--mirror", mirror.userId);
  const groupId = await sender.createGroup("Growers", reader);
  await reader.stop();
  await sender.publishTexts({ group_id: groupId }, ["The pump is fixed"]);
  const listEntries = async () =>
    (await sender.callApi("GET", `/v1/timeline?group_id=${groupId}`)).entries;
  await expect
    .poll(listEntries)
    .toContainEqual(expect.objectContaining({ stored_elsewhere: true }));
  await sender.stop();
  await reader.start();
  await expect
    .poll(async () => JSON.stringify(await reader.runCommand("timeline", "--group", groupId)))
    .toContain("The pump is fixed");
});

test("native devices with default settings find each other with and without IPv4", async ({
  testbed,
}) => {
  for (const lan of [1, 2]) {
    const hosts = [testbed.addHost(lan), testbed.addHost(lan)];
    if (lan === 2) runShell(hosts.map((host) => `ip -n ${host} -4 address flush eth0`).join(";"));
    const author = await testbed.startDiscoveringNode(hosts[0]);
    const reader = await testbed.startDiscoveringNode(hosts[1]);
    await reader.followUser(author);
    await author.publishTexts({ purpose: "posts" }, ["hello"]);
    await reader.waitForEntries(`purpose=posts&author=${author.userId}`, 1);
  }
});
