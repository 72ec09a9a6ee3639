/** The trust anchor: a genesis file or a checkpoint. */
import type { Ancestor, Firm } from "./schema.js";
import type { ValidatorSet } from "./validators.js";

export const MAX_HEIGHT_OR_TIME = (1n << 53n) - 1n;

export interface Anchor {
  readonly chainId: string;
  /** Absent in a checkpoint. */
  readonly chainName?: string;
  readonly epochLength: bigint;
  readonly epoch: bigint;
  readonly set: ValidatorSet;
  /** Without keys in a checkpoint with a block, and empty in any other. */
  readonly firms: readonly Firm[];
  /** Only in a checkpoint that pins a block. */
  readonly block?: PinnedBlock;
}

export interface PinnedBlock {
  readonly height: bigint;
  readonly hash: string;
  readonly time: bigint;
  /** By height, with the block itself. */
  readonly ancestors: ReadonlyMap<bigint, Ancestor>;
  readonly genesisSet: ValidatorSet;
}

export function isCutoff(anchor: Anchor, height: bigint): boolean {
  return (height + 2n) % anchor.epochLength === 0n;
}

/** Returns the epoch of `height`, which is at least 1. */
export function getEpoch(anchor: Anchor, height: bigint): bigint {
  return (height - 1n) / anchor.epochLength;
}
