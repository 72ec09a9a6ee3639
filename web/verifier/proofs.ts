/** Commit proofs, receipts and account proofs. */
import { getEpoch, type Anchor } from "./anchor.js";
import { EpochChain, type VerifiedStatement } from "./certificates.js";
import { createConfirm, createPrecommit, hashAccount, hashBlock, hashContext, hashOutcome, hashState } from "./encoding.js";
import { requireValid } from "./errors.js";
import { checkHistory, getBasis } from "./history.js";
import { computeMerkleRoot } from "./merkle.js";
import type { ProvenReceipt } from "./payments.js";
import { findConfirmation, hasAction, isIdentifier, MAX_REFERENCE_BYTES, type Outcome, type ProofFile } from "./schema.js";
import { sumPower, type ProgressListener } from "./validators.js";
import { createVerdict, type ProvenOutcome, type Verdict } from "./verdict.js";

const MAX_AMOUNT = (1n << 63n) - 1n;
const MAX_GROUP_SIZE = 4096n;

export interface VerifiedProof {
  readonly verdict: Verdict;
  readonly isInHistory: boolean;
  readonly cutoffs: readonly VerifiedStatement[];
  /** The parent's commit if the file has it, the commit certificate, then the confirm certificate or the successor's commit if the file has one. */
  readonly blockCertificates: readonly VerifiedStatement[];
  readonly receipt: ProvenReceipt | undefined;
}

function checkOutcome({ kind, action, transfer, group_size: groupSize, group_index: groupIndex }: Outcome): void {
  requireValid(groupSize <= MAX_GROUP_SIZE && groupIndex < MAX_GROUP_SIZE, `the group has more than ${MAX_GROUP_SIZE} legs`);
  const [content, otherContent] = hasAction(kind) ? [action, transfer] : [transfer, action];
  requireValid(
    content !== undefined && otherContent === undefined,
    `an outcome of kind ${kind} needs only the member ${hasAction(kind) ? "action" : "transfer"}`,
  );
  requireValid(!transfer || (transfer.amount >= 1n && transfer.amount <= MAX_AMOUNT), "amount is not 1 to 2^63-1");
  requireValid(
    isIdentifier(content.reference, MAX_REFERENCE_BYTES),
    `reference is not 1 to ${MAX_REFERENCE_BYTES} bytes without control characters`,
  );
}

function verifyOutcome(anchor: Anchor, receipt: ProofFile<"receipt">["receipt"]): ProvenOutcome {
  const { outcome, index } = receipt;
  checkOutcome(outcome);
  const root = computeMerkleRoot(hashOutcome(outcome), index, receipt.outcome_count, receipt.proof);
  requireValid(
    root === receipt.next_context.results_root,
    "the outcome is not under the results_root that the validators confirmed",
  );
  const transfer = outcome.transfer && {
    ...outcome.transfer,
    debit_account: String(outcome.transfer.debit_account),
    credit_account: String(outcome.transfer.credit_account),
    amount: String(outcome.transfer.amount),
  };
  // An action's leaf names no amount, and in protocol 1 a group that is only posted is a settled action.
  const status = outcome.kind === "action" && outcome.status === "settled" ? "applied" : outcome.status;
  const getFirmName = (firm: bigint | undefined) => (firm === undefined ? undefined : anchor.firms[Number(firm)]?.name);
  return {
    ...outcome,
    status,
    transfer,
    index,
    firm_name: getFirmName(outcome.firm),
    credit_firm_name: getFirmName(transfer?.options?.credit_firm),
  };
}

function verifyAccount(anchor: Anchor, file: ProofFile<"account">): NonNullable<Verdict["account"]> {
  const { account, salt, index, account_count: accountCount, path, remainder_hash: remainderHash } = file.account_proof;
  requireValid(account.balance <= MAX_AMOUNT, "balance exceeds 2^63-1");
  requireValid((account.reserved ?? 0n) <= account.balance, "reserved exceeds balance");
  const root = hashState(computeMerkleRoot(hashAccount(account, salt), index, accountCount, path), remainderHash);
  requireValid(root === file.next_context.state_root, "the account is not under the state_root that the validators confirmed");
  return {
    ...account,
    id: String(account.id),
    balance: String(account.balance),
    reserved: account.reserved?.toString(),
    firm_name: anchor.firms[Number(account.firm)]?.name,
  };
}

function verifyParent(anchor: Anchor, chain: EpochChain, { header, parent }: ProofFile<"commit">): VerifiedStatement | undefined {
  if (!parent) return undefined;
  const { height, version = 1n, parent_hash: parentHash } = header.context;
  requireValid(
    version >= 4n && height > 1n && getEpoch(anchor, height - 1n) === getEpoch(anchor, height),
    "the proof has the member parent, but precedes protocol 4 or starts an epoch",
  );
  requireValid(
    parent.header.context.height + 1n === height && hashBlock(createPrecommit(parent.header, parent.commit.round)) === parentHash,
    "the member parent is not the parent of the header",
  );
  return chain.verifyCommit(parent.header, parent.commit);
}

/** Verifies a file of the anchor's chain, or throws a ProofError. */
export function verifyProof(
  anchor: Anchor,
  file: ProofFile<"commit" | "receipt" | "account">,
  onProgress?: ProgressListener,
): VerifiedProof {
  const { context, payload } = file.header;
  const confirmation = findConfirmation(file);
  const { start, isInHistory } = checkHistory(anchor, file.header, confirmation?.next_context);
  const chain = new EpochChain(start, file.epoch_proofs, onProgress);
  const blockHash = hashBlock(createPrecommit(file.header, file.commit.round));
  if (confirmation) {
    const next = confirmation.next_context;
    const isNext = next.height === context.height + 1n && next.parent_hash === blockHash && next.parent_time === payload.time;
    requireValid(isNext, "next_context does not have the header as its parent");
  }
  const commit = chain.verifyCommit(file.header, file.commit);
  const parent = file.kind === "commit" ? verifyParent(anchor, chain, file) : undefined;
  const confirm =
    confirmation?.confirm &&
    chain.verifyCertificate(context, { ...createConfirm(context, confirmation.next_context), ...confirmation.confirm });
  const successor =
    confirmation?.successor &&
    chain.verifyCommit(
      { context: confirmation.next_context, payload: confirmation.successor.payload },
      confirmation.successor.commit,
    );

  const verdict = createVerdict("valid", {
    height: context.height,
    total_power: commit.set.totalPower,
    basis: getBasis(anchor, isInHistory),
    block: {
      hash: blockHash,
      time: payload.time,
      commit_power: sumPower(commit.signers),
      confirm_power: confirm && sumPower(confirm.signers),
      successor_height: successor?.statement.height,
    },
  });
  if (file.kind === "receipt") verdict.outcome = verifyOutcome(anchor, file.receipt);
  if (file.kind === "account") verdict.account = verifyAccount(anchor, file);
  const receipt = confirmation &&
    verdict.outcome && {
      height: context.height,
      confirmedHash: hashContext(confirmation.next_context),
      outcome: verdict.outcome,
    };
  const blockCertificates = [parent, commit, confirm, successor].filter((certificate) => certificate !== undefined);
  return { verdict, isInHistory, cutoffs: chain.cutoffs, blockCertificates, receipt };
}
