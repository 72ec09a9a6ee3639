# How a client learns of an instruction's end

## The problem

A waiting row's submission ends with a receipt that says `waiting`. Its end comes in any later block, up to its deadline, and a firm can have 100,000 open.
The client must get each end with a receipt. An end has a proof, but "still open" has none, so a lying or lagging node can hide one.

The code for posted groups already had a lookup: `GetTransfer` by reference, one call for each group, in sequence. It passes a read barrier and reads a block.
For waiting rows, 1,000 such calls took 32 s without an own node, so a rerun of 100,000 rows would have taken most of an hour.

## Options

| Option | Cost with 100,000 open rows | Verdict |
|---|---|---|
| Keep the submission's stream open | No further request, but the node holds each batch for hours. A restart of either side, or a rerun, needs a lookup anyway | Not built |
| Poll each reference | 32 ms for each row, as above | Kept only for another firm's reference |
| Poll in bulk (`FindEnds`) | 25 requests and 0.26 to 0.37 s of client CPU in every block, with or without an end | The first half of the design |
| Read the firm's ordinary feed | The node scans every row of every block, 0.9 µs each. It needs the `read` role, and has no expiry and no trade reference | No |
| A feed of ends alone | One request for each block; the node reads no plain row. After an hour's absence it would read 3,600 blocks | The second half |
| One bulk lookup, then the feed of ends | 0.26 to 0.37 s once, then 0.012 to 0.015 s of client CPU in 5 s: the same as for 10 rows | Chosen |

The feed of ends is a selection of the existing feed, so it has that feed's cursor, joint proofs, page sizes and quorum rule.

## Why no end falls between the two

A reference is registered first, and looked up afterwards. The lookup is linearizable, so it covers every height that the feed had delivered before the registration, and the
feed delivers the later ones. A feed that is not running starts after the lookup's height. If it fails, as at a pruned cursor, every reference is looked up again.

The first sketch let two nodes agree if their answers were equal up to the lower height, to spare retries while ends stream in. A liar could then name an old height, and hide the ends
between that and the feed's cursor. The answers must be equal as a whole, and the lowest height is used. A node drops the ends that commit during its lookup, so two honest nodes at one height agree.
Without an own node, the ends of 100,000 rows still arrived in 8.2 s, as with one.

## Stale answers that the old code would have given

| Where | What | Now |
|---|---|---|
| `GetTransfer` in the SDK | A row outside a group counted as the only answer for its reference, so one node's old `waiting` receipt was accepted | An open outcome needs a quorum |
| The node | The state forgets an ended row at once. With a lagging index, "not open and no end" read as `waiting` | It waits for the index, or fails |
| A rerun of a post | Its outcome has only the payload's hash, so a fresh deadline made a settled trade a conflict | The node sends the payload with the receipt. The SDK checks its hash, and compares only legs and trade id |
| A statement's running balance | Gross entries of an offset set wrap an unsigned balance | 128 bits |

A used trade id under a new reference is a refusal with the trade's status, and no repeat: after an affirmation, other terms than the file's have settled.

A shortfall looked harmless without its amount. But anybody can post a debit of another firm's account, and 63 such posts would find its balance. So another firm's shortfall is listed only once it has authorized the debit.

## Measurements

`go test ./client/integration -run '^$' -bench InstructionCalls -benchtime 1x`. Four validators and the client shared 3 cores of a Xeon at a load of 27 to 85 on 32 cores; 1 s blocks; three runs.
With 10 rows, 100 trades or 4 positions, a read takes under 50 ms, and a submission one block.

| Call | Size | Time | Client CPU |
|---|---|---|---|
| `Submit` of waiting rows | 100,000 | 2.1 to 2.2 s | 0.6 to 0.8 s |
| The same again, while they wait / after their ends | 100,000 | 0.9 to 1.1 s / 3.6 to 8.8 s | 1.0 to 1.2 s / 1.7 to 2.3 s |
| `WaitForEnds`, while none ends | 100,000 | | 0.3 to 0.4 s once, then 3 ms a block |
| The same, from their funding to the last end | 100,000 | 8.1 to 8.5 s | 0.6 to 0.8 s |
| `ListInstructions` | 100,000 | 2.6 to 2.7 s | 0.8 to 1.1 s |
| `ExecuteActions` with sides of trades / the same again | 10,000 | 2.0 to 3.7 s / 1.0 to 1.1 s | 0.5 to 0.9 s / 0.4 to 0.5 s |
| A cycle, until its end / `GetLegs` of half of it | 4,096 | 1.0 s / 0.02 s | 0.03 s / 0.01 s |

The worst gap was not where expected. Ends cost 6 to 8 µs of client CPU each, and arrive at the pace of the ledger's release budget. But posting 10,000 trades took 5.1 and 12.7 s, with 4.3 to 4.7 s of client CPU,
because the SDK gave each action a request of its own. Counting an action by its size made that 2.0 to 3.7 s, with 0.5 to 0.9 s. A trade still has its own signature and bundle, and counts as about 80 rows of a firm's window.

The slowest call left is a rerun of rows that have ended, at 36 to 88 µs a row: it fetches two receipts for each, and the index reads each end's block to confirm it.

Plain rows, 400,000 at a time, alternating with the commit before instructions:

| CPU for a row | Before | After |
|---|---|---|
| Submission, in the client | 3.4, 3.8, 4.3 µs | 3.8, 3.3, 4.4 µs |
| Rerun, in the client | 5.7, 7.0, 7.7 µs | 6.4, 6.6, 8.3 µs |
| Feed, in the client | 2.3, 2.0, 2.6 µs | 2.8, 2.7, 2.7 µs |
| Time of a statement page of 20,000 entries | 99, 83, 97 ms | 110, 108, 127 ms |

Entries have more fields, so reading them costs about a fifth more.
