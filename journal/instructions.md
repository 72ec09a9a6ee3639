# One state machine for instructions

**Problem.** A row that preceded its funding failed for good: 13 to 16% of the value of a synthetic day on which every firm had its net debit. A cycle needs
120 legs where a group had 16. Two firms that posted one trade and approved each other's paid twice. Pending groups lived in the directory, at most 512 a firm,
and each change copied and hashed that list. An unreleased branch had tried deadlines, a queue and matching as separate mechanisms.
[offsetting.md](offsetting.md) covers the choice of the offset set, and [architecture.md](../docs/architecture.md#instructions) has the rules.

All timings are from two cores of a Xeon that others also used, at a load average of 12 to 57. Equal runs differ by up to 20%.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a waiting instruction settle? | Only in a closing step, which knows the block's time | In the batch that funds it. Slices execute before that time is known, so each credit would add a validity rule that no proposer can meet by omitting something |
| A post that is funded at once | Is `pending` too, and settles in the same block's closing step | A second form of outcome. The index, the SDK and both verifiers already handled "pending, then an end" |
| Where is a trade id remembered? | As an ordinary reference, `trade/<counterparty>/<id>`, with an outcome of its own | A set in the state grows for ever. A new kind of key needs new code in the window, the digests, the tables, the attesters and the export. As a reference it needed one more query |
| The second side's receipt | An outcome without a transfer, after the legs | A copy of the legs, which every reader that sums `settled` outcomes would count twice |
| Mirrored posts without a trade id | The second is refused | Joining them: a payee could shorten the payer's deadline. Matching by the firms' own references: those are unrelated |
| Order in a queue | The oldest that fits | First in, first out settles 2% of the value in the reference model at 0.5% prefunding, against 33% with no queue |
| Groups that are pending at the upgrade | End by their old rules, which replay needs anyway | A conversion: more code, for no difference that a user sees |
| Reserved amounts | A flag in the account's padding, and a side index | A field: 8 more bytes in every account and overlay slot, for the few that reserve |

## The state

Several executions of one height are open at once, and snapshots are written while blocks commit. So the set is persistent: an execution copies the nodes that it
changes, and a lost round or a snapshot costs nothing. Only a 16-ary Merkle trie by sequence number is hashed. One block's instructions are adjacent in it, so hashing
is 2 ms for 4,500 new and 4,500 ended rows. All indexes are derived B+ trees with pointer-free leaves. The unreleased branch's binary radix tree has two 64-byte
nodes with pointers for each entry; with six entries a row that computes to 770 bytes for the indexes alone. The whole row now takes 670 to 710, measured.

The queue's nodes hold the lowest need below them. Finding the oldest row that fits is then logarithmic, so a credit of one cent rescans nothing, and release
needs no cursor: its result is a function of the state. The list of accounts to look at is only a cache, which a snapshot rebuilds as "all".
A block that is finished again with another time is executed again from its slices; that is rare, and avoids an undo log.

## Budgets

| Version | One firm releases 100,000 rows | All 40 do |
|---|---|---|
| 131,072 legs a phase in equal shares | Finish 86 to 110 ms | 1.9 s, worst 2.3 s |
| 32,768 in equal shares, and leftovers up to 8,192 a firm | 85 ms | 1.3 s, worst 1.6 s |
| The same with the lazy indexes below | 56 ms | 0.8 s, worst 1.1 s, and 0.4 s more while slices arrive |

Equal shares alone would give the largest of 40 firms 819 legs, where it releases about 1,000 a second. A shared pool alone lets four firms starve the rest.
The last column is a miss: while all firms drain full queues at once, blocks take longer than the interval on these cores, for 46 blocks.

## Speed

Plain rows, `BenchmarkBlock` with 30,000 transfers, five alternating runs, in ns a row from bytes to commit: 1,243, 1,222, 1,166, 1,322 and 1,122 before; 1,175, 1,207, 1,232,
1,260 and 1,151 after. The means are 1,215 and 1,205. The plain path gained two flag tests.

With 30% of 15,000 rows waiting five blocks, where a plain block finishes in 18 to 21 ms:

| Change | Finish |
|---|---|
| First version | 98 to 111 ms |
| Offsetting loads no balance of a mere payee, reuses its memory, and both phases take their cache misses together | 63 ms |
| Two of an ended row's indexes are updated while the next block streams | 44 to 53 ms. By profile, release fell from 19 to 13 ms |

I expected hashing to dominate. It is cache misses: 22,400 candidates are read in each block for 10 ms, and a released row takes 3 µs for an estimated 12 cold lines. At 80 ns a miss
without overlap those would be 1 µs, so release is within three times of that bound. Nothing in the closing step runs in parallel yet.

`go test ./internal/core/chain -run '^$' -bench Queues -benchtime 10x` times a block of 15,000 rows among a million accounts of 40 firms, here on two cores of a Xeon with other load:

| Beside the plain rows | Rows that end | Slices, ms | Finish: median; worst, ms |
|---|---|---|---|
| Nothing | 0 | 9 | 18; 21 |
| 30% of the rows wait for five blocks | 4,480 | 24 | 44; 49 |
| One firm has 100,000 unfunded rows | 0 | 8 | 17; 21 |
| They expire together | 8,192 | 15 | 30; 42 |
| They are funded together | 9,990 | 20 | 56; 64 |
| All 40 firms have 100,000 unfunded rows | 0 | 9 | 43; 47 |
| They expire together | 62,252 | 179 | 152; 164 |
| They are funded together | 86,839 | 398 | 798; 1,102 |

A firm's full queue takes about 90 MB.

The p99 of the other rows on a devnet, open loop at 15,000 rows a second for 40 s, with verified receipts, alternating:

| Cluster on the two cores, with the client | No row waits, ms | 30% wait, ms | Change |
|---|---|---|---|
| One validator | 1,031; 1,049; 1,038 | 1,050; 1,061; 1,054 | 1 to 2% |
| Four validators | 1,091; 1,079; 1,074 | 1,169; 1,182; 1,147 | 7 to 10% |
| Four, before the last change and with 4,096 candidates a firm | 1,078; 1,079; 1,078 | 1,181; 1,227; 1,259 | 10 to 17% |

The goal was 5%. It holds for a validator with two cores, and not for one with half a core. A faulty proposer's full block costs 1.8 s with waiting rows,
1.0 s with posts of 16 legs and 0.7 s with cycles, against 1.3 s with short plain rows (`BenchmarkFullBlock`, one core).

## What was wrong at first

- **The linear horizon can halt the chain.** It grew by the height's delay. With a clock that is 1,000 hours fast in every quorum, one waiting row made that validator refuse
  every block, and no proposer could omit the row. Now the horizon doubles for each 2 s of delay, and an overdue deadline counts only if the block settles that row.
  `TestWaitingRowThatAFastClockRefusesStopsNoPayment` failed without either. The later [clock poll](../docs/protocol.md#clocks) also ends that case. The doubling stays as
  a bound that depends on no clock being right; no cluster test covers it now, only the ledger's.
- **Staggered deadlines would have deferred a batch for ever**, because one of them falls into every block. A row within two intervals of its deadline is now expired at once.
- **Small actions with large effects.** Approving or cancelling a cycle handles 4,096 legs for 80 units of work. Both are limited for each firm and block.
- **One firm's backlog of expiries held another's reservation.** An instruction now also expires from the budget of each firm that has reserved in it.
- **Replay charged a batch's daily sums before it opened the batch's waiting rows**, which changes whether they are authorized. It now keeps their order.
