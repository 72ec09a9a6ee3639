import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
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

const addPayments = (...names: string[]) => addVectors(...names.map((name) => `evidence/payments/${name}.json`));

async function waitForResult(headline: string): Promise<string> {
  await page.getByRole("heading", { name: headline }).waitFor();
  return page.locator("#result").innerText();
}

async function waitForNotice(pattern: RegExp): Promise<void> {
  await page.locator("#notices").getByText(pattern).waitFor();
}

function recordProgress() {
  return page.locator("#progress-description").evaluateHandle((label) => {
    const texts: unknown[] = [];
    new MutationObserver(() => texts.push(label.textContent)).observe(label, { childList: true });
    return texts;
  });
}

/** Returns the tone, the name and the result of each row of the file list. */
function listFileRows(): Promise<string[]> {
  return page
    .locator(".file")
    .evaluateAll((rows) =>
      rows.map((row) =>
        [row.classList[1], ...[...row.querySelectorAll(".file-summary > :not(.note)")].map((cell) => cell.textContent)].join(
          " | ",
        ),
      ),
    );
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

void test("a waiting row is not shown as settled, and a cycle leg and a reservation show their parts", async () => {
  await page.goto(PAGE_URL);
  await addVectors("proofs/genesis-4.json", "proofs/valid/receipt-waiting.json");
  assert.match(await waitForResult("Valid receipt: waiting, not settled"), /Required payee\s+firm01[^]*End-to-end id\s+E2E-1/);
  await checkLayout(page, "verifier-waiting");
  await page.click("#clear");
  await addVectors("proofs/valid/receipt-of-cycle-leg.json");
  assert.match(await waitForResult("Valid receipt: settled"), /Debit account\s+1000[^]*position 1001 of 4096/);
  await page.click("#clear");
  await addVectors("proofs/valid/account-with-reservation.json");
  assert.match(await waitForResult("Valid balance proof"), /Reserved\s+3\.00 USD\s+Available\s+7\.00 USD/);
});

void test("a checkpoint verifies a receipt of an earlier epoch, and the result says what it rests on", async () => {
  await page.goto(PAGE_URL);
  await addVectors("proofs/checkpoint-with-history.json", "proofs/valid/history-receipt.json");
  assert.match(
    await waitForResult("Valid receipt: settled"),
    /Firm\s+firm00[^]*Rests on\s+The history of the checkpoint of height 15/,
  );
  await checkLayout(page, "verifier-checkpoint");
  await page.click("#clear");
  await addVectors("proofs/untrusted/history-has-other-results.json");
  assert.match(await waitForResult("Untrusted"), /another block or other results at height 2/);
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
  assert.match(await waitForResult("Fork proven:"), /value hash of a confirm[^]*lunatic[^]*more than one third/);
  assert.deepEqual(await page.locator(".is-different th").allInnerTexts(), ["Value hash"]);
  await checkLayout(page, "verifier-two-receipts");
});

void test("amnesia and borrowed names accuse no firm", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json", "evidence/fork_unattributed/amnesia.json");
  assert.doesNotMatch(await waitForResult("Fork proven, but nobody can be named"), /firm\d/);
  await page.click("#clear");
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
    "<b>.json": forger.signProof(forger.extendBranch([], 1), "receipt", "<b>paid</b>\u202e a  b"),
  });
  assert.match(await waitForResult("Valid receipt"), /<b>paid<\/b>\\u\{202e\} a {2}b/);
  assert.equal(await page.locator("b").count(), 0);
});

void test("each added receipt keeps its own result, also beside an edited one", async () => {
  await page.goto(PAGE_URL);
  await addVectors("proofs/genesis.json", "proofs/valid/receipt-settled.json");
  await waitForResult("Valid receipt: settled");
  await addVectors("proofs/valid/receipt-insufficient-funds.json");
  await waitForResult("Of 2 files, 1 receipt is not of a settled payment");
  await addVectors("proofs/invalid/receipt-altered-amount.json");
  await waitForResult("Of 3 files, 1 file proves nothing");
  await addVectors(
    "proofs/valid/receipt-only-outcome.json",
    "proofs/valid/receipt-settled.json",
    "proofs/valid/receipt-action.json",
  );
  assert.match(await waitForResult("Of 6 files"), /Status settled\s+2\s[^]*Settled amount\s+1250\.01 USD/);
  assert.deepEqual(await listFileRows(), [
    "warning | receipt-insufficient-funds.json | Valid receipt of a failure: insufficient_funds",
    "warning | receipt-altered-amount.json | Invalid: this proves nothing",
    "warning | receipt-action.json | Valid receipt of an action: not a payment",
    "neutral | receipt-settled.json (2) | Valid receipt: settled. Copy of receipt-settled.json",
    "good | receipt-settled.json | Valid receipt: settled",
    "good | receipt-only-outcome.json | Valid receipt: settled",
  ]);
  await page.getByText("receipt-insufficient-funds.json").click();
  assert.match(await waitForResult("Valid receipt of a failure"), /No money moved/);
  await checkLayout(page, "verifier-several-receipts");
});

void test("a proof that conflicts with two earlier receipts is a fork, and a repeated reference a double payment", async () => {
  await page.goto(PAGE_URL);
  await addPayments("paid-at-2", "first-leg-at-4");
  await waitForResult("Not checked yet");
  await addVectors("evidence/genesis.json");
  assert.match(
    await waitForResult("Of 2 files, 1 settled leg has no file"),
    /a receipt of height 2 or a commit proof of height 3/,
  );
  await addPayments("other-branch-commit-at-4");
  assert.match(await waitForResult("Conflict proven: 1 fork"), /Fork at height 4: first-leg-at-4.json against other-branch/);
  await addPayments("paid-at-5");
  assert.match(
    await waitForResult("1 fork, 1 double payment"),
    /reference INV-1 of firm00[^]*at height 5, index 0\s+Further proof/,
  );
  assert.deepEqual(await listFileRows(), [
    "bad | first-leg-at-4.json | Disputed: settled on its branch. Part of a fork",
    "bad | paid-at-2.json | Valid receipt: settled. Part of a double payment",
    "bad | other-branch-commit-at-4.json | Disputed. Part of a fork",
    "bad | paid-at-5.json | Disputed: settled on its branch. Part of a fork. Part of a double payment",
  ]);
  assert.match(
    await page.locator("#totals").innerText(),
    /Status settled\s+1\s+Disputed by a fork, not counted\s+2\s+Of those, settled on its branch\s+2\s+Settled amount\s+1\.00 USD/,
  );
  await checkLayout(page, "verifier-double-payment");
  await page.locator(".file").getByText("first-leg-at-4.json").click();
  await waitForResult("Disputed");
});

void test("no receipt of a double payment is green, not even a copy or an opened one", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json");
  await addPayments("paid-at-2", "paid-at-2-copy", "paid-at-5");
  await waitForResult("Conflict proven: 1 double payment");
  for (const summary of await page.locator(".file > summary").all()) await summary.click();
  await page.locator(".file.bad .banner.bad").nth(2).waitFor();
  assert.equal(await page.locator("#result .good").count(), 0);
});

void test("conflicts at several heights are one fork, which disputes every later receipt and keeps its status", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json", "evidence/fork_unattributed/amnesia.json");
  await addPayments("fork-at-3", "paid-at-5", "refused-at-4");
  const text = await waitForResult("Conflict proven: 1 fork, 2 evidence files");
  assert.match(text, /forked at or below height 2[^]*Fork at height 2[^]*Further conflict at height 3/);
  assert.doesNotMatch(text, /Settled amount|Status settled/);
  assert.deepEqual((await listFileRows()).slice(2), [
    "bad | paid-at-5.json | Disputed: settled on its branch",
    "bad | refused-at-4.json | Disputed: duplicate_reference on its branch. Part of a fork",
  ]);
  await page.locator(".file").getByText("refused-at-4.json").click();
  await waitForResult("Disputed: duplicate_reference");
  await checkLayout(page, "verifier-fork-descendants");
});

void test("a directory of hundreds of files shows progress, totals and its one fork", async (context) => {
  const directory = join(mkdtempSync(join(tmpdir(), "zuvaro-page-")), "receipts");
  context.after(() => {
    rmSync(join(directory, ".."), { recursive: true });
  });
  const forger = new Forger(new Random("directory"), 4, 4);
  const branch = forger.extendBranch([], 3);
  const [ownFile, otherFile] = [branch, forger.extendBranch(branch.slice(0, 2), 3, "state")].map((blocks) =>
    forger.signProof(blocks, "commit"),
  );
  const earlierFile = forger.signProof(branch.slice(0, 1), "commit");
  assert.ok(ownFile && otherFile);
  mkdirSync(join(directory, "january"), { recursive: true });
  writeFileSync(join(directory, "january", "0.json"), earlierFile);
  for (let index = 0; index < 300; index++) writeFileSync(join(directory, `${index}.json`), earlierFile);
  for (const [name, bytes] of Object.entries({
    "genesis.json": encodeFile(forger.genesis),
    "ours.json": ownFile,
    "theirs.json": otherFile,
    ".DS_Store": "",
    "notes.txt": "paid",
  })) {
    writeFileSync(join(directory, name), bytes);
  }
  const expectResults = async () => {
    assert.match(await waitForResult("Conflict proven: 1 fork"), /Files\s+303\s+Valid\s+302\s+Prove nothing\s+1\s/);
    await waitForNotice(/subfolder receipts\/january was skipped/);
    const rows = await listFileRows();
    assert.equal(rows.length, 303);
    assert.deepEqual(rows.slice(0, 4), [
      "bad | receipts/ours.json | Disputed. Part of a fork",
      "bad | receipts/theirs.json | Disputed. Part of a fork",
      "warning | receipts/notes.txt | Not a proof",
      "good | receipts/0.json | Valid commit proof",
    ]);
  };
  await page.goto(PAGE_URL);
  const progressTexts = await recordProgress();
  await page.setInputFiles("#directory", directory);
  await expectResults();
  assert.ok((await progressTexts.jsonValue()).includes("Checked 150 of 303 files"));
  assert.ok(await page.locator("#progress").isHidden());
  await checkLayout(page, "verifier-directory");

  await page.click("#reset");
  const devtools = await page.context().newCDPSession(page);
  for (const type of ["dragEnter", "dragOver", "drop"] as const) {
    await devtools.send("Input.dispatchDragEvent", {
      type,
      x: 100,
      y: 100,
      data: { items: [], files: [directory], dragOperationsMask: 1 },
    });
  }
  await expectResults();
});

void test("a damaged, repeated or second trust anchor and a file that is no proof get a message and hide no result", async () => {
  const genesis = readFileSync(join(VECTORS_DIRECTORY, "proofs/genesis.json"));
  await page.goto(PAGE_URL);
  await addFiles({ "notes.txt": Buffer.from("not JSON") });
  assert.match(await waitForResult("Not a proof"), /not a Zuvaro receipt/);
  await page.click("#clear");
  await addFiles({ "chain.json": genesis.subarray(0, 900) });
  await waitForNotice(/chain\.json is a damaged genesis or checkpoint, and was not loaded/);
  await addVectors("proofs/genesis.json", "proofs/checkpoint.json");
  await waitForNotice(/different trust anchors, so none was loaded/);
  await addVectors("proofs/genesis.json", "proofs/valid/receipt-settled.json");
  await waitForResult("Valid receipt: settled");
  await addFiles({ "again.json": genesis });
  await waitForNotice(/again\.json is the trust anchor that is already loaded/);
  await addVectors("evidence/genesis.json");
  await waitForNotice(/another trust anchor than the loaded one, and was ignored/);
  await waitForResult("Valid receipt: settled");
  await checkLayout(page, "verifier-second-anchor");
});

void test("a receipt set and files that only resemble a trust anchor are listed among the proofs", async () => {
  const receipt = readFileSync(join(VECTORS_DIRECTORY, "proofs/valid/receipt-settled.json"));
  await page.goto(PAGE_URL);
  await addVectors("proofs/genesis.json");
  await addFiles({ "day.receipts": Buffer.from('zuvaro-receipts\n{"format":"zuvaro-proof"}') });
  assert.match(await waitForResult("Receipt set: not checked"), /cannot read receipt sets/);
  await page.click("#clear");
  await addFiles({
    "parameters.json": Buffer.from('{"parameters":{}}'),
    "edited.json": Buffer.from(receipt.toString().replace('"kind": "receipt"', '"kind": "checkpoint"')),
    "good.json": receipt,
  });
  await waitForResult("Of 3 files, 2 files prove nothing");
});

void test("files that only resemble a trust anchor stay reported when proofs follow them", async () => {
  const receipt = readFileSync(join(VECTORS_DIRECTORY, "proofs/valid/receipt-settled.json"));
  await page.goto(PAGE_URL);
  await addFiles({ "first.json": Buffer.from('{"parameters":{}}') });
  await waitForNotice(/first\.json is a damaged genesis/);
  await addVectors("proofs/genesis.json");
  await addFiles({ "second.json": Buffer.from('{"parameters":{}}') });
  await waitForNotice(/second\.json is a damaged genesis/);
  await addFiles({ "good.json": receipt, "copy.json": receipt });
  await waitForResult("Of 3 files, 1 file proves nothing");
  await waitForNotice(/first\.json is a damaged genesis/);
});

void test("a good genesis replaces the warning about a damaged one", async () => {
  await page.goto(PAGE_URL);
  await addFiles({ "genesis.json": readFileSync(join(VECTORS_DIRECTORY, "proofs/genesis.json")).subarray(0, 900) });
  await waitForNotice(/is a damaged genesis/);
  await addVectors("proofs/genesis.json", "proofs/valid/receipt-settled.json");
  await waitForResult("Valid receipt: settled");
  assert.equal(await page.locator("#notices").innerText(), "");
});

void test("two proofs that are too far apart are undetermined", async () => {
  await page.goto(PAGE_URL);
  const pair = ["first", "second"].map((side) => `evidence/undetermined/commits-of-one-chain.${side}.json`);
  await addVectors("evidence/genesis.json", ...pair);
  await waitForResult("Undetermined: both files are valid");
  assert.equal(await page.locator(".banner.good").count(), 0);
});

void test("the totals say which legs they leave out", async () => {
  await page.goto(PAGE_URL);
  await addVectors("evidence/genesis.json");
  await addPayments("first-leg-at-4", "cycle-credit-at-6");
  assert.match(await waitForResult("1 settled leg has no file"), /that no file has\s+1\s[^]*positions of cycles\s+1\s/);
});

void test("a fork that names nobody has one height and a next step", async () => {
  await page.goto(PAGE_URL);
  const pair = ["first", "second"].map((side) => `evidence/fork_unattributed/commit-below-a-parent.${side}.json`);
  await addVectors("evidence/genesis.json", ...pair);
  assert.match(
    await waitForResult("Conflict proven"),
    /Fork at height (\d+)[^]*?\nHeight\s+\1\s[^]*Next step: compare a receipt of height \1 /,
  );
});

void test("a hidden JSON file of a directory is checked", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "zuvaro-hidden-"));
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const receipt = readFileSync(join(VECTORS_DIRECTORY, "proofs/valid/receipt-settled.json"));
  for (const [name, bytes] of Object.entries({ "good.json": receipt, "copy.json": receipt, ".hidden.json": "{}" })) {
    writeFileSync(join(directory, name), bytes);
  }
  await page.goto(PAGE_URL);
  await addVectors("proofs/genesis.json");
  await page.setInputFiles("#directory", directory);
  await waitForResult("Of 3 files, 1 file proves nothing");
});

void test("a receipt with many epoch proofs shows their progress", async () => {
  await page.goto(PAGE_URL);
  const progressTexts = await recordProgress();
  await addVectors("proofs/genesis.json", "proofs/valid/skip-epochs.json");
  await waitForResult("Valid receipt: settled");
  assert.match((await progressTexts.jsonValue()).join("\n"), /3 of 4 validator keys of genesis\.json[^]*2 of 3 epoch proofs/);
});

void test("the page made no request and raised no error", () => {
  assert.deepEqual(
    requestedUrls.filter((url) => url !== PAGE_URL && !url.startsWith("blob:")),
    [],
  );
  assert.deepEqual(errors, []);
});
