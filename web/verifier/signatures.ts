/** BLS12-381 and Ed25519 checks on hexadecimal byte strings. */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { hashBytes } from "./encoding.js";
import { ProofError, requireValid } from "./errors.js";

export const MESSAGE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const MAX_CACHE_ENTRIES = 16_384;
const MAX_BATCH_SIZE = 32;

const { G1, G2, fields, pairingBatch, shortSignatures } = bls12_381;

/** Returns a bounded memoizer. Successive validator sets, and two proofs of one chain, repeat most of their checks. */
export function createCache<T>(maxEntries = MAX_CACHE_ENTRIES): (key: string, compute: () => T) => T {
  const entries = new Map<string, T>();
  return (key, compute) => {
    const value = entries.get(key) ?? compute();
    if (entries.size >= maxEntries) entries.clear();
    entries.set(key, value);
    return value;
  };
}

const getCachedKey = createCache<typeof G2.Point.BASE>();
const validChecks = new Set<string>();

interface PairingCheck {
  id: string;
  signature: typeof G1.Point.BASE;
  message: typeof G1.Point.BASE;
  key: typeof G2.Point.BASE;
}

/** The checks that batchChecks has assumed to be valid so far. */
let deferredChecks: PairingCheck[] | undefined;

/** Reports whether all `checks` hold. Random weights keep invalid signatures from cancelling each other. */
function verifyPairings(checks: readonly PairingCheck[]): boolean {
  if (checks.length === 0) return true;
  let signatureSum = G1.Point.ZERO;
  const pairs = checks.map(({ signature, message, key }, index) => {
    const weight = index === 0 ? 1n : BigInt(`0x1${bytesToHex(randomBytes(8))}`);
    signatureSum = signatureSum.add(signature.multiplyUnsafe(weight));
    return { g1: message.multiplyUnsafe(weight), g2: key };
  });
  if (signatureSum.is0()) return false;
  if (!fields.Fp12.eql(pairingBatch([...pairs, { g1: signatureSum.negate(), g2: G2.Point.BASE }]), fields.Fp12.ONE)) return false;
  if (validChecks.size >= MAX_CACHE_ENTRIES) validChecks.clear();
  for (const { id } of checks) validChecks.add(id);
  return true;
}

/**
 * Returns the result of `check`, whose signatures it verifies in batches that share one final exponentiation. If
 * anything fails, it runs `check` again without batches, so that the first fault decides the error.
 */
export function batchChecks<T>(check: () => T): T {
  deferredChecks = [];
  try {
    const result = check();
    if (verifyPairings(deferredChecks)) return result;
  } catch (error) {
    if (!(error instanceof ProofError)) throw error;
  } finally {
    deferredChecks = undefined;
  }
  return check();
}

function decodePoints(publicKeys: readonly string[], signature: string): Pick<PairingCheck, "signature" | "key"> | undefined {
  if (!/^[01]/.test(signature)) return undefined; // One of the three flag bits is set.
  try {
    // fromHex throws for a point that is not canonical, on the curve and in the subgroup.
    const signaturePoint = G1.Point.fromHex(signature);
    const keySum = publicKeys.reduce((sum, key) => sum.add(getCachedKey(key, () => G2.Point.fromHex(key))), G2.Point.ZERO);
    return keySum.is0() || signaturePoint.is0() ? undefined : { signature: signaturePoint, key: keySum };
  } catch {
    return undefined;
  }
}

function verifyBls(tag: string, publicKeys: readonly string[], message: string, signature: string): boolean {
  const id = `${tag} ${hashBytes(...publicKeys)} ${message} ${signature}`;
  if (validChecks.has(id)) return true;
  const points = decodePoints(publicKeys, signature);
  if (!points) return false;
  const check = { id, ...points, message: shortSignatures.hash(hexToBytes(message), tag) };
  if (!deferredChecks) return verifyPairings([check]);
  if (deferredChecks.push(check) >= MAX_BATCH_SIZE)
    requireValid(verifyPairings(deferredChecks.splice(0)), "a signature of the batch does not verify");
  return true;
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
