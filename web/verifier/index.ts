/**
 * An offline verifier for Zuvaro proofs. It is written from docs/formats.md, docs/accountability.md and
 * vectors/ alone, as a check on the Go verifier and on those pages. Do not port code from the Go packages.
 */
import { MAX_HEIGHT_OR_TIME, type Anchor } from "./anchor.js";
import { compareProofs } from "./comparison.js";
import { labelErrors, ProofError, requireTrusted, requireValid } from "./errors.js";
import { verifyEvidence } from "./evidence.js";
import { parseJson } from "./json.js";
import { verifyProof } from "./proofs.js";
import { decodeProofFile, type ProofFile, type ProofKind } from "./schema.js";
import { createVerdict, type Verdict } from "./verdict.js";

export { parseAnchor, type Anchor } from "./anchor.js";
export { ProofError } from "./errors.js";
export { formatJson, MAX_FILE_BYTES } from "./json.js";
export { isProven, type Culprit, type Verdict } from "./verdict.js";

function checkChainId(anchor: Anchor, proof: ProofFile<ProofKind>): void {
  requireTrusted(
    proof.chain_id === anchor.chainId,
    `the proof is for chain ${proof.chain_id}, but the anchor is for chain ${anchor.chainId}`,
  );
}

function verifyOneFile(anchor: Anchor, file: Uint8Array): Verdict {
  const proof = decodeProofFile(parseJson(file), ["commit", "receipt", "account", "evidence"]);
  checkChainId(anchor, proof);
  if (proof.kind === "evidence") return verifyEvidence(anchor, proof);
  const { verdict } = verifyProof(anchor, proof);
  requireValid(proof.header.payload.time <= MAX_HEIGHT_OR_TIME, "the block's time exceeds 2^53-1");
  return verdict;
}

/** Maps both elements, and labels an error with the position of its element. */
function mapProofs<T, Result>([first, second]: [T, T], convert: (element: T) => Result): [Result, Result] {
  return [labelErrors("first proof", () => convert(first)), labelErrors("second proof", () => convert(second))];
}

function verifyTwoFiles(anchor: Anchor, files: [Uint8Array, Uint8Array]): Verdict {
  const proofs = mapProofs(files, (file) => decodeProofFile(parseJson(file), ["commit", "receipt"]));
  const verified = mapProofs(proofs, (proof) => {
    checkChainId(anchor, proof);
    return verifyProof(anchor, proof);
  });
  return compareProofs(anchor, ...verified);
}

/** Returns the verdict for one proof or evidence file, or for two commit proofs or receipts. Bad input is a verdict, not an exception. */
export function verifyFiles(anchor: Anchor, file: Uint8Array, secondFile?: Uint8Array): Verdict {
  try {
    return secondFile ? verifyTwoFiles(anchor, [file, secondFile]) : verifyOneFile(anchor, file);
  } catch (error) {
    if (error instanceof ProofError) return createVerdict(error.verdict, { reason: error.message });
    throw error;
  }
}
