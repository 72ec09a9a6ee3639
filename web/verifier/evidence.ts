/** The verdict for two signed statements, by the rules of docs/verdicts.md. */
import { getEpoch, isCutoff, type Anchor } from "./anchor.js";
import { claimsSetSince, EpochChain, isHandover, verifyStatement, type VerifiedStatement } from "./certificates.js";
import { encodeRegistration, hashBlock, hashContext } from "./encoding.js";
import { labelErrors, requireTrusted, requireValid } from "./errors.js";
import type { Context, EvidenceSide, ProofFile, Statement, Validator } from "./schema.js";
import { verifyEd25519 } from "./signatures.js";
import { isQuorum, sumPower, type ProgressListener } from "./validators.js";
import { createVerdict, type ConflictClass, type Culprit, type Verdict } from "./verdict.js";

const ADMIN_ROLE = 1n;

const REASONS: Record<ConflictClass, string> = {
  lunatic: "the statements give different contexts for one height; a validator has only one committed history",
  equivocation: "the statements have the same type, height and round but different values; a validator signs once in a step",
  forward_lunatic: "the lower height has a parent time that is not lower; time rises along a validator's chain",
  amnesia: "two blocks were committed at one height in different rounds; a validator may sign both, so nobody is named",
  broken_parent_link:
    "a committed header does not have the committed block below it as its parent; a validator may sign both, so nobody is named",
};
const CONFIRM_REASON =
  "the value hash of a confirm is the context of the next height, and the statements give different contexts for that height; a validator has only one committed history";
const DENIED_HANDOVER_REASON =
  "the lower statement changes the validator set, and the higher one states that it has not changed since";

interface Conflict {
  class: ConflictClass;
  height: bigint;
}

/** Classifies two statements, where `a` does not have the greater height. */
function classifyStatements(a: Statement, b: Statement): Conflict | undefined {
  const { height } = a;
  if (height !== b.height) {
    if (b.height === height + 1n && a.type === "confirm" && a.value_hash !== b.context_hash)
      return { class: "lunatic", height: b.height };
    return a.parent_time >= b.parent_time ? { class: "forward_lunatic", height } : undefined;
  }
  if (a.context_hash !== b.context_hash || a.parent_time !== b.parent_time) return { class: "lunatic", height };
  if (a.type !== b.type || a.value_hash === b.value_hash) return undefined;
  if (a.type === "confirm") return { class: "lunatic", height: height + 1n };
  if (a.round === b.round) return { class: "equivocation", height };
  return a.type === "precommit" ? { class: "amnesia", height } : undefined;
}

function findBrokenLink(
  { statement: parent }: VerifiedStatement,
  { statement: child, context }: VerifiedStatement,
): Conflict | undefined {
  const isBroken =
    parent.type === "precommit" && child.height === parent.height + 1n && context && context.parent_hash !== hashBlock(parent);
  return isBroken ? { class: "broken_parent_link", height: parent.height } : undefined;
}

/** Returns the context of a statement that precommits a cutoff, if it is known. */
export function getCutoffContext(anchor: Anchor, { statement, context }: VerifiedStatement): Context | undefined {
  return statement.type === "precommit" && isCutoff(anchor, statement.height) ? context : undefined;
}

/** Reports whether `a` precommits a handover, and `b` a later cutoff which states that the set has not changed since. */
export function isHandoverDenied(anchor: Anchor, a: VerifiedStatement, b: VerifiedStatement): boolean {
  const [handover, denial] = [getCutoffContext(anchor, a), getCutoffContext(anchor, b)];
  if (!handover || !denial || a.statement.height >= b.statement.height) return false;
  return isHandover(handover) && claimsSetSince(denial, getEpoch(anchor, a.statement.height));
}

function isFinal(anchor: Anchor, { statement, signers, set, epoch }: VerifiedStatement): boolean {
  return (
    ["precommit", "confirm"].includes(statement.type) && isQuorum(signers, set) && epoch === getEpoch(anchor, statement.height)
  );
}

function isRegisteredByFirm(anchor: Anchor, validator: Validator): boolean {
  const keys = anchor.firms.find(({ name }) => name === validator.firm)?.keys ?? [];
  return (
    keys.some((key) => key.public_key === validator.registration_key && (key.roles & ADMIN_ROLE) !== 0n) &&
    verifyEd25519(validator.registration_key, encodeRegistration(validator), validator.registration_signature)
  );
}

/** Attaches only the names that the anchor supports, because a faulty quorum can certify a set with any names. */
function nameCulprit(anchor: Anchor, validator: Validator): Culprit {
  const { name, firm, power, public_key } = validator;
  const member = anchor.set.validators.find((candidate) => candidate.public_key === public_key);
  if (member) return { validator: member.name, firm: member.firm, power, public_key };
  const unnamed = { validator: `key:${public_key.slice(0, 16)}`, firm, power, public_key, claimed_validator: name };
  if (!isRegisteredByFirm(anchor, validator)) return { ...unnamed, firm: "", claimed_firm: firm };
  const isNameOfOtherFirm = anchor.set.validators.some((candidate) => candidate.name === name && candidate.firm !== firm);
  return isNameOfOtherFirm ? unnamed : { validator: name, firm, power, public_key };
}

/** Returns the statement of the lower height first, and keeps the order at equal heights. */
export function orderByHeight(first: VerifiedStatement, second: VerifiedStatement): [VerifiedStatement, VerifiedStatement] {
  return second.statement.height < first.statement.height ? [second, first] : [first, second];
}

/** Returns the verdict for two statements, or `undefined` if they prove nothing. */
export function judgeStatements(anchor: Anchor, first: VerifiedStatement, second: VerifiedStatement): Verdict | undefined {
  const [a, b] = orderByHeight(first, second);
  const isFork = isFinal(anchor, first) && isFinal(anchor, second);
  const statementConflict = classifyStatements(a.statement, b.statement);
  const isDenial = !statementConflict && isHandoverDenied(anchor, a, b);
  const conflict: Conflict | undefined = isDenial
    ? { class: "lunatic", height: a.statement.height }
    : (statementConflict ?? findBrokenLink(first, second));
  if (!conflict) return undefined;

  const isAttributable = conflict.class !== "amnesia" && conflict.class !== "broken_parent_link";
  const otherKeys = new Set(b.signers.map((signer) => signer.public_key));
  const culprits = a.signers
    .filter((signer) => isAttributable && otherKeys.has(signer.public_key))
    .map((signer) => nameCulprit(anchor, signer));
  if (culprits.length === 0 && !isFork) return undefined;
  return createVerdict(culprits.length > 0 ? "culprits_named" : "fork_unattributed", {
    ...conflict,
    culprits,
    culprit_power: sumPower(culprits),
    total_power: a.set.totalPower,
    reason:
      (isDenial ? DENIED_HANDOVER_REASON : conflict.height > a.statement.height ? CONFIRM_REASON : REASONS[conflict.class]) +
      (isAttributable && culprits.length === 0 ? "; but no key signed both, so nobody is named" : ""),
    statements: [first.statement, second.statement],
    is_fork: isFork || undefined,
  });
}

function verifySide(anchor: Anchor, side: EvidenceSide, onProgress?: ProgressListener): VerifiedStatement {
  const chain = new EpochChain(anchor, side.epoch_proofs, onProgress);
  const { validators_hash: validatorsHash, ...statement } = side.statement;
  // A proof that skips epochs can pass the statement's epoch.
  const ownEpoch = getEpoch(anchor, statement.height);
  const ownSet =
    side.epoch_proofs.at(-1)?.header.context.version !== undefined && statement.height >= 1n ? chain.getSet(ownEpoch) : undefined;
  if (ownSet?.hash === validatorsHash) return verifyStatement(anchor, ownSet, ownEpoch, statement);
  requireTrusted(
    validatorsHash === chain.lastSet.hash,
    `validators_hash is not that of the set of epoch ${chain.lastEpoch}, which the epoch proofs lead to`,
  );
  return verifyStatement(anchor, chain.lastSet, chain.lastEpoch, statement);
}

function attachContext(verified: VerifiedStatement, context: Context | undefined, name: string): VerifiedStatement {
  requireValid(
    !context || hashContext(context) === verified.statement.context_hash,
    `${name}_context does not hash to the ${name} context_hash`,
  );
  return { ...verified, context };
}

/**
 * Returns the verdict for an evidence file of the anchor's chain, or throws a ProofError. If the verdict has a class,
 * `evidenceCertificates` are the statements that are commit or confirm certificates.
 */
export function verifyEvidence(
  anchor: Anchor,
  file: ProofFile<"evidence">,
  onProgress?: ProgressListener,
): { verdict: Verdict; evidenceCertificates?: VerifiedStatement[] } {
  const first = labelErrors("first", () => verifySide(anchor, file.first, onProgress));
  const second = labelErrors("second", () => verifySide(anchor, file.second, onProgress));
  const statements = [
    attachContext(first, file.first_context, "first"),
    attachContext(second, file.second_context, "second"),
  ] as const;
  const verdict = judgeStatements(anchor, ...statements);
  if (verdict) return { verdict, evidenceCertificates: statements.filter((statement) => isFinal(anchor, statement)) };
  return {
    verdict: createVerdict("no_conflict", {
      total_power: orderByHeight(first, second)[0].set.totalPower,
      reason: "both statements are authentic, but validators that follow the protocol can have signed them",
      statements: [first.statement, second.statement],
    }),
  };
}
