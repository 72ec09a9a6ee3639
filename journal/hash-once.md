# Hashing each row once

**Problem.** A validator hashed every row's bytes four times: for the relay key, the slice hash, the bundle id and the batch id. A root
hashed them twice more when it decoded a bundle for its mempool, and a proposer twice more when it published a slice. With UUID references a
row has 60 bytes, and one pass took about 60 ns, against a roofline of 750 ns for the whole transfer.

| Option | Passes over a row | Result |
|---|---|---|
| Keep the formats, and pass the relay's hashes on | 4; 3 if the key were the digest | Not built. A slice is one long message, so it cannot use the 16 lanes |
| Derive the bundle id from the batch ids, and keep SHA-256 of the slice | 2 | Not built. The remaining single-lane pass costs as much as all others would |
| **Derive the bundle id, the relay key and the slice hash from the batch ids** | 1, on 16 lanes | 389 to 227 ns for hashing and decoding; the lanes then gave 21 ns more |
| Decode at the relay, and share the decoded bundle | 1 | Not built. An 8-byte row decodes to 72 bytes, so unverified bundles would fill nine times the pool's limit |

The figures are from `BenchmarkBlock`; [transfer-cost.md](transfer-cost.md) has the method.

`types.EncodedBundle` holds bytes with their batch ids, bundle id and digest. The relay computes it from the lengths alone, the pool keeps it, and
the decoder takes its hashes. A root passes its decoded bundle on, so its slices need no second decoding; the pool drops that at the commit.

## What a structural hash must not allow

Parts are addressed by their hash, and a peer can answer a pull with any bytes. So the hash must be defined for all byte strings, and be injective on them.

- **The preimage as the part.** If other parts had plain SHA-256, a peer could serve the list of digests itself. It has the slice's hash and does not
  decode, so a valid block would be judged invalid. Every preimage of a slice starts with a zero byte, and bytes that start so never get the plain hash.
- **An evidence list that parses as a slice.** The first design recognized a slice by its first bundle's prefix. An evidence entry with contexts also
  starts with 0x80, and an offender chooses the following bytes. Such a list would have had two hashes, and every honest proposer must include it. So a slice
  got its own first byte, which no list of at least one element has.
- **Malformed bundles** get a tagged hash of their bytes, so that a slice with one can still be rebuilt and refused.

`TestEveryDamagedSliceHasItsOwnHash` truncates a slice and alters it at every offset.

## Salts and leaves keep their format

The plan was a salt of one AES block in place of one SHA-256, 4 ns against 127. On 16 lanes the hash takes 29 ns, and an AES key schedule for each
batch an estimated 300 ns. So the gain would be about 20 ns at 50 rows and a loss at one, for a second rule in every SDK. A leaf of exactly 64 bytes would need the reference's hash
first, which costs the compression that it saves. Neither was built.
