import { hashBytes, hashMerkleRoot } from "./encoding.js";
import { requireValid } from "./errors.js";

/** Returns the root of the tree in which `path` places `leaf` at `leafIndex`, among `leafCount` leaves. */
export function computeMerkleRoot(leaf: string, leafIndex: bigint, leafCount: bigint, path: readonly string[]): string {
  requireValid(leafIndex < leafCount, `index ${leafIndex} is not below the leaf count ${leafCount}`);
  let node = leaf;
  let usedCount = 0;
  for (let index = leafIndex, width = leafCount; width > 1n; index /= 2n, width = (width + 1n) / 2n) {
    const isRightChild = index % 2n === 1n;
    if (!isRightChild && index + 1n === width) continue;
    const sibling = path[usedCount++];
    requireValid(sibling !== undefined, `Merkle path of ${path.length} hashes is too short`);
    node = isRightChild ? hashBytes(sibling, node) : hashBytes(node, sibling);
  }
  requireValid(usedCount === path.length, `Merkle path has ${path.length} hashes, expected ${usedCount}`);
  return hashMerkleRoot(leafCount, node);
}
