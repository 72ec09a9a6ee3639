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

On a devnet of 4 validators at 3,654 epochs without a change, with 1 s blocks:

| Path | Time |
|---|---|
| A new process settles 1,000 rows | 0.72 to 1.00 s in six runs, with or without stored proofs |
| Balance, status, statement, evidence list and submit, checkpoint, status page | Under 0.1 s each |
| The feed from height 1 | 0.9 s |
| Node restart | 0.5 s |
| `archive verify` of 8,000 heights and 2,000 epochs | 6 s, linear in the heights |
| A wiped node, until it votes | 21 s: it verifies and syncs each epoch's proof, about 6 ms for each. This still grows with age |
