/** Validator sets, signer bitmaps and quorums. */
import { hexToBytes } from "@noble/hashes/utils.js";
import { hashValidators } from "./encoding.js";
import { requireValid } from "./errors.js";
import { formatJson } from "./json.js";
import { checkValidators, type Validator, type ValidatorChanges } from "./schema.js";
import { createCache, verifyPossession } from "./signatures.js";

/** Receives the progress of a long check: `doneCount` of `totalCount` validator keys or epoch proofs. */
export type ProgressListener = (doneCount: number, totalCount: number) => void;

/** A set whose structure is valid. */
export interface ValidatorSet {
  readonly validators: readonly Validator[];
  readonly hash: string;
  readonly totalPower: bigint;
}

export function sumPower(members: readonly { power: bigint }[]): bigint {
  return members.reduce((sum, member) => sum + member.power, 0n);
}

export function isQuorum(signers: readonly Validator[], set: ValidatorSet): boolean {
  return 3n * sumPower(signers) > 2n * set.totalPower;
}

export function createValidatorSet(validators: readonly Validator[]): ValidatorSet {
  return { validators, hash: hashValidators(validators), totalPower: sumPower(validators) };
}

/** Checks the proofs of possession of `set` that are not in `verifiedSet`, which takes one pairing check each. */
export function checkPossession(set: ValidatorSet, verifiedSet?: ValidatorSet, onProgress?: ProgressListener): void {
  const verifiedProofs = new Map(verifiedSet?.validators.map((member) => [member.public_key, member.proof_of_possession]));
  for (const [index, { name, public_key: key, proof_of_possession: proof }] of set.validators.entries()) {
    onProgress?.(index, set.validators.length);
    requireValid(
      verifiedProofs.get(key) === proof || verifyPossession(key, proof),
      `proof of possession of ${name} does not verify`,
    );
  }
}

// Each file of a chain derives the same sets.
const getCachedSet = createCache<ValidatorSet>(1024);

export function applyChanges(set: ValidatorSet, changes: ValidatorChanges): ValidatorSet {
  return getCachedSet(set.hash + formatJson(changes), () => {
    const isAscendingBelow = (indexes: readonly bigint[], limit: number) =>
      indexes.every((index, position) => index < limit && index > (indexes[position - 1] ?? -1n));
    const removed = new Set(changes.removed);
    const validators = set.validators.filter((_, index) => !removed.has(BigInt(index)));
    const insertedIndexes = changes.inserted.map(({ index }) => index);
    requireValid(
      isAscendingBelow(changes.removed, set.validators.length) &&
        isAscendingBelow(insertedIndexes, validators.length + insertedIndexes.length),
      "validator_changes has indexes that do not ascend or are beyond the set",
    );
    for (const { index, validator } of changes.inserted) validators.splice(Number(index), 0, validator);
    return createValidatorSet(checkValidators(validators, "the next set"));
  });
}

/** Returns the validators that a well-formed `bitmap` selects, in the order of `set`. */
export function selectSigners(set: ValidatorSet, bitmap: string): Validator[] {
  const bytes = hexToBytes(bitmap);
  const count = set.validators.length;
  const expectedLength = Math.ceil(count / 8);
  requireValid(bytes.length === expectedLength, `signers has ${bytes.length} bytes, expected ${expectedLength}`);
  const bits = bytes.reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
  requireValid(bits !== 0n, "signers is empty");
  requireValid(bits >> BigInt(count) === 0n, `signers has a bit beyond the ${count} validators`);
  return set.validators.filter((_, index) => ((bits >> BigInt(index)) & 1n) === 1n);
}
