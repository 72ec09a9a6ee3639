/** The result of a check. Members have the names of `zuvaro verify --json`. */
import type { Account, Outcome, SignedStatement } from "./schema.js";

export type ConflictClass = "lunatic" | "equivocation" | "forward_lunatic" | "amnesia" | "broken_parent_link";

export interface Culprit {
  validator: string;
  /** Empty unless the anchor ties the key to the firm. */
  firm: string;
  power: bigint;
  public_key: string;
  claimed_validator?: string;
  claimed_firm?: string;
}

/** `T` with the members `Names` as decimal strings. */
type WithDecimalStrings<T, Names extends keyof T> = Omit<T, Names> & Record<Names, string>;

export interface ProvenOutcome extends Omit<Outcome, "transfer"> {
  transfer: WithDecimalStrings<NonNullable<Outcome["transfer"]>, "debit_account" | "credit_account" | "amount"> | undefined;
  index: bigint;
  firm_name: string | undefined;
  credit_firm_name: string | undefined;
}

export interface Payment extends Pick<ProvenOutcome, "index" | "kind"> {
  /** Only in the report for many files. */
  file: string | undefined;
  height: bigint;
  /** Absent for the reference outcome of a trade. */
  transfer: ProvenOutcome["transfer"];
}

export interface DoublePayment extends Pick<ProvenOutcome, "firm" | "firm_name"> {
  reference: string;
  payments: Payment[];
}

/** The proof to get from the source of the proof of `branch_height`; see "Further proof" in docs/verdicts.md. */
export interface FurtherProof {
  height: bigint;
  branch_height: bigint;
}

/** What a verdict rests on. The last three members are those of a checkpoint's block. */
export interface Basis {
  kind: "genesis" | "checkpoint_validators" | "checkpoint_history";
  epoch: bigint;
  height: bigint | undefined;
  block_hash: string | undefined;
  time: bigint | undefined;
}

export interface Verdict {
  verdict:
    | "valid"
    | "culprits_named"
    | "fork_unattributed"
    | "double_payment"
    | "invalid"
    | "no_conflict"
    | "undetermined"
    | "untrusted";
  class: ConflictClass | "double_payment" | "";
  height: bigint;
  culprits: Culprit[];
  culprit_power: bigint;
  total_power: bigint;
  /** Absent for `invalid` and `untrusted`. */
  basis?: Basis;
  reason?: string;
  statements?: [SignedStatement, SignedStatement];
  is_fork?: true | undefined;
  block?: {
    hash: string;
    time: bigint;
    commit_power: bigint;
    confirm_power: bigint | undefined;
    successor_height: bigint | undefined;
  };
  outcome?: ProvenOutcome;
  account?: WithDecimalStrings<Omit<Account, "reserved">, "id" | "balance"> & {
    reserved: string | undefined;
    firm_name: string | undefined;
  };
  double_payment?: DoublePayment;
  further_proof?: FurtherProof | undefined;
}

export function createVerdict(verdict: Verdict["verdict"], members: Partial<Verdict>): Verdict {
  return { verdict, class: "", height: 0n, culprits: [], culprit_power: 0n, total_power: 0n, ...members };
}

/** Reports whether the files prove something. */
export function isProven({ verdict }: Verdict): boolean {
  return ["valid", "culprits_named", "fork_unattributed", "double_payment"].includes(verdict);
}

// These statuses do not use the reference, so the transfer can have another outcome as well.
export const NON_FINAL_STATUSES: ProvenOutcome["status"][] = [
  "duplicate_reference",
  "repeated_batch",
  "unauthorized",
  "group_refused",
  "queue_full",
];

export function isInterim({ status }: ProvenOutcome): boolean {
  return status === "waiting" || status === "pending";
}

/** Returns the exit status of the command, by docs/verdicts.md. */
export function getExitStatus(verdict: Verdict): number {
  const { outcome } = verdict;
  if (!isProven(verdict)) return 1;
  if (verdict.verdict === "double_payment") return 5;
  if (!outcome || outcome.status === "settled" || outcome.status === "applied") return 0;
  if (isInterim(outcome)) return 3;
  return outcome.kind === "action" && ["approved", "withdrawn"].includes(outcome.status) ? 0 : 4;
}
