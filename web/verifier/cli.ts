#!/usr/bin/env node
/** The command. It has the arguments and exit statuses of `zuvaro verify`. */
import { createReadStream } from "node:fs";
import { readdir, stat } from "node:fs/promises";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { labelErrors } from "./errors.js";
import {
  Audit,
  formatJson,
  getAuditExitStatus,
  getExitStatus,
  MAX_FILE_BYTES,
  isReceiptSet,
  parseAnchor,
  RECEIPT_SET_ADVICE,
  verifyFiles,
  type Anchor,
  type AuditReport,
  type Verdict,
} from "./index.js";
import { escapeInvisible } from "./json.js";
import {
  describeBasis,
  describeCulprit,
  describeDispute,
  describeDoublePayment,
  describeFurtherProof,
  describeOmissions,
  describeStatement,
  formatAmount,
  formatShare,
  groupByFirm,
  listFacts,
  summarizeVerdict,
  type Row,
} from "./report.js";

const USAGE = `Usage: node zuvaro-verify.mjs --genesis FILE (PROOF [PROOF2] | DIR) [--json]

Checks a receipt, a commit proof, a balance proof or an evidence file against a genesis file or a
checkpoint. Given two receipts, commit proofs or balance proofs, it finds the evidence between them, and any
double payment. Given a directory, it checks each proof file in it, names what it skips, and exits with 0 only if each
file proves something and they hold no fork and no double payment; some of the receipts may have failed.

Exit status 0: valid, culprits_named or fork_unattributed.
Exit status 1: invalid, no_conflict, undetermined or untrusted.
Exit status 2: usage error or unreadable file.
Exit status 3: no receipt has settled or taken effect, and an instruction was still open.
Exit status 4: every receipt is of a payment or an action that failed.
Exit status 5: double_payment.`;

/** Reads at most one byte more than the limit, which the parser then refuses. */
async function readBoundedFile(path: string): Promise<Uint8Array> {
  const bytes = await buffer(createReadStream(path, { end: MAX_FILE_BYTES }));
  if (isReceiptSet(bytes)) throw new Error(`${escapeInvisible(path)}: ${RECEIPT_SET_ADVICE}`);
  return bytes;
}

function formatRows(rows: Row[]): string {
  return rows.map(([label, value]) => `${`${label}:`.padEnd(15)} ${value}`).join("\n");
}

function formatReport(anchor: Anchor, verdict: Verdict): string {
  const firms = groupByFirm(verdict.culprits).map(({ firm, power, culprits }): Row => [
    firm || "No proven firm",
    `${formatShare(power, verdict.total_power)}  ${culprits.map(describeCulprit).join(", ")}`,
  ]);
  return [
    summarizeVerdict(verdict).join("\n"),
    formatRows([["Verdict", verdict.verdict], ["Chain id", anchor.chainId], ...listFacts(verdict)]),
    ...(verdict.statements ?? []).map(
      (statement, index) => `Statement ${index + 1}\n${formatRows(describeStatement(statement))}`,
    ),
    formatRows(firms),
  ]
    .filter(Boolean)
    .join("\n\n");
}

function formatAuditReport(report: AuditReport): string {
  const lines = [
    `Files: ${report.file_count}`,
    ...Object.entries(report.verdict_counts).map(([verdict, count]) => `Verdict ${verdict}: ${count}`),
    ...Object.entries(report.status_counts).map(([status, count]) => `Status ${status}: ${count}`),
    ...Object.entries(report.disputed_counts).map(([status, count]) => `Disputed, ${status} on its branch: ${count}`),
    ...report.failures.map(({ file, verdict, reason = "" }) => `${file} is ${verdict}: ${reason}`),
    ...report.copies.map(({ file, original }) => `${file} is a copy of ${original}; its outcome counts once`),
    ...Object.entries(report.settled_amounts).map(([asset, amount]) => `Settled: ${formatAmount(amount, asset)}`),
    ...describeOmissions(report).map((row) => row.join(": ")),
    describeBasis(report.basis).join(": "),
    ...(report.disputed_height ? [`FORK: ${describeDispute(report.disputed_height)}`] : []),
    ...report.forks.map(
      ({ height, files, evidence }) =>
        `  ${files[0] === files[1] ? `${files[0]} proves a` : files.join(" and ")} conflict at height ${height} (${evidence.class}, ${evidence.culprits.length} validators named)`,
    ),
  ];
  const doublePayments = report.double_payments.map(({ further_proof: furtherProof, ...doublePayment }) =>
    formatRows([...describeDoublePayment(doublePayment), ...(furtherProof ? [describeFurtherProof(furtherProof)] : [])]),
  );
  return [lines.map(escapeInvisible).join("\n"), ...doublePayments].join("\n\nDOUBLE PAYMENT\n");
}

/** Knows a file by its extension, or else by its content. A hidden file may be the rest of an interrupted write. */
async function isProofFile(directory: string, name: string): Promise<boolean> {
  if (/\.(json|receipts)$/i.test(name)) return true;
  const path = join(directory, name);
  if (name.startsWith(".") || !(await stat(path).catch(() => undefined))?.isFile()) return false;
  const start = await buffer(createReadStream(path, { end: 4095 }));
  // A report that skipped a receipt set would leave out its receipts, so reading one fails.
  return isReceiptSet(start) || /^\s*{[^]*"zuvaro-proof"/.test(start.toString());
}

async function auditDirectory(anchor: Anchor, directory: string): Promise<AuditReport> {
  const [names, skippedNames]: [string[], string[]] = [[], []];
  for (const name of (await readdir(directory)).sort()) ((await isProofFile(directory, name)) ? names : skippedNames).push(name);
  if (skippedNames.length > 0) {
    const examples = skippedNames.slice(0, 20).map(escapeInvisible).join(", ");
    console.error(`Skipped ${skippedNames.length} subdirectories or files that are no proofs, such as ${examples}`);
  }
  if (names.length === 0) throw new Error(`directory ${directory} has no .json file`);
  const audit = new Audit(anchor);
  for (const name of names) audit.addFile(name, await readBoundedFile(join(directory, name)));
  return audit.buildReport();
}

async function runCommand(): Promise<number> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: { genesis: { type: "string" }, json: { type: "boolean" }, help: { type: "boolean", short: "h" } },
  });
  if (values.help) {
    console.log(USAGE);
    return 0;
  }
  const [path, secondPath] = positionals;
  if (values.genesis === undefined || path === undefined || positionals.length > 2) {
    throw new Error(`expected --genesis and one or two proof files, or a directory\n\n${USAGE}`);
  }
  const anchorFile = await readBoundedFile(values.genesis);
  const anchor = labelErrors(values.genesis, () => parseAnchor(anchorFile));
  if (secondPath === undefined && (await stat(path)).isDirectory()) {
    const report = await auditDirectory(anchor, path);
    console.log(values.json ? formatJson(report) : formatAuditReport(report));
    return getAuditExitStatus(report);
  }
  const verdict = verifyFiles(
    anchor,
    await readBoundedFile(path),
    secondPath === undefined ? undefined : await readBoundedFile(secondPath),
  );
  console.log(values.json ? formatJson(verdict) : formatReport(anchor, verdict));
  return getExitStatus(verdict);
}

process.exitCode = await runCommand().catch((error: unknown) => {
  console.error(`Error: ${error instanceof Error ? error.message : String(error)}`);
  return 2;
});
