/** The verdict for one file or for two. */
import { MAX_HEIGHT_OR_TIME, type Anchor } from "./anchor.js";
import type { VerifiedStatement } from "./certificates.js";
import { compareProofs } from "./comparison.js";
import { labelErrors, ProofError, requireTrusted } from "./errors.js";
import { verifyEvidence } from "./evidence.js";
import { getBasis } from "./history.js";
import { parseJson } from "./json.js";
import { verifyProof, type VerifiedProof } from "./proofs.js";
import { decodeProofFile, type ProofFile, type ProofKind } from "./schema.js";
import { batchChecks } from "./signatures.js";
import type { ProgressListener } from "./validators.js";
import { createVerdict, type Verdict } from "./verdict.js";

const RECEIPT_SET_PREFIX = "zuvaro-receipts\n";

export const RECEIPT_SET_ADVICE =
  'This verifier cannot read receipt sets. Check the set with "zuvaro verify", or take a receipt out with "zuvaro receipt export".';

/** Reports whether `bytes` start like a receipt set, which would get the verdict `invalid` although it may be genuine. */
export function isReceiptSet(bytes: Uint8Array): boolean {
  return new TextDecoder().decode(bytes.subarray(0, RECEIPT_SET_PREFIX.length)) === RECEIPT_SET_PREFIX;
}

function checkChainId(anchor: Anchor, proof: ProofFile<ProofKind>): void {
  requireTrusted(
    proof.chain_id === anchor.chainId,
    `the proof is for chain ${proof.chain_id}, but the anchor is for chain ${anchor.chainId}`,
  );
}

function convertError(error: unknown): Verdict {
  if (error instanceof ProofError) return createVerdict(error.verdict, { reason: error.message });
  throw error;
}

/** Returns the verdict for one file, with its certificates if it verifies. */
export function checkFile(
  anchor: Anchor,
  bytes: Uint8Array,
  onProgress?: ProgressListener,
): { verdict: Verdict; proof?: VerifiedProof; evidenceCertificates?: VerifiedStatement[] } {
  try {
    const file = decodeProofFile(parseJson(bytes), ["commit", "receipt", "account", "evidence"]);
    checkChainId(anchor, file);
    if (file.kind === "evidence") {
      const checked = batchChecks(() => verifyEvidence(anchor, file, onProgress));
      return { ...checked, verdict: { ...checked.verdict, basis: getBasis(anchor, false) } };
    }
    const proof = batchChecks(() => verifyProof(anchor, file, onProgress));
    const isTimeValid = file.header.payload.time <= MAX_HEIGHT_OR_TIME;
    return {
      verdict: isTimeValid ? proof.verdict : createVerdict("invalid", { reason: "the block's time exceeds 2^53-1" }),
      proof,
    };
  } catch (error) {
    return { verdict: convertError(error) };
  }
}

/** Maps both elements, and labels an error with the position of its element. */
function mapProofs<T, Result>([first, second]: [T, T], convert: (element: T) => Result): [Result, Result] {
  return [labelErrors("first proof", () => convert(first)), labelErrors("second proof", () => convert(second))];
}

function verifyTwoFiles(anchor: Anchor, files: [Uint8Array, Uint8Array]): Verdict {
  const proofs = mapProofs(files, (file) => decodeProofFile(parseJson(file), ["commit", "receipt", "account"]));
  const verified = mapProofs(proofs, (proof) => {
    checkChainId(anchor, proof);
    return batchChecks(() => verifyProof(anchor, proof));
  });
  const isInHistory = verified.every((proof) => proof.isInHistory);
  return { ...compareProofs(anchor, ...verified), basis: getBasis(anchor, isInHistory) };
}

/** Returns the verdict for one proof or evidence file, or for two proofs. Bad input is a verdict, not an exception. */
export function verifyFiles(anchor: Anchor, file: Uint8Array, secondFile?: Uint8Array): Verdict {
  if (!secondFile) return checkFile(anchor, file).verdict;
  try {
    return verifyTwoFiles(anchor, [file, secondFile]);
  } catch (error) {
    return convertError(error);
  }
}
