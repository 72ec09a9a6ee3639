/** The comparison of many files, by "Report for many files" in docs/verdicts.md. */
import { MAX_HEIGHT_OR_TIME, type Anchor } from "./anchor.js";
import { isHandover, type VerifiedStatement } from "./certificates.js";
import { isBetter, type Candidate } from "./comparison.js";
import { getCutoffContext, judgeStatements } from "./evidence.js";
import { checkFile } from "./files.js";
import { getBasis } from "./history.js";
import { findDoublePayments, findFurtherProof, groupByKey, type ProvenReceipt } from "./payments.js";
import { STATEMENT_TYPES, type Statement } from "./schema.js";
import type { ProgressListener } from "./validators.js";
import {
  isInterim,
  isProven,
  NON_FINAL_STATUSES,
  type Basis,
  type DoublePayment,
  type FurtherProof,
  type Verdict,
} from "./verdict.js";

const MAX_COMPARED_CERTIFICATES = 8;

export interface Fork {
  height: bigint;
  files: [string, string];
  conflicting_files: string[];
  evidence: Verdict;
}

interface Conflict {
  fork: Fork;
  disputedHeight: bigint;
}

/** Members have the names of `zuvaro verify --json DIR`. */
export interface AuditReport {
  file_count: number;
  verdict_counts: Partial<Record<Verdict["verdict"], number>>;
  basis: Basis;
  status_counts: Record<string, number>;
  disputed_counts: Record<string, number>;
  settled_amounts: Record<string, string>;
  copies: { file: string; original: string }[];
  /** The waiting and pending receipts whose end is in `original`. The counts omit them. */
  earlier_stages: AuditReport["copies"] | undefined;
  /** The legs of settled groups and trades that no file has, and the settled positions of cycles. The amounts omit both. */
  missing_leg_count: number | undefined;
  cycle_position_count: number | undefined;
  failures: { file: string; verdict: Verdict["verdict"]; reason: string | undefined }[];
  /** Nothing is final from this height on. */
  disputed_height: bigint | undefined;
  /** One entry for each conflict. Two branches can conflict at many heights. */
  forks: Fork[];
  fork: Fork | undefined;
  double_payments: (DoublePayment & { further_proof: FurtherProof | undefined })[];
}

interface AuditedFile {
  readonly index: number;
  readonly name: string;
  readonly verdict: Verdict;
  readonly evidenceCertificates: readonly VerifiedStatement[];
}

/** The first file's certificate for a statement, and every file that has one for it. */
interface Certificate extends VerifiedStatement {
  readonly files: [AuditedFile, ...AuditedFile[]];
}

function countByKey<T>(elements: readonly T[], getKey: (element: T) => string): Record<string, number> {
  return Object.fromEntries(groupByKey(elements, getKey).map((group) => [getKey(group[0]), group.length]));
}

function sumSettledTransfers(receipts: readonly ProvenReceipt[]): Record<string, string> {
  const transfers = receipts.flatMap(({ outcome: { status, kind, transfer } }) =>
    status === "settled" && kind === "transfer" && transfer ? transfer : [],
  );
  return Object.fromEntries(
    groupByKey(transfers, ({ asset }) => asset).map((group) => [
      group[0].asset,
      String(group.reduce((sum, { amount }) => sum + BigInt(amount), 0n)),
    ]),
  );
}

function countOmittedLegs(receipts: readonly ProvenReceipt[]): Pick<AuditReport, "missing_leg_count" | "cycle_position_count"> {
  const grouped = receipts.filter(({ outcome }) => outcome.status === "settled" && outcome.group_size > 0n);
  const legs = grouped.filter(({ outcome }) => outcome.kind === "transfer" || outcome.kind === "reference");
  const missingCount = groupByKey(legs, ({ confirmedHash, outcome }) => `${confirmedHash} ${outcome.index - outcome.group_index}`)
    .map((group) => Number(group[0].outcome.group_size) - group.filter(({ outcome }) => outcome.kind === "transfer").length)
    .reduce((sum, count) => sum + count, 0);
  const positions = grouped.filter(({ outcome }) => outcome.kind === "credit" || outcome.kind === "debit");
  const omitZero = (count: number) => (count === 0 ? undefined : count);
  return { missing_leg_count: omitZero(missingCount), cycle_position_count: omitZero(positions.length) };
}

/** Maps each waiting or pending receipt to the first receipt of its end, if there is one. */
function findEnds(receipts: readonly ProvenReceipt[]): Map<ProvenReceipt, ProvenReceipt> {
  const getKey = ({ outcome }: ProvenReceipt) => `${outcome.firm} ${(outcome.transfer ?? outcome.action)?.reference ?? ""}`;
  const finals = receipts.filter(({ outcome }) => !isInterim(outcome) && !NON_FINAL_STATUSES.includes(outcome.status));
  const endByKey = new Map(groupByKey(finals, getKey).map(([end]) => [getKey(end), end]));
  return new Map(
    receipts.flatMap((receipt) => {
      const end = isInterim(receipt.outcome) ? endByKey.get(getKey(receipt)) : undefined;
      return end ? [[receipt, end] as const] : [];
    }),
  );
}

function compareCertificates({ statement: a, files: [fileA] }: Certificate, { statement: b, files: [fileB] }: Certificate) {
  return (
    Number(a.height - b.height) ||
    fileA.index - fileB.index ||
    STATEMENT_TYPES.indexOf(a.type) - STATEMENT_TYPES.indexOf(b.type) ||
    Number(a.round - b.round) ||
    (a.context_hash + a.value_hash < b.context_hash + b.value_hash ? -1 : 1)
  );
}

function getLowerHeight(height: bigint | undefined, other: bigint): bigint {
  return height !== undefined && height < other ? height : other;
}

/** Returns the lowest height that two conflicting certificates dispute. A context holds its parent's hash and results. */
function getDisputedHeight(a: Statement, b: Statement): bigint {
  return a.height === b.height && a.height > 1n && a.context_hash !== b.context_hash
    ? a.height - 1n
    : getLowerHeight(a.height, b.height);
}

/** Returns the best conflict among `pairs`, each of which has the lower height first. */
function findBestConflict(anchor: Anchor, pairs: readonly (readonly [Certificate, Certificate])[]): Conflict | undefined {
  const conflicting = new Set<Certificate>();
  let best: (Candidate & { lower: Certificate; higher: Certificate }) | undefined;
  let disputedHeight = MAX_HEIGHT_OR_TIME;
  for (const [lower, higher] of pairs) {
    const verdict = judgeStatements(anchor, lower, higher);
    if (!verdict) continue;
    conflicting.add(lower).add(higher);
    disputedHeight = getLowerHeight(disputedHeight, getDisputedHeight(lower.statement, higher.statement));
    const candidate = { verdict, rank: verdict.culprits.length === 0 ? 0 : 2, lower, higher };
    if (!best || isBetter(candidate, best)) best = candidate;
  }
  const files = [...new Set([...conflicting].flatMap((certificate) => certificate.files))];
  return (
    best && {
      disputedHeight,
      fork: {
        height: best.lower.statement.height,
        files: [best.lower.files[0].name, best.higher.files[0].name],
        conflicting_files: files.sort((a, b) => a.index - b.index).map(({ name }) => name),
        evidence: best.verdict,
      },
    }
  );
}

/** Returns the best conflict of one of `certificates`, which have one height, with a later one or with one of `next`. */
function findFork(anchor: Anchor, certificates: readonly Certificate[], next: readonly Certificate[]): Conflict | undefined {
  const compared = new Set(
    groupByKey(certificates, ({ statement }) => statement.type).flatMap((group) => group.slice(0, MAX_COMPARED_CERTIFICATES)),
  );
  const pairs = certificates.flatMap((lower, index) =>
    compared.has(lower) ? [...certificates.slice(index + 1), ...next].map((higher) => [lower, higher] as const) : [],
  );
  return findBestConflict(anchor, pairs);
}

/** Returns the fork that `file` proves if it is an evidence file, alone or with one of `certificates`. */
function findEvidenceFork(anchor: Anchor, file: AuditedFile, certificates: readonly Certificate[]): Conflict | undefined {
  const pairs = file.evidenceCertificates.flatMap((verified) => {
    const own: Certificate = { ...verified, files: [file] };
    return certificates.map((other) =>
      other.statement.height < own.statement.height ? ([other, own] as const) : ([own, other] as const),
    );
  });
  const conflict = findBestConflict(anchor, pairs);
  const { name, verdict } = file;
  if (!verdict.is_fork || !verdict.statements) return conflict;
  return {
    disputedHeight: getLowerHeight(conflict?.disputedHeight, getDisputedHeight(...verdict.statements)),
    fork: {
      height: verdict.height,
      files: [name, name],
      conflicting_files: conflict?.fork.conflicting_files ?? [name],
      evidence: verdict,
    },
  };
}

/** `heights` holds the certificates of each height, in ascending order. */
function findForks(anchor: Anchor, heights: readonly Certificate[][]): Conflict[] {
  const laterCertificates = heights.map((_, index) => [...(heights[index + 1] ?? [])]);
  let handoverIndex: number | undefined;
  // Only the handover of a cutoff's own validator set need share signers with it.
  const handoverIndexesBySet = new Map<string, number>();
  for (const [index, certificates] of heights.entries()) {
    const cutoffs = certificates.filter((certificate) => getCutoffContext(anchor, certificate));
    for (const comparedIndex of new Set(cutoffs.flatMap(({ set }) => [handoverIndex, handoverIndexesBySet.get(set.hash)])))
      if (comparedIndex !== undefined && comparedIndex < index - 1) laterCertificates[comparedIndex]?.push(...certificates);
    for (const { context, set } of cutoffs) {
      if (!context || !isHandover(context)) continue;
      handoverIndex = index;
      handoverIndexesBySet.set(set.hash, index);
    }
  }
  return heights.flatMap((certificates, index) => findFork(anchor, certificates, laterCertificates[index] ?? []) ?? []);
}

/** Checks files one at a time, and compares all of them with each other. */
export class Audit {
  private readonly files: AuditedFile[] = [];
  private readonly receipts: Required<ProvenReceipt>[] = [];
  private readonly certificates = new Map<string, Certificate>();
  /** Whether the anchor's block covers every verified proof; undefined before the first. */
  private isInHistory: boolean | undefined;

  constructor(private readonly anchor: Anchor) {}

  /** Returns the verdict for the file alone. `name` identifies it in the report. */
  addFile(name: string, bytes: Uint8Array, onProgress?: ProgressListener): Verdict {
    const { verdict, proof, evidenceCertificates = [] } = checkFile(this.anchor, bytes, onProgress);
    const file = { index: this.files.length, name, verdict, evidenceCertificates };
    this.files.push(file);
    if (proof) this.isInHistory = (this.isInHistory ?? true) && proof.isInHistory;
    if (verdict.outcome && proof?.receipt) this.receipts.push({ ...proof.receipt, file: name });
    for (const verified of proof ? [...proof.cutoffs, ...proof.blockCertificates] : []) {
      const { type, round, context_hash: contextHash, value_hash: valueHash } = verified.statement;
      const key = [type, round, contextHash, valueHash, verified.set.hash].join(" ");
      const known = this.certificates.get(key);
      if (known) known.files.push(file);
      else this.certificates.set(key, { ...verified, files: [file] });
    }
    return verdict;
  }

  buildReport(): AuditReport {
    const certificates = [...this.certificates.values()].sort(compareCertificates);
    const heights = groupByKey(certificates, ({ statement }) => statement.height);
    const provenForks = this.files.flatMap((file) => findEvidenceFork(this.anchor, file, certificates) ?? []);
    const conflicts = [...findForks(this.anchor, heights), ...provenForks];
    const forks = conflicts.map(({ fork }) => fork).sort((a, b) => Number(a.height - b.height));
    const disputedHeight = conflicts
      .map((conflict) => conflict.disputedHeight)
      .reduce<bigint | undefined>(getLowerHeight, undefined);
    const positions = groupByKey(this.receipts, ({ confirmedHash, outcome }) => `${confirmedHash} ${outcome.index}`);
    const originals = positions.map(([original]) => original);
    const originalByCopy = new Map(positions.flatMap(([original, ...copies]) => copies.map((copy) => [copy, original.file])));
    const isDisputed = ({ height }: ProvenReceipt) => disputedHeight !== undefined && height >= disputedHeight;
    const ends = findEnds(originals.filter((receipt) => !isDisputed(receipt)));
    const counted = originals.filter((receipt) => !ends.has(receipt));
    const undisputed = counted.filter((receipt) => !isDisputed(receipt));
    return {
      file_count: this.files.length,
      verdict_counts: countByKey(this.files, ({ verdict }) => verdict.verdict),
      basis: getBasis(this.anchor, this.isInHistory ?? false),
      status_counts: countByKey(counted, (receipt) => (isDisputed(receipt) ? "disputed" : receipt.outcome.status)),
      disputed_counts: countByKey(originals.filter(isDisputed), ({ outcome }) => outcome.status),
      settled_amounts: sumSettledTransfers(undisputed),
      earlier_stages:
        ends.size > 0 ? [...ends].map(([stage, end]) => ({ file: stage.file ?? "", original: end.file ?? "" })) : undefined,
      ...countOmittedLegs(undisputed),
      copies: this.receipts.flatMap((receipt) => {
        const original = originalByCopy.get(receipt);
        return original === undefined ? [] : { file: receipt.file, original };
      }),
      failures: this.files.flatMap(({ name, verdict }) =>
        isProven(verdict) ? [] : { file: name, verdict: verdict.verdict, reason: verdict.reason },
      ),
      disputed_height: disputedHeight,
      forks,
      fork: forks[0],
      double_payments: findDoublePayments(originals).map((doublePayment) => ({
        ...doublePayment,
        further_proof: findFurtherProof(doublePayment.payments.map(({ height }) => height)),
      })),
    };
  }
}

/** Reports whether every file proves something and none conflicts with another. */
export function isConsistent(report: AuditReport): boolean {
  return report.failures.length + report.forks.length + report.double_payments.length === 0;
}

/** Returns the exit status of the command for a directory, by docs/auditing.md. */
export function getAuditExitStatus(report: AuditReport): number {
  if (!isConsistent(report)) return 1;
  const statuses = Object.keys(report.status_counts);
  const hasStatus = (...names: string[]): boolean => names.some((name) => statuses.includes(name));
  if (statuses.length === 0 || hasStatus("settled", "applied", "approved")) return 0;
  return hasStatus("waiting", "pending") ? 3 : 4;
}
