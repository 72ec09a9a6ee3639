/** The trust anchor: a genesis file or a checkpoint. */
import { hashGenesis } from "./encoding.js";
import { requireValid } from "./errors.js";
import { parseJson, type Json } from "./json.js";
import { decodeCheckpoint, decodeGenesis, type Firm } from "./schema.js";
import { batchChecks } from "./signatures.js";
import { checkPossession, createValidatorSet, type ProgressListener, type ValidatorSet } from "./validators.js";

export const MAX_HEIGHT_OR_TIME = (1n << 53n) - 1n;
const MIN_EPOCH_LENGTH = 4n;

export interface Anchor {
  readonly chainId: string;
  /** Absent in a checkpoint. */
  readonly chainName?: string;
  readonly epochLength: bigint;
  readonly epoch: bigint;
  readonly set: ValidatorSet;
  /** Empty in a checkpoint. */
  readonly firms: readonly Firm[];
}

function convertCheckpoint(value: Json): Anchor {
  const { chain_id, epoch_length, epoch, validators } = decodeCheckpoint(value, "checkpoint");
  return { chainId: chain_id, epochLength: epoch_length, epoch, set: createValidatorSet(validators), firms: [] };
}

function convertGenesis(value: Json): Anchor {
  const genesis = decodeGenesis(value, "genesis");
  return {
    chainId: hashGenesis(genesis),
    chainName: genesis.name,
    epochLength: genesis.parameters.epoch_length,
    epoch: 0n,
    set: createValidatorSet(genesis.validators),
    firms: genesis.firms,
  };
}

/** Reads a genesis or checkpoint file, or throws a ProofError. */
export function parseAnchor(file: Uint8Array, onProgress?: ProgressListener): Anchor {
  const value = parseJson(file);
  const anchor = value instanceof Map && value.has("format") ? convertCheckpoint(value) : convertGenesis(value);
  batchChecks(() => {
    checkPossession(anchor.set, undefined, onProgress);
  });
  requireValid(anchor.epochLength >= MIN_EPOCH_LENGTH, `epoch_length ${anchor.epochLength} is below ${MIN_EPOCH_LENGTH}`);
  requireValid(anchor.epoch * anchor.epochLength < MAX_HEIGHT_OR_TIME, `epoch ${anchor.epoch} starts beyond height 2^53-1`);
  return anchor;
}

export function isCutoff(anchor: Anchor, height: bigint): boolean {
  return (height + 2n) % anchor.epochLength === 0n;
}

/** Returns the epoch of `height`, which is at least 1. */
export function getEpoch(anchor: Anchor, height: bigint): bigint {
  return (height - 1n) / anchor.epochLength;
}
