#!/usr/bin/env node
/** The command. It has the arguments and exit statuses of `zuvaro verify`, but takes no directory. */
import { createReadStream } from "node:fs";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { labelErrors } from "./errors.js";
import { formatJson, isProven, MAX_FILE_BYTES, parseAnchor, verifyFiles, type Anchor, type Verdict } from "./index.js";
import { describeCulprit, describeStatement, formatShare, groupByFirm, listFacts, summarizeVerdict, type Row } from "./report.js";

const USAGE = `Usage: node zuvaro-verify.mjs --genesis FILE PROOF [PROOF2] [--json]

Checks a receipt, a commit proof, a balance proof or an evidence file against a genesis file or a
checkpoint. Given two receipts or commit proofs, it finds the evidence between them.

Exit status 0: valid, culprits_named or fork_unattributed.
Exit status 1: invalid, no_conflict or untrusted.
Exit status 2: usage error or unreadable file.`;

/** Reads at most one byte more than the limit, which the parser then refuses. */
function readBoundedFile(path: string): Promise<Uint8Array> {
  return buffer(createReadStream(path, { end: MAX_FILE_BYTES }));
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
    throw new Error(`expected --genesis and one or two proof files\n\n${USAGE}`);
  }
  const anchorFile = await readBoundedFile(values.genesis);
  const anchor = labelErrors(values.genesis, () => parseAnchor(anchorFile));
  const verdict = verifyFiles(
    anchor,
    await readBoundedFile(path),
    secondPath === undefined ? undefined : await readBoundedFile(secondPath),
  );
  console.log(values.json ? formatJson(verdict) : formatReport(anchor, verdict));
  return isProven(verdict) ? 0 : 1;
}

process.exitCode = await runCommand().catch((error: unknown) => {
  console.error(`Error: ${error instanceof Error ? error.message : String(error)}`);
  return 2;
});
