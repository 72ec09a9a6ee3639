/** Validator sets, signer bitmaps and quorums. */
import { hexToBytes } from "@noble/hashes/utils.js";
import { hashValidators } from "./encoding.js";
import { requireValid } from "./errors.js";
import type { Validator } from "./schema.js";
import { verifyPossession } from "./signatures.js";

/** A set that has passed createValidatorSet. */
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

/** Checks the proofs of possession of a decoded set, which takes one pairing check each. */
export function createValidatorSet(validators: readonly Validator[]): ValidatorSet {
  for (const validator of validators) {
    requireValid(
      verifyPossession(validator.public_key, validator.proof_of_possession),
      `proof of possession of ${validator.name} does not verify`,
    );
  }
  return { validators, hash: hashValidators(validators), totalPower: sumPower(validators) };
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
