import assert from "node:assert/strict";
import { test } from "node:test";
import { parseAnchor, verifyFiles } from "../verifier/index.js";
import { listVectors } from "./cases.js";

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
  });
}
