import { hashBytes, hashMerkleRoot } from "./encoding.js";
import { requireValid } from "./errors.js";

export type MerkleNode = readonly [index: bigint, hash: string];

/** Returns the root of the tree of `leafCount` leaves in which the joint `proof` places `leaves`. */
export function computeJointRoot(leaves: readonly MerkleNode[], leafCount: bigint, proof: readonly string[]): string {
  for (const [offset, [index]] of leaves.entries()) {
    requireValid(index > (leaves[offset - 1]?.[0] ?? -1n), `index ${index} is negative or out of order`);
    requireValid(index < leafCount, `index ${index} is not below the leaf count ${leafCount}`);
  }
  let usedCount = 0;
  const takeSibling = () => {
    const sibling = proof[usedCount++];
    requireValid(sibling !== undefined, `Merkle path of ${proof.length} hashes is too short`);
    return sibling;
  };
  let level = new Map(leaves);
  for (let width = leafCount; width > 1n; width = (width + 1n) / 2n) {
    const parents = new Map<bigint, string>();
    for (const index of new Set([...level.keys()].map((childIndex) => childIndex / 2n))) {
      const left = level.get(2n * index) ?? takeSibling();
      parents.set(index, 2n * index + 1n === width ? left : hashBytes(left, level.get(2n * index + 1n) ?? takeSibling()));
    }
    level = parents;
  }
  requireValid(usedCount === proof.length, `Merkle path has ${proof.length} hashes, expected ${usedCount}`);
  return hashMerkleRoot(leafCount, level.get(0n) ?? "");
}

/** Returns the root of the tree in which `path` places `leaf` at `leafIndex`, among `leafCount` leaves. */
export function computeMerkleRoot(leaf: string, leafIndex: bigint, leafCount: bigint, path: readonly string[]): string {
  return computeJointRoot([[leafIndex, leaf]], leafCount, path);
}
