import { defineConfig } from "@playwright/test";

if (process.env.SHARDFEED_TEST_NETWORK !== "private")
  throw new Error("these tests create network interfaces; run them with scripts/test-lan");

export default defineConfig({
  testMatch: "*.lan.js",
  outputDir: "../../../../test-results/lan",
  timeout: 300_000,
  expect: { timeout: 90_000 },
  workers: 1,
  reporter: "list",
});
