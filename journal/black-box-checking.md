# Checking a fault run from outside

**Problem.** The simulator runs neither the API, the SDK, sockets nor real disks, and the benchmark's model check
has no reads, resends or disk inspection. All figures are single runs on a shared 32-core machine.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Linearizability | A general search over histories, or the positions that receipts prove | Positions. The check is a sort and one replay: 5 s for 731,000 submissions and a million accounts |
| Every receipt offline | Two pairings each (about 3 ms, 45 cores at 15,000/s), or a Merkle check of each and pairings once for each distinct pair of certificates | The second |
| Parsing each receipt | The strict parser, 333 us, or `encoding/json`, 43 us | The strict one only for kept files. The recorder's CPU for 50 s at 15,000/s fell from 686 to 221 s |
| A new client for each read | 140 ms at 200 validators, for the proofs of possession | One for 12 reads. Balance reads bypass the SDK's height check, which would hide a stale node |
| Reading a stopped disk | `store.Open` cuts a torn tail and rewrites | The same code over a file system that discards writes |

## Does it find faults?

Three mutants of the product, each under one small scenario:

| Mutant | Violations |
|---|---|
| Reads skip the barrier | 13 `current_reads` |
| A used reference executes again | 11 `exactly_once`, 43 `model_agreement` |
| A quorum is more than half | 425 `quorum_required`, 61 `valid_receipts`, 24 `durability` |

The product passed 18 seeds of `chaos` (4 and 7 validators) and 14 of `disk-rollback` (5), with 100 ms blocks.

## What the review of the promises found

`scenario partition-return` failed once, when the returning validator took a snapshot instead of blocks: 6 of 12
conflicts stayed unproved. Three further runs took no snapshot and passed, so the regression test is simulated.

1. Votes for skipped heights never met those heights' certificates. They are now compared after backfill.
2. The detector evicted those heights once it held more than 128, and a reload took their votes as compared.
3. For replayed heights, the returning node's forward waited about 50 heights at a peer whose budget for that node was
   spent, apparently on the confirms of some 200 old blocks. Forwards now go first and have a reserve.

The first guess for the third symptom was eviction; fixing that alone changed nothing.
