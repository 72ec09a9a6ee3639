/**
 * An offline verifier for Zuvaro proofs. It is written from docs/formats.md, docs/verdicts.md and
 * vectors/ alone, as a check on the Go verifier and on those pages. Do not port code from the Go packages.
 */
export type { Anchor } from "./anchor.js";
export { parseAnchor } from "./anchor-file.js";
export { Audit, getAuditExitStatus, isConsistent, type AuditReport, type Fork } from "./audit.js";
export { ProofError } from "./errors.js";
export { isReceiptSet, RECEIPT_SET_ADVICE, verifyFiles } from "./files.js";
export { formatJson, MAX_FILE_BYTES } from "./json.js";
export { getExitStatus, isProven, type Culprit, type Verdict } from "./verdict.js";
