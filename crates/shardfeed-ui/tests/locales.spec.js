import chinese from "../static/js/locales/zh-CN.js";
import { expect, test } from "./fixtures.js";

test("every error reason and peer error of the API has a message", async ({ cluster }) => {
  const { schemas } = (await (await cluster.startNode()).callApi("GET", "/openapi.json"))
    .components;
  const prefixes = { Reason: "error", PeerErrorCode: "peerError", GroupEventKind: "event" };
  const keys = Object.entries(prefixes).flatMap(([name, prefix]) =>
    schemas[name].enum.map((/** @type {string} */ code) => `${prefix}_${code}`),
  );
  expect(keys.filter((key) => !Object.hasOwn(chinese, key))).toEqual([]);
});
