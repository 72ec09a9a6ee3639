/** What the block of a checkpoint says about a proof, by "Checkpoint" in docs/formats.md. */
import { getEpoch, type Anchor } from "./anchor.js";
import { createPrecommit, hashBlock, hashContext } from "./encoding.js";
import { requireTrusted } from "./errors.js";
import type { MerkleNode } from "./merkle.js";
import type { Ancestor, Context, Header } from "./schema.js";
import type { Basis } from "./verdict.js";

export function createAncestor(header: Header): Ancestor {
  const { height, context_hash, value_hash } = createPrecommit(header, 0n);
  return { height, context_hash, payload_hash: value_hash };
}

export function createAncestorLeaf({ height, context_hash, payload_hash }: Ancestor): MerkleNode {
  return [height - 1n, hashBlock({ context_hash, value_hash: payload_hash })];
}

export function getBasis({ chainName, epoch, block }: Anchor, isInHistory: boolean): Basis {
  const kind = isInHistory ? "checkpoint_history" : chainName === undefined ? "checkpoint_validators" : "genesis";
  return { kind, epoch, height: block?.height, block_hash: block?.hash, time: block?.time };
}

/** Returns the anchor for the epoch proofs of a file with `header` and `nextContext`, or throws a ProofError. */
export function checkHistory(anchor: Anchor, header: Header, nextContext?: Context): { start: Anchor; isInHistory: boolean } {
  const { block } = anchor;
  if (!block) return { start: anchor, isInHistory: false };
  const { height, context_hash: contextHash, payload_hash: payloadHash } = createAncestor(header);
  const ancestor = block.ancestors.get(nextContext ? height + 1n : height);
  const isBelowEpoch = height >= 1n && getEpoch(anchor, height) < anchor.epoch;
  if (ancestor) {
    requireTrusted(
      nextContext
        ? ancestor.context_hash === hashContext(nextContext)
        : ancestor.context_hash === contextHash && ancestor.payload_hash === payloadHash,
      `the checkpoint's history has another block or other results at height ${height}; the proof is altered, forged or of another branch`,
    );
  } else {
    requireTrusted(
      !isBelowEpoch,
      `height ${height} precedes the checkpoint's epoch ${anchor.epoch}; add its history proof with "zuvaro checkpoint extend"`,
    );
  }
  return { start: isBelowEpoch ? { ...anchor, epoch: 0n, set: block.genesisSet } : anchor, isInHistory: ancestor !== undefined };
}
