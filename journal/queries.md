# Statements, past balances and the feed

**Problem.** A statement needs one account's entries among up to 1.3 billion transfers a day, and its
balance at any height. None of this may slow the validators. [statement-lists.md](statement-lists.md) replaced the index below, and
[feed-throughput.md](feed-throughput.md) the proofs of the feed.

All figures are from a shared 32-core AMD EPYC with a load average of 15 to 65. The cluster figures use
`zuvaro bench run` with 8 validators of 8 firms, a million accounts and 15,000 transfers/s for 20 s.

## Statements come from an index that validators leave off

Scanning stored blocks reads 1.8 million transfers/s (`BenchmarkQueries`), which is 12 minutes for a day.
The index holds one key for each account and height, with the entries in full, so a statement reads no
block and is as fast for archived heights. 92,000 entries took 0.8 s through the command.

Heights are indexed in any order and without the state, so the index cannot store balances. It stores
changes, and a past balance is the current one minus the later changes. A second key sums 16,384 heights,
which bounds a year to about 35,000 keys. That bound is computed; only short chains were timed (0.07 s).

| `index.statements` on every validator, each indexing 3 of 8 firms | Cores a validator | p99, ms |
|---|---|---|
| Off | 0.154, 0.154, 0.136 | 1048, 1052, 1044 |
| On | 0.178, 0.156, 0.171 | 1061, 1046, 1044 |

That is about 14% more CPU, and the same key lets a caller make the node hold a second state. It is off on
validators and always on for followers. A follower's whole index was 128 bytes a transfer after 1.8
million transfers, which is far more than the archive keeps.

## A past proof replays from a snapshot

Keeping old Merkle nodes would add writes to every block of every node for a rare query. Undoing blocks
from the current state cannot restore the hash of the rest of the state. Neither was built. Replaying 100
heights from genesis, with a million accounts, took 3.4 s.

## The feed scans blocks

It needs no index, so any node serves it, and the cursor moves only over outcomes that were read. An index
would make a quiet firm's catch-up faster, but a live feed reads each block once either way, and receipts
need the block. The command read 1.3 million entries in 31 s, verifying each receipt.

## A follower does not slow the validators

| One follower that indexes all firms | Validators' p99, ms | Cores a validator | Follower's CPU for one run |
|---|---|---|---|
| Stopped with SIGSTOP | 1059, 1054, 1052 | 0.130, 0.124, 0.143 | |
| Running | 1055, 1050, 1080 | 0.118, 0.129, 0.125 | 3.4, 4.1, 4.8 s |

A follower sees all transfers, so the `read` role must not admit one. A list of keys in each validator's
config would connect a back office only to its own firm's nodes, and its linearizable reads need a quorum.
Hence the `follow` role on the chain, limited to firms that already see everything through a validator.
