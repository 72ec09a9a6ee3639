import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { checkLayout, collectErrors, openPage } from "./browser.js";
import { VECTORS_DIRECTORY } from "./cases.js";
import { encodeFile, Forger } from "./forger.js";
import { Random } from "./random.js";

const PAGE_URL = pathToFileURL(join(import.meta.dirname, "../dist/zuvaro-verify.html")).href;
const page = await openPage();
const errors = collectErrors(page);
const requestedUrls: string[] = [];
page.on("request", (request) => requestedUrls.push(request.url()));
await page.context().setOffline(true);

async function addFiles(files: Record<string, Uint8Array>): Promise<void> {
  await page.setInputFiles(
    "#files",
    Object.entries(files).map(([name, bytes]) => ({ name, mimeType: "application/json", buffer: Buffer.from(bytes) })),
  );
}

async function addVectors(...paths: string[]): Promise<void> {
  await addFiles(Object.fromEntries(paths.map((path) => [basename(path), readFileSync(join(VECTORS_DIRECTORY, path))])));
}

async function waitForResult(headline: string): Promise<string> {
  await page.getByRole("heading", { name: headline }).waitFor();
  return page.locator("#result").innerText();
}

void test("a receipt shows its transfer, and a failure is not shown as settled", async () => {
  await page.goto(PAGE_URL);
  await checkLayout(page, "verifier-empty");
  await addVectors("proofs/valid/receipt-settled.json", "proofs/genesis.json");
  assert.match(await waitForResult("Valid receipt: settled"), /1250\.00 USD[^]*INV-2027-0001/);
  await checkLayout(page, "verifier-receipt");
  await page.click("#clear");
  await addVectors("proofs/valid/receipt-insufficient-funds.json");
  assert.match(await waitForResult("Valid receipt of a failure: insufficient_funds"), /No money moved/);
  await page.click("#reset");
  await addVectors("evidence/genesis.json", "proofs/valid/receipt-settled.json");
  assert.doesNotMatch(await waitForResult("Untrusted"), /USD/);
});

void test("two receipts that are dropped one after the other are compared", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json", "evidence/culprits_named/receipts-after-amnesia.first.json");
  await waitForResult("Valid receipt");
  const dataTransfer = await page.evaluateHandle(
    (text) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([text], "second.json"));
      return transfer;
    },
    readFileSync(join(VECTORS_DIRECTORY, "evidence/culprits_named/receipts-after-amnesia.second.json"), "utf8"),
  );
  await page.dispatchEvent("body", "drop", { dataTransfer });
  assert.match(await waitForResult("Fork proven:"), /lunatic[^]*more than one third/);
  assert.deepEqual(await page.locator(".is-different th").allInnerTexts(), ["Value hash"]);
  await checkLayout(page, "verifier-two-receipts");
});

void test("amnesia and borrowed names accuse no firm", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json", "evidence/fork_unattributed/amnesia.json");
  assert.doesNotMatch(await waitForResult("Fork proven, but nobody can be named"), /firm\d/);
  await addVectors("evidence/culprits_named/borrowed-name.json");
  assert.match(await waitForResult("Offense proven"), /No proven firm[^]*unproven claim/);
  await checkLayout(page, "verifier-borrowed-name");
});

void test("a fork among 40 firms and 200 validators lists each named firm", async () => {
  const forger = new Forger(new Random("large fork"), 200, 40);
  const prefix = forger.extendBranch([], 1);
  await page.goto(PAGE_URL);
  await addFiles({
    "genesis.json": encodeFile(forger.genesis),
    "ours.json": forger.signProof(forger.extendBranch(prefix, 2), "commit"),
    "theirs.json": forger.signProof(forger.extendBranch(prefix, 2, "state"), "commit"),
  });
  assert.match(await waitForResult("Fork proven:"), /more than one third/);
  assert.ok((await page.locator(".firms li").count()) > 30);
  await checkLayout(page, "verifier-40-firms");
});

void test("markup in a reference or a file name stays text", async () => {
  const forger = new Forger(new Random("markup"), 4, 4);
  await page.goto(PAGE_URL);
  await addFiles({
    "genesis.json": encodeFile(forger.genesis),
    "<b>.json": forger.signProof(forger.extendBranch([], 1), "receipt", "<b>paid</b>\u202e"),
  });
  assert.match(await waitForResult("Valid receipt"), /<b>paid<\/b>\\u\{202e\}/);
  assert.equal(await page.locator("b").count(), 0);
});

void test("unusable files replace the previous verdict with their cause", async () => {
  await addFiles({ "notes.txt": Buffer.from("not JSON") });
  assert.match(await waitForResult("Invalid"), /line 1, column 1/);
  await addVectors("proofs/checkpoint.json", "proofs/valid/checkpoint-short-chain.json");
  assert.match(await waitForResult("were not added"), /checkpoint\.json is a trust anchor, and one is loaded/);
  await page.click("#reset");
  await addFiles({ "genesis.json": Buffer.from('{"validators": []}') });
  assert.match(await waitForResult("could not be checked"), /genesis\.version is missing/);
  await addVectors("proofs/genesis.json", "proofs/checkpoint.json");
  assert.match(await waitForResult("were not added"), /one trust anchor/);
});

void test("the page made no request and raised no error", () => {
  assert.deepEqual(
    requestedUrls.filter((url) => url !== PAGE_URL && !url.startsWith("blob:")),
    [],
  );
  assert.deepEqual(errors, []);
});
