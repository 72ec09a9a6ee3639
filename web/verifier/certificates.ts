/** Signed statements, certificates, and the chain of epoch proofs that derives their validator sets. */
import { getEpoch, isCutoff, MAX_HEIGHT_OR_TIME, type Anchor } from "./anchor.js";
import { createPrecommit, encodeStatementMessage } from "./encoding.js";
import { labelErrors, ProofError, requireTrusted, requireValid } from "./errors.js";
import type { Commit, Context, EpochProof, Header, SignedStatement, Validator } from "./schema.js";
import { verifyAggregate } from "./signatures.js";
import {
  applyChanges,
  checkPossession,
  createValidatorSet,
  isQuorum,
  selectSigners,
  sumPower,
  type ProgressListener,
  type ValidatorSet,
} from "./validators.js";

/** A statement whose aggregate signature holds under `set`, the set of `epoch`. */
export interface VerifiedStatement {
  readonly statement: SignedStatement;
  readonly signers: readonly Validator[];
  readonly set: ValidatorSet;
  readonly epoch: bigint;
  /** The context that `statement.context_hash` is the hash of, if it is known. */
  readonly context?: Context | undefined;
}

function checkHeight(height: bigint): void {
  requireValid(height >= 1n && height <= MAX_HEIGHT_OR_TIME, `height ${height} is not 1 to 2^53-1`);
}

/** Checks the fields, the bitmap and the signature of `statement`. It needs no quorum. */
export function verifyStatement(anchor: Anchor, set: ValidatorSet, epoch: bigint, statement: SignedStatement): VerifiedStatement {
  requireValid(statement.type !== "timeout", "a timeout is never evidence");
  checkHeight(statement.height);
  requireValid(statement.parent_time <= MAX_HEIGHT_OR_TIME, `parent_time ${statement.parent_time} exceeds 2^53-1`);
  requireValid(statement.type !== "confirm" || statement.round === 0n, `confirm has round ${statement.round}, expected 0`);
  const signers = selectSigners(set, statement.signers);
  const isSigned = verifyAggregate(
    signers.map((signer) => signer.public_key),
    encodeStatementMessage(anchor.chainId, statement),
    statement.signature,
  );
  requireValid(isSigned, `the ${statement.type} signature of height ${statement.height} does not verify`);
  return { statement, signers, set, epoch };
}

/** Reports whether `context` fixes another set for the next epoch than its own. */
export function isHandover(context: Context): boolean {
  return /[^0]/.test(context.next_validators_hash) && context.next_validators_hash !== context.validators_hash;
}

/** Reports whether `context` states that its set has been in force since `epoch` or earlier. */
export function claimsSetSince(context: Context, epoch: bigint): boolean {
  return context.version !== undefined && (context.validators_epoch ?? 0n) <= epoch;
}

/** The validator sets that a list of epoch proofs derives from an anchor. */
export class EpochChain {
  /** The commits of the followed proofs, in ascending order of epoch from the anchor's. */
  readonly cutoffs: VerifiedStatement[] = [];
  lastSet: ValidatorSet;
  lastEpoch: bigint;
  /** Each set with the first epoch that it is known for, in ascending order. */
  private readonly sets: [bigint, ValidatorSet][];

  constructor(
    private readonly anchor: Anchor,
    proofs: readonly EpochProof[],
    onProgress?: ProgressListener,
  ) {
    this.lastSet = anchor.set;
    this.lastEpoch = anchor.epoch;
    this.sets = [[anchor.epoch, anchor.set]];
    let previousHeight = 0n;
    for (const [index, proof] of proofs.entries()) {
      const { height } = proof.header.context;
      onProgress?.(index, proofs.length);
      labelErrors(`epoch_proofs[${index}]`, () => {
        requireValid(height > previousHeight, `height ${height} does not exceed ${previousHeight}`);
        if (getEpoch(anchor, height) >= anchor.epoch) this.followProof(proof);
      });
      previousHeight = height;
    }
  }

  private followProof({ header, commit, next_validators: nextValidators, validator_changes: changes }: EpochProof): void {
    const { context } = header;
    if (claimsSetSince(context, this.lastEpoch) && getEpoch(this.anchor, context.height) > this.lastEpoch) {
      this.lastEpoch = getEpoch(this.anchor, context.height); // The commit below proves the claim.
    }
    const { set, epoch } = this.findSet(context.height);
    requireValid(isCutoff(this.anchor, context.height), `height ${context.height} is not the cutoff of epoch ${epoch}`);
    requireValid(
      !changes || (context.version !== undefined && !nextValidators),
      "validator_changes needs a header of version 2 or 4 and no next_validators",
    );
    const nextSet = changes ? applyChanges(set, changes) : nextValidators ? createValidatorSet(nextValidators) : set;
    requireValid(nextSet.hash === context.next_validators_hash, "the next set does not hash to next_validators_hash");
    this.cutoffs.push(this.verifyCommit(header, commit));
    [this.lastEpoch, this.lastSet] = [epoch + 1n, nextSet];
    if (nextSet.hash === set.hash) return;
    requireValid(isHandover(context), "the header changes the set, but names the next set as its own");
    checkPossession(nextSet, set);
    this.sets.push([this.lastEpoch, nextSet]);
  }

  /** Returns the set of `epoch`, if it is known. */
  getSet(epoch: bigint): ValidatorSet | undefined {
    return epoch > this.lastEpoch ? undefined : this.sets.findLast(([firstEpoch]) => firstEpoch <= epoch)?.[1];
  }

  private findSet(height: bigint): { set: ValidatorSet; epoch: bigint } {
    checkHeight(height);
    const epoch = getEpoch(this.anchor, height);
    const set = this.getSet(epoch);
    requireTrusted(
      set !== undefined,
      `height ${height} is in epoch ${epoch}, but only the validators of epochs ${this.anchor.epoch} to ${this.lastEpoch} are known`,
    );
    return { set, epoch };
  }

  /** Checks that a quorum of the set of the epoch of `context` signed `statement`, which is about `context`. */
  verifyCertificate(context: Context, statement: SignedStatement): VerifiedStatement {
    const { set, epoch } = this.findSet(context.height);
    try {
      const verified = verifyStatement(this.anchor, set, epoch, statement);
      requireValid(
        isQuorum(verified.signers, set),
        `the ${statement.type} has power ${sumPower(verified.signers)} of ${set.totalPower}, which is no quorum`,
      );
      return { ...verified, context };
    } catch (error) {
      if (!(error instanceof ProofError) || context.validators_hash === set.hash) throw error;
      throw new ProofError(
        `the header names another validator set than that of epoch ${epoch}, and ${error.message}`,
        "untrusted",
      );
    }
  }

  verifyCommit(header: Header, commit: Commit): VerifiedStatement {
    return this.verifyCertificate(header.context, { ...createPrecommit(header, commit.round), ...commit });
  }
}
