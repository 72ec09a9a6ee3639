import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { MAX_FILE_BYTES, parseAnchor, verifyFiles } from "../verifier/index.js";
import { listVectors, VECTORS_DIRECTORY } from "./cases.js";
import { encodeFile, Forger } from "./forger.js";
import { getElement, Random } from "./random.js";

const COMMAND_PATH = join(import.meta.dirname, "../dist/zuvaro-verify.mjs");

for (const [commandLine, expectedStatus, expectedText] of [
  ["--genesis proofs/genesis.json proofs/valid/receipt-extreme-values.json", 0, /Amount: +92233720368547758\.07 USD/],
  ["--genesis evidence/genesis.json evidence/culprits_named/double-prevote.json", 0, /firm01: +10 of 60 \(16\.7%\) +v001/],
  [
    "--genesis evidence/genesis.json evidence/fork_unattributed/amnesia.json --json",
    0,
    /^{"verdict":"fork_unattributed","class":"amnesia"/,
  ],
  [
    "--genesis proofs/genesis.json ../internal/testkit/processtest/testdata/formats/0.3.0/day.receipts",
    2,
    /cannot read receipt sets/,
  ],
  ["--genesis proofs/genesis.json proofs/valid/commit.json proofs/valid/commit.json", 1, /no_conflict/],
  ["--genesis proofs/genesis.json proofs/invalid/json-repeated-member.json", 1, /is repeated/],
  ["--genesis proofs/valid/commit.json proofs/genesis.json", 2, /commit\.json: checkpoint\.kind is not "checkpoint"/],
  [
    "--genesis evidence/genesis.json evidence/payments/paid-at-2.json evidence/payments/paid-at-5.json",
    5,
    /^Double payment proven[^]*a receipt of height 2 or/,
  ],
  [
    "--genesis evidence/genesis.json evidence/payments",
    1,
    /is a copy of[^]*FORK: [^]*DOUBLE PAYMENT\nPaid twice: +reference mint-1/,
  ],
  ["--genesis proofs/genesis.json ../web/page", 2, /has no .json file/],
  ["--genesis proofs/genesis.json proofs/valid/receipt-action.json", 0, /not a payment[^]*Status: +applied/],
  ["--genesis proofs/genesis.json proofs/valid/receipt-insufficient-funds.json", 4, /No money moved/],
  ["--genesis proofs/genesis-4.json proofs/valid/receipt-waiting.json", 3, /waiting, not settled/],
  ["--genesis evidence/genesis.json evidence", 1, /Skipped \d+ subdirectories/],
  ["--genesis proofs/genesis.json absent.json", 2, /no such file/],
  ["proofs/valid/commit.json", 2, /Usage/],
] as const) {
  await test(`${commandLine} exits with ${expectedStatus}`, () => {
    const run = spawnSync(process.execPath, [COMMAND_PATH, ...commandLine.split(" ")], {
      cwd: VECTORS_DIRECTORY,
      encoding: "utf8",
    });
    assert.match(run.stdout + run.stderr, expectedText);
    assert.equal(run.status, expectedStatus);
  });
}

await test("a file beyond the size or nesting limit is invalid", () => {
  const anchor = parseAnchor(getElement(listVectors(), 0).anchor);
  assert.match(verifyFiles(anchor, new Uint8Array(MAX_FILE_BYTES + 1)).reason ?? "", /exceeds/);
  assert.match(verifyFiles(anchor, Buffer.alloc(1 << 20, "[")).reason ?? "", /nested deeper/);
});

await test("an escaped unpaired surrogate reads as the replacement character", () => {
  const forger = new Forger(new Random("surrogate"), 4, 4);
  const receipt = Buffer.from(forger.signProof(forger.extendBranch([], 1), "receipt", "a\ufffd")).toString();
  const verdict = verifyFiles(parseAnchor(encodeFile(forger.genesis)), Buffer.from(receipt.replace("\ufffd", "\\ud800")));
  assert.equal(verdict.outcome?.transfer?.reference, "a\ufffd");
});
