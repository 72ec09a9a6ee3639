# A feed of 250,000 entries a second

## Problem

A firm's feed from the start ran at 24,000 entries a second, so a day's backlog of the largest firm took hours. A default page with proofs also had 5.6 MB, above the 4 MiB
that gRPC libraries accept. Both had one cause: a Merkle path of about 450 bytes for each outcome, built and checked alone.

The machine is a shared 32-core Xeon at a load average of 35 to 65. The firm has 0.46 entries a transfer, and the blocks come from SeaweedFS on loopback. Node and command share the cores.

## Changes

| Step | Cores | Entries a second | CPU of the command, µs an entry |
|---|---|---|---|
| 0.4.0, a validator, 1.2 million transfers | 2 | 32,000 | 12 |
| The new command against that node, which ignores `is_compact` | 2 for the node | 28,000 | 34 |
| One joint proof for each block; owners, salts and leaves in batches; a follower that reads 8 blocks ahead; printing beside reading | 2 | 115,000 | 6.5 |
| One formatted time for each block, no `Sprintf`, a byte loop before the formula patterns | 2 | 120,000 to 135,000 | 4.3 |
| Read slots of a follower without idle time, and a cheaper read of the archive; 12 million transfers | 2; 8 | 154,000; 225,000 to 288,000 | 4.3 |
| `GOGC` of 400 in the command, by itself | 8 | 245,000 and 297,000, against 225,000 twice | 3.1 |
| The SDK requests the next page before it verifies one | 2; 8 | 184,000; 330,000 to 406,000 | 2.8 |

The parts of the third and fifth lines were not timed apart. The output was byte for byte that of 0.4.0 on the same data directory.

The node now takes 4.8 µs an entry, which is 2.2 µs for each transfer that it scans. Decompressing, decoding and hashing a block is about half of that, and the floor while proofs need the whole tree.

## Limits

- The feed still scans every block. A firm with 0.02 entries a transfer gets 19,000 entries a second on two cores, which is 58 times the chain's rate, as the largest firm's is 27 times. An index by firm would not help: such a firm is in every block.
- A validator reads nothing ahead, because that CPU would be outside the caller's share.
- A block with one entry costs the client two signature checks, whatever the proof.
- A prefetched page never counts as current, because the node said so before the call began. Prefetching starts only at the largest page size, which a slow link never reaches.

## Wrong guesses

- That hashing would dominate the command. After the joint proof, 45% of it was CSV: a regular expression ran on every cell with a hyphen, which each time and UUID has.
- That old nodes need no support. Clients are upgraded first, and a client that only looked for `feed_blocks` would have passed a page of plain entries as empty. It converts them instead.
- That more cores would suffice. A page was built, sent and verified in turn, which left the rate at the target's edge on 8 cores.
