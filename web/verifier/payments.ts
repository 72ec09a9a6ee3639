/** Double payments: one reference of a firm that moved money more than once. */
import type { DoublePayment, FurtherProof, ProvenOutcome } from "./verdict.js";

/** The outcome of a verified receipt. */
export interface ProvenReceipt {
  readonly file?: string;
  readonly height: bigint;
  /** The hash of `next_context`, which identifies the block's results among the branches of a fork. */
  readonly confirmedHash: string;
  readonly outcome: ProvenOutcome;
}

/** Groups `elements`, in the order of each key's first element. */
export function groupByKey<T>(elements: Iterable<T>, getKey: (element: T) => string | bigint): [T, ...T[]][] {
  const groups = new Map<string | bigint, [T, ...T[]]>();
  for (const element of elements) {
    const key = getKey(element);
    const group = groups.get(key);
    if (group) group.push(element);
    else groups.set(key, [element]);
  }
  return [...groups.values()];
}

/** Returns `undefined` if no height lies between the lowest and the highest of `heights`: the certificates then decide. */
export function findFurtherProof(heights: readonly bigint[]): FurtherProof | undefined {
  const ascending = [...heights].sort((a, b) => Number(a - b));
  const [height = 0n, branchHeight = 0n] = [ascending[0], ascending.at(-1)];
  return branchHeight - height < 2n ? undefined : { height, branch_height: branchHeight };
}

/** The legs of one instruction have one key, and so have the other credits and debits of one block. */
function getExecutionKey({ confirmedHash, outcome }: ProvenReceipt): string {
  return `${confirmedHash} ${outcome.kind === "transfer" || outcome.group_size > 0n ? outcome.index - outcome.group_index : "action"}`;
}

export function findDoublePayments(receipts: readonly ProvenReceipt[]): DoublePayment[] {
  const uses = receipts.flatMap((receipt) => {
    const { status, transfer, action, index, kind } = receipt.outcome;
    if (status !== "settled") return [];
    return {
      receipt,
      reference: (transfer ?? action)?.reference ?? "",
      payment: { file: receipt.file, height: receipt.height, index, kind, transfer },
    };
  });
  return groupByKey(uses, ({ receipt, reference }) => `${receipt.outcome.firm} ${reference}`)
    .filter((group) => new Set(group.map(({ receipt }) => getExecutionKey(receipt))).size > 1)
    .map((group) => ({
      firm: group[0].receipt.outcome.firm,
      firm_name: group[0].receipt.outcome.firm_name,
      reference: group[0].reference,
      payments: group.map(({ payment }) => payment).sort((a, b) => Number(a.height - b.height || a.index - b.index)),
    }));
}
