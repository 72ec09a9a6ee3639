/** The verdict for two proofs: the best evidence among their certificates, and any double payment. */
import type { Anchor } from "./anchor.js";
import type { VerifiedStatement } from "./certificates.js";
import { isHandoverDenied, judgeStatements, orderByHeight } from "./evidence.js";
import { findDoublePayments, findFurtherProof } from "./payments.js";
import type { VerifiedProof } from "./proofs.js";
import { createVerdict, type Verdict } from "./verdict.js";

type Pair = [VerifiedStatement, VerifiedStatement];

export interface Candidate {
  verdict: Verdict;
  /** 0 without culprits, 1 if their set may be forged, and otherwise 2. */
  rank: number;
}

function combineStatements(firsts: readonly VerifiedStatement[], seconds: readonly VerifiedStatement[]): Pair[] {
  return firsts.flatMap((first) => seconds.map((second): Pair => [first, second]));
}

/** Pairs each cutoff with the first one of the other list that is not lower, in ascending order. */
function pairCutoffs(firsts: readonly VerifiedStatement[], seconds: readonly VerifiedStatement[]): Pair[] {
  const pairs: Pair[] = [];
  for (let [firstIndex, secondIndex] = [0, 0]; ;) {
    const [a, b] = [firsts[firstIndex], seconds[secondIndex]];
    if (!a || !b) return pairs;
    pairs.push([a, b]);
    if (a.epoch <= b.epoch) firstIndex++;
    if (b.epoch <= a.epoch) secondIndex++;
  }
}

export function isBetter(candidate: Candidate, best: Candidate): boolean {
  if (candidate.rank !== best.rank) return candidate.rank > best.rank;
  const shareDifference =
    candidate.verdict.culprit_power * best.verdict.total_power - best.verdict.culprit_power * candidate.verdict.total_power;
  return shareDifference === 0n ? candidate.verdict.height < best.verdict.height : shareDifference > 0n;
}

function compareCertificates(anchor: Anchor, first: VerifiedProof, second: VerifiedProof): Verdict | undefined {
  const cutoffPairs = pairCutoffs(first.cutoffs, second.cutoffs);
  const divergentEpoch = cutoffPairs
    .map((pair) => orderByHeight(...pair))
    .find(([a, b]) =>
      a.epoch === b.epoch ? a.statement.context_hash !== b.statement.context_hash : isHandoverDenied(anchor, a, b),
    )?.[0].epoch;
  const pairs = [
    ...cutoffPairs,
    ...combineStatements(first.blockCertificates, [...second.cutoffs, ...second.blockCertificates]),
    ...second.blockCertificates.flatMap((certificate) => combineStatements(first.cutoffs, [certificate])),
  ];
  let best: Candidate | undefined;
  for (const [a, b] of pairs) {
    const [lower, higher] = orderByHeight(a, b);
    const verdict = judgeStatements(anchor, lower, higher);
    if (!verdict) continue;
    const mayBeForged = divergentEpoch !== undefined && lower.epoch > divergentEpoch;
    const candidate = { verdict, rank: verdict.culprits.length === 0 ? 0 : mayBeForged ? 1 : 2 };
    if (!best || isBetter(candidate, best)) best = candidate;
  }
  return best?.verdict;
}

export function compareProofs(anchor: Anchor, first: VerifiedProof, second: VerifiedProof): Verdict {
  const [doublePayment] = findDoublePayments([first, second].flatMap(({ receipt }) => receipt ?? []));
  const evidence = compareCertificates(anchor, first, second);
  const [a, b] = [first.verdict.height, second.verdict.height];
  if (evidence) {
    const [height, higher] = a < b ? [a, b] : [b, a];
    // The statement of a successor is above the height of its file.
    const branchHeight = a === b && evidence.statements?.some((statement) => statement.height > a) ? a + 1n : higher;
    if (height < branchHeight && 3n * evidence.culprit_power <= evidence.total_power)
      evidence.further_proof = { height, branch_height: branchHeight };
    return doublePayment ? { ...evidence, double_payment: doublePayment } : evidence;
  }
  const furtherProof = findFurtherProof([a, b]);
  if (furtherProof && !doublePayment) {
    return createVerdict("undetermined", {
      reason: "both proofs are valid, but too far apart to show whether they are of one branch",
      further_proof: furtherProof,
    });
  }
  if (!doublePayment) {
    return createVerdict("no_conflict", {
      reason: "both proofs are valid, and no two of their certificates contradict each other",
    });
  }
  return createVerdict("double_payment", {
    class: "double_payment",
    height: doublePayment.payments[0]?.height ?? 0n,
    reason: "the reference settled twice, on two branches or on one chain; no validator is shown to contradict itself",
    double_payment: doublePayment,
    further_proof: furtherProof,
  });
}
