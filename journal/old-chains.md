# Proofs on an old chain

## Problem

In 0.2.0 a proof held every epoch's cutoff header, and a whole validator set for each change: 3 MB after 5.6 years. Each SDK
goroutine verified all of them, so from about 40 epochs a new client under load got no receipt. The chain of cutoffs was also
what made a forged set attributable, so it could not simply be dropped.

## Options

| Option | Result |
|---|---|
| Checkpoints only | A receipt no longer verifies with the genesis alone |
| Skip any epoch without a change | A retired set signs a later receipt, shares no key with the real signers, and nobody is named |
| The set's first epoch in every *statement* | Evidence keeps its shape, but every stored vote and certificate changes, and handovers of version 1 stay uncovered |
| **The set's first epoch in the context, and evidence with both contexts** | Chosen |

Three restrictions keep the new rule small:

- Only a **cutoff** skips epochs, so a file always has one, 1.3 kB. Then only precommits of cutoffs are evidence. The signer keeps one
  number, and confirms of old heights need no new check.
- **No context covers a cutoff of version 1.** The state knows when the set really took effect, but a 0.2.0 signer record does not
  say which handovers its key signed. A faulty quorum could then get an honest validator named by a snapshot. The cost is one
  proof for each epoch before the upgrade.
- A handover must be **evident from its context**. Otherwise a forger names the new set as `validators_hash` too, which no verifier
  compared, and the real chain's skip would contradict nothing.

Nodes still store and exchange every epoch's proof, so that a fork is found at its first epoch.

## Numbers

One run each unless listed, on a 32-core machine at a load of about 23. At 200 validators, 3,650 epochs and 120 changes:

| What | Result |
|---|---|
| Receipt | 266 kB without indentation; 5.7 kB without changes |
| Go, from the files' text | 0.61 s. The sets share their decompressed keys, and the genesis keys are checked on all cores |
| Go, resuming from stored proofs | 0.11 s |
| TypeScript command | 20.4 s with one pairing check at a time; 12.4 s with batches of 32 under random weights |
| TypeScript page, in Chromium | 5.7, 6.3 and 7.2 s, at a load of about 60 |
| A directory of 200 such receipts, in Go on 8 cores | 3.1 s: each file derives its sets again |

`go test ./verify -v -run ReceiptSize -bench AgedReceipt -aged.out DIR` measures this, and writes the files for the page.

### On real processes

The chain, built at c9a66a3, has 200 validators of 40 firms, 10,000 accounts and epochs of 4 heights. Four validators run, with
99.95% of the power; the other 196 are in the set but stopped. It was aged to 3,659 epochs with `block_interval_ms=10`, on a RAM disk.
Meanwhile 120 stopped validators each ran `validator new-key` and `validator rotate`, one every 118 heights. The measurements use 1 s
blocks and an ordinary disk. The nodes share 4 cores of a 32-core machine at a load of 30 to 125; a client has `GOMAXPROCS=4` and
lists the four endpoints.

This understates a real network: a certificate has at most 4 signers, not 134 or more, and a commit among four nodes on loopback is fast.

The time runs from the start of the process, at a random phase of the block. The CLI is `transfer submit --receipts` with one row, until it
exits. The SDK is a program that calls `Submit` 100 times a second for 4 s, until its first verified result; every row settled. `bench run` cannot
measure this, because it reads balances and a commit proof before its clock starts. A first run has no state directory.

| To the first receipt | Three runs, idle chain | Twelve runs beside another client at 100 a second | Target |
|---|---|---|---|
| CLI, first run | 0.76, 1.23, 1.26 s | 0.57 to 1.87 s | 3 s |
| CLI, later | 1.20, 1.17, 0.50 s | 0.28 to 1.20 s | 1.5 s |
| SDK, first run | 0.75, 1.43, 1.42 s | 0.53 to 1.30 s | 3 s |
| SDK, later | 0.54, 0.87, 0.88 s | 0.19 to 1.09 s | 1.5 s |

A first CLI run takes 0.7 s of CPU and a later one 0.3 s; the stored proofs have 102 kB. A receipt has 265 kB and 121 epoch proofs.
`zuvaro verify` takes 0.44 to 0.51 s on it in six runs.

| Node path, one run each | Time | Grows with |
|---|---|---|
| A wiped validator, until it votes | 18 s, against a target of 30 s | Epochs: it verifies and syncs each one's proof, in 5 to 7 ms |
| A new follower, until it is ready at the tip | 25 s | The same |
| Its backfill of 14,700 nearly empty heights | 93 s more | Heights: one block at a time, 160 a second |
| `archive restore` of 14,000 heights | 29 s | Epochs and retained heights |
| The restored follower, until it is ready at the tip | 19 s more | Heights after the archived snapshot. This archive had none, so it replayed from height 1 |
| `archive verify` of 14,000 heights | 15 s | Heights |

Two costs still follow the chain's age. At the measured rates, an empty node passes 30 s at 4,500 to 6,000 epochs. And this chain has
few heights for its epochs: backfill of a year of 1 s blocks would take over two days on loopback, and longer with real round trips. The node
votes and serves meanwhile. Neither extrapolation was run.

Snapshots have 9 MB here, because no evidence has expired and the state still holds all 121 sets.

On a devnet of 4 validators at 3,654 epochs without a change, with 1 s blocks:

| Path | Time |
|---|---|
| A new process settles 1,000 rows | 0.72 to 1.00 s in six runs, with or without stored proofs |
| Balance, status, statement, evidence list and submit, checkpoint, status page | Under 0.1 s each |
| The feed from height 1 | 0.9 s |
| Node restart | 0.5 s |
