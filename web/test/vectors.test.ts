import assert from "node:assert/strict";
import { createHash, hkdfSync } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { Audit, formatJson, parseAnchor, verifyFiles } from "../verifier/index.js";
import { parseJson } from "../verifier/json.js";
import { listVectors } from "./cases.js";

await test("the chain id covers a firm's used references", () => {
  const genesis = readFileSync(new URL("../../vectors/proofs/genesis.json", import.meta.url), "utf8");
  const successor = genesis.replace('"name": "firm01",', `"name": "firm01", "used_references_hash": "${"01".repeat(32)}",`);
  assert.equal(parseAnchor(Buffer.from(successor)).chainId, "960177e072bf852287a5c2557ef6f013a55728627bbb8dfe299e4516f9e3b85b");
});

await test("the chain id covers a firm's inherited state", () => {
  const genesis = readFileSync(new URL("../../vectors/proofs/genesis.json", import.meta.url), "utf8");
  const inherited = {
    status: "removed",
    is_bond_frozen: true,
    account_allowance: "7",
  };
  const successor = genesis.replace('"name": "firm01",', `"name": "firm01", "inherited": ${JSON.stringify(inherited)},`);
  assert.equal(parseAnchor(Buffer.from(successor)).chainId, "dd88f8b6da76f28010f97b05cb2aae6639ace1332aeda5822d0573e985d37286");
});

await test("refuses a list of empty objects before it holds them", () => {
  const file = Buffer.from(`{"epoch_proofs":[${"{},".repeat(100_000)}{}]}`);
  assert.throws(() => parseJson(file), /more elements than a file of this size can hold/);
});

await test("an account proof's index and count have 32 bits", () => {
  const readVector = (name: string): string => readFileSync(new URL(`../../vectors/proofs/${name}`, import.meta.url), "utf8");
  const anchor = parseAnchor(Buffer.from(readVector("genesis.json")));
  const proof = readVector("valid/account-with-reservation.json").replace(/"account_count": \d+/, `"account_count": ${2 ** 32}`);
  assert.match(verifyFiles(anchor, Buffer.from(proof)).reason ?? "", /account_count is not an unsigned 32-bit integer/);
});

await test("a seed becomes its BLS key as docs/formats.md says", () => {
  const text = readFileSync(new URL("../../vectors/proofs/encodings.json", import.meta.url), "utf8");
  const vector = (JSON.parse(text) as { name: string; value: string; bytes: string }[]).find(
    ({ name }) => name === "BLS public key of the seed",
  );
  assert.ok(vector);
  const salt = createHash("sha256").update("BLS-SIG-KEYGEN-SALT-").digest();
  const keyMaterial = Buffer.from(hkdfSync("sha256", Buffer.from(`${vector.value}00`, "hex"), salt, Buffer.from([0, 48]), 48));
  const secretKey = bls12_381.fields.Fr.create(BigInt(`0x${keyMaterial.toString("hex")}`));
  assert.equal(bls12_381.G2.Point.BASE.multiply(secretKey).toHex(true), vector.bytes);
});

for (const {
  name,
  anchor,
  files: [file, secondFile],
  expected,
} of listVectors()) {
  await test(name, () => {
    assert.ok(file);
    const verdict = verifyFiles(parseAnchor(anchor), file, secondFile);
    assert.equal(verdict.verdict, expected.verdict, verdict.reason);
    if (expected.class === undefined) return;
    assert.deepEqual(
      [verdict.class, Number(verdict.height), verdict.culprits.map(({ validator }) => validator), Number(verdict.culprit_power)],
      [expected.class, expected.height, expected.culprits, expected.culprit_power],
    );
    assert.deepEqual(JSON.parse(formatJson(verdict.further_proof ?? null)), expected.further_proof ?? null);
  });
}

const readEvidenceVector = (path: string) => readFileSync(new URL(`../../vectors/evidence/${path}`, import.meta.url));
const { audits } = JSON.parse(readEvidenceVector("cases.json").toString()) as {
  audits: { description: string; files: string[] }[];
};
assert.ok(audits.length > 0);
for (const { description, files, ...expected } of audits) {
  await test(description, () => {
    const audit = new Audit(parseAnchor(readEvidenceVector("genesis.json")));
    for (const path of files) audit.addFile(path, readEvidenceVector(path));
    const report = audit.buildReport();
    assert.deepEqual(
      {
        settled_count: report.status_counts.settled ?? 0,
        disputed_count: report.status_counts.disputed ?? 0,
        copies: report.copies.map(({ file }) => file),
        forks: report.forks.map(({ height, evidence, conflicting_files }) => ({
          height: Number(height),
          class: evidence.class,
          conflicting_files,
        })),
        double_payments: report.double_payments.map(({ payments }) => payments.map(({ file }) => file)),
      },
      { disputed_count: 0, copies: [], forks: [], double_payments: [], ...expected },
    );
  });
}
