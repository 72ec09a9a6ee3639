/** BLS12-381 and Ed25519 checks on hexadecimal byte strings. */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { hashBytes } from "./encoding.js";

export const MESSAGE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const MAX_CACHE_ENTRIES = 16_384;

const { G1, G2, shortSignatures } = bls12_381;

/** Returns a bounded memoizer. Successive validator sets, and two proofs of one chain, repeat most of their checks. */
function createCache<T>(): (key: string, compute: () => T) => T {
  const entries = new Map<string, T>();
  return (key, compute) => {
    const value = entries.get(key) ?? compute();
    if (entries.size >= MAX_CACHE_ENTRIES) entries.clear();
    entries.set(key, value);
    return value;
  };
}

const getCachedKey = createCache<typeof G2.Point.BASE>();
const getCachedResult = createCache<boolean>();

function verifyBls(tag: string, publicKeys: readonly string[], message: string, signature: string): boolean {
  return getCachedResult(`${tag} ${hashBytes(...publicKeys)} ${message} ${signature}`, () => {
    if (!/^[01]/.test(signature)) return false; // One of the three flag bits is set.
    try {
      // fromHex throws for a point that is not canonical, on the curve and in the subgroup.
      const signaturePoint = G1.Point.fromHex(signature);
      const keySum = publicKeys.reduce((sum, key) => sum.add(getCachedKey(key, () => G2.Point.fromHex(key))), G2.Point.ZERO);
      if (keySum.is0() || signaturePoint.is0()) return false;
      return shortSignatures.verify(signaturePoint, shortSignatures.hash(hexToBytes(message), tag), keySum);
    } catch {
      return false;
    }
  });
}

/** Also refuses a `publicKey` that is infinity or outside the subgroup. */
export function verifyPossession(publicKey: string, proof: string): boolean {
  return verifyBls(POSSESSION_TAG, [publicKey], publicKey, proof);
}

/** Each of `publicKeys` must have passed verifyPossession. */
export function verifyAggregate(publicKeys: readonly string[], message: string, signature: string): boolean {
  return verifyBls(MESSAGE_TAG, publicKeys, message, signature);
}

export function verifyEd25519(publicKey: string, message: string, signature: string): boolean {
  const isValid = ed25519.verify(hexToBytes(signature), hexToBytes(message), hexToBytes(publicKey), { zip215: true });
  return isValid && !ed25519.Point.fromHex(publicKey, true).isSmallOrder();
}
