/** The wording of a verdict, shared by the command and the page. */
import type { AuditReport } from "./audit.js";
import { splitAsset } from "./encoding.js";
import { escapeInvisible } from "./json.js";
import type { SignedStatement } from "./schema.js";
import { sumPower } from "./validators.js";
import {
  NON_FINAL_STATUSES,
  type Basis,
  type Culprit,
  type DoublePayment,
  type FurtherProof,
  type Payment,
  type ProvenOutcome,
  type Verdict,
} from "./verdict.js";

export type Row = [label: string, value: string];

export interface FirmShare {
  /** Empty for the keys that the anchor ties to no firm. */
  firm: string;
  power: bigint;
  culprits: Culprit[];
}

const NON_FAILURE_SUMMARIES: Partial<Record<ProvenOutcome["status"], Row>> = {
  settled: ["Valid receipt: settled", "A quorum committed the block and confirmed this outcome."],
  applied: [
    "Valid receipt of an action: not a payment",
    "The action took effect. Any amount that it moved has a receipt of its own.",
  ],
  pending: [
    "Valid receipt: pending, not settled",
    "The instruction was posted, which moved no money. Its legs have receipts of their own once it ends.",
  ],
  approved: [
    "Valid receipt: approved, not settled",
    "The approval was recorded, which moved no money. The instruction's legs have receipts of their own once it ends.",
  ],
  withdrawn: ["Valid receipt: withdrawn, not settled", "The instruction was withdrawn. No money moved."],
  waiting: [
    "Valid receipt: waiting, not settled",
    "The row lacked funds or an approval, and moved no money. It has another receipt once it settles or ends unpaid.",
  ],
  superseded: [
    "Valid receipt: superseded, not settled",
    "These terms moved no money. The trade reference shows whether the counterparty's terms settled.",
  ],
};

export function formatShare(power: bigint, totalPower: bigint): string {
  return `${power} of ${totalPower} (${((100 * Number(power)) / Number(totalPower)).toFixed(1)}%)`;
}

function formatTime(time: bigint): string {
  const date = new Date(Number(time));
  return Number.isNaN(date.getTime()) ? `${time} ms` : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatAmount(minorUnits: string, asset: string): string {
  const { code, decimals } = splitAsset(asset);
  const digits = minorUnits.padStart(decimals + 1, "0");
  return decimals === 0 ? `${digits} ${code}` : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)} ${code}`;
}

function summarizeValidProof({ outcome, account }: Verdict): Row {
  if (account) return ["Valid balance proof", "A quorum confirmed this balance after the block."];
  if (!outcome) return ["Valid commit proof", "A quorum committed this block."];
  const summary = NON_FAILURE_SUMMARIES[outcome.status];
  if (summary) return summary;
  if (NON_FINAL_STATUSES.includes(outcome.status)) {
    return [
      `Valid receipt of a refused attempt: ${outcome.status}`,
      "This attempt moved no money. It does not show whether another attempt with this reference settled.",
    ];
  }
  return [`Valid receipt of a failure: ${outcome.status}`, "A quorum confirmed that this did not settle. No money moved."];
}

/** Returns a headline and one explanatory sentence. */
export function summarizeVerdict(verdict: Verdict): Row {
  const reason = `${(verdict.reason ?? "").replace(/^(the|both|two|a|an) /, (word) => word.charAt(0).toUpperCase() + word.slice(1))}.`;
  const count = verdict.culprits.length;
  switch (verdict.verdict) {
    case "valid":
      return summarizeValidProof(verdict);
    case "culprits_named":
      return [
        `${verdict.is_fork ? "Fork" : "Offense"} proven: ${count} ${count === 1 ? "validator" : "validators"} named`,
        reason,
      ];
    case "fork_unattributed":
      return ["Fork proven, but nobody can be named", reason];
    case "double_payment":
      return ["Double payment proven", reason];
    case "undetermined":
      return ["Undetermined: these proofs neither show nor exclude a fork", reason];
    case "no_conflict":
      return ["No conflict: nobody is accused", reason];
    case "untrusted":
      return ["Untrusted: not reachable from this trust anchor", reason];
    case "invalid":
      return ["Invalid: this proves nothing", reason];
  }
}

function describeGroup({ kind, index, group_size: size, group_index: groupIndex }: ProvenOutcome): Row {
  if (kind === "reference")
    return ["Trade", `the amounts are in the receipts of its ${size} legs, from index ${index - groupIndex}`];
  if (kind === "credit" || kind === "debit") return ["Cycle", `position ${groupIndex + 1n} of ${size}`];
  return ["Atomic group", `row ${groupIndex + 1n} of ${size}`];
}

function describeOptions({ transfer, credit_firm_name: creditFirmName }: ProvenOutcome): Row[] {
  const options = transfer?.options;
  if (!options) return [];
  const rows: Row[] = [];
  const flagNames = (["net", "reserve", "wait"] as const).filter((name) => options[name]);
  if (options.credit_firm !== undefined) rows.push(["Required payee", creditFirmName ?? `number ${options.credit_firm}`]);
  if (options.deadline) rows.push(["Deadline", formatTime(options.deadline)]);
  if (flagNames.length > 0) rows.push(["Options", flagNames.join(", ")]);
  if (options.trade_id) rows.push(["Trade id", escapeInvisible(options.trade_id)]);
  if (options.end_to_end_id) rows.push(["End-to-end id", escapeInvisible(options.end_to_end_id)]);
  if (options.message_hash) rows.push(["Message hash", options.message_hash]);
  return rows;
}

function describeOutcome(outcome: ProvenOutcome): Row[] {
  const { transfer, action, kind } = outcome;
  const rows: Row[] = [
    ["Status", outcome.status],
    ["Kind", kind],
  ];
  if (transfer) {
    rows.push(["Amount", formatAmount(transfer.amount, transfer.asset)]);
    if (kind !== "credit") rows.push(["Debit account", transfer.debit_account]);
    if (kind !== "debit") rows.push(["Credit account", transfer.credit_account]);
  }
  if (action) rows.push(["Action hash", action.hash]);
  rows.push(
    ["Reference", escapeInvisible((transfer ?? action)?.reference ?? "")],
    ["Firm", outcome.firm_name ?? `number ${outcome.firm}`],
  );
  if (outcome.group_size > 0n) rows.push(describeGroup(outcome));
  return [...rows, ...describeOptions(outcome), ["Index in block", String(outcome.index)]];
}

export function describeMovement({ kind, transfer }: Pick<Payment, "kind" | "transfer">): string {
  if (!transfer) return "a trade";
  const source = kind === "credit" ? "" : ` from account ${transfer.debit_account}`;
  const destination = kind === "debit" ? "" : ` to account ${transfer.credit_account}`;
  return formatAmount(transfer.amount, transfer.asset) + source + destination;
}

export function describeFurtherProof({ height, branch_height: branchHeight }: FurtherProof): Row {
  if (branchHeight === height + 1n) {
    return [
      "Further proof",
      `Get a receipt of height ${height} with a confirm certificate from the source of the certificate of height ${branchHeight}, or a commit proof of height ${branchHeight} from the other source. Two certificates of one height can name more validators.`,
    ];
  }
  return [
    "Further proof",
    `Get a receipt of height ${height} or a commit proof of height ${height + 1n} from the source of the proof of height ${branchHeight}, and verify it with the proof of height ${height}. A conflict proves a fork.`,
  ];
}

export function describeBasis({ kind, epoch, height, time }: Basis): Row {
  const checkpoint = `the checkpoint of ${height === undefined || time === undefined ? `epoch ${epoch}` : `height ${height} at ${formatTime(time)}`}`;
  const descriptions = {
    genesis: "The genesis alone, so on every quorum since then, retired ones too. A recent checkpoint excludes those.",
    checkpoint_validators: `The validators of ${checkpoint}, and their successors.`,
    checkpoint_history: `The history of ${checkpoint}, which no validator key can alter.`,
  };
  return ["Rests on", descriptions[kind]];
}

/** Returns what the settled amounts of `report` leave out. */
export function describeOmissions(report: AuditReport): Row[] {
  const counts: [string, number | undefined][] = [
    ["Not in the total, legs of settled groups or trades that no file has", report.missing_leg_count],
    ["Not in the total, settled positions of cycles", report.cycle_position_count],
    ["Waiting or pending receipts that count only by their end", report.earlier_stages?.length],
  ];
  return counts.flatMap(([label, count]): Row[] => (count === undefined ? [] : [[label, String(count)]]));
}

export function describeDispute(disputedHeight: bigint): string {
  return `The chain forked at or below height ${disputedHeight}. Nothing from that height on is final, or counted as settled.`;
}

export function describeDoublePayment({ reference, firm, firm_name: firmName, payments }: DoublePayment): Row[] {
  return [
    ["Paid twice", `reference ${escapeInvisible(reference)} of ${firmName ?? `firm number ${firm}`}`],
    ...payments.map((payment, index): Row => [
      `Payment ${index + 1}`,
      `${payment.file === undefined ? "" : `${escapeInvisible(payment.file)}: `}${describeMovement(payment)}, at height ${payment.height}, index ${payment.index}`,
    ]),
  ];
}

/** Returns the facts that a verdict proves, apart from its statements and culprits. */
export function listFacts(verdict: Verdict): Row[] {
  const { outcome, account, block, total_power: totalPower } = verdict;
  const rows = outcome ? describeOutcome(outcome) : [];
  if (account) {
    rows.push(
      ["Account", account.id + (account.is_closed ? " (closed)" : "")],
      ["Balance", formatAmount(account.balance, account.asset)],
    );
    if (account.reserved) {
      rows.push(
        ["Reserved", formatAmount(account.reserved, account.asset)],
        ["Available", formatAmount(String(BigInt(account.balance) - BigInt(account.reserved)), account.asset)],
      );
    }
    rows.push(["Firm", account.firm_name ?? `number ${account.firm}`]);
  }
  if (verdict.class) rows.push(["Class", verdict.class]);
  if (verdict.height > 0n) rows.push(["Height", String(verdict.height)]);
  if (verdict.culprits.length > 0) rows.push(["Named power", formatShare(verdict.culprit_power, totalPower)]);
  if (block) {
    rows.push(
      ["Block time", formatTime(block.time)],
      ["Block hash", block.hash],
      ["Commit power", formatShare(block.commit_power, totalPower)],
    );
    if (block.confirm_power) rows.push(["Confirm power", formatShare(block.confirm_power, totalPower)]);
    if (block.successor_height) rows.push(["Confirmed by", `The quorum that committed height ${block.successor_height}`]);
  }
  if (verdict.double_payment) rows.push(...describeDoublePayment(verdict.double_payment));
  if (verdict.further_proof) rows.push(describeFurtherProof(verdict.further_proof));
  if (verdict.basis) rows.push(describeBasis(verdict.basis));
  return rows;
}

export function describeStatement(statement: SignedStatement): Row[] {
  return [
    ["Type", statement.type],
    ["Height", String(statement.height)],
    ["Round", String(statement.round)],
    ["Parent time", formatTime(statement.parent_time)],
    ["Context hash", statement.context_hash],
    ["Value hash", statement.value_hash],
    ["Signer count", String(BigInt(`0x${statement.signers}`).toString(2).replaceAll("0", "").length)],
  ];
}

/** Returns the culprit's name, with what its set claims but the anchor does not support. */
export function describeCulprit({ validator, claimed_validator: claimedValidator, claimed_firm: claimedFirm }: Culprit): string {
  const claims = [claimedValidator, claimedFirm].filter(Boolean).join(" of ");
  return claims ? `${validator} (unproven claim: ${claims})` : validator;
}

/** Groups culprits by firm, in descending order of power. */
export function groupByFirm(culprits: readonly Culprit[]): FirmShare[] {
  return [...new Set(culprits.map(({ firm }) => firm))]
    .map((firm) => {
      const members = culprits.filter((culprit) => culprit.firm === firm);
      return { firm, power: sumPower(members), culprits: members };
    })
    .sort((a, b) => Number(b.power - a.power));
}
