# Exactly once, by the firm's own reference

## Problem

Firms rerun files after a timeout, from several processes, and days later. Each reference must execute
once, and a rerun must return the first outcome.

## Options

The first three were judged by reasoning before any code existed.

| Option | Why not |
|---|---|
| Every reference in consensus state | Over 20 GB a day at 15,000 transfers a second |
| A sequence number for each account or firm | Concurrent senders need a shared counter, and a file that is signed again gets new numbers |
| A short window in consensus, and a history check at the entry node | The first design, and a wrong guess: one faulty entry node pays a rerun file twice |
| **A short window in consensus, and a history check by the signer** | Chosen. It costs one round trip before each signing, and the firm must trust an index |

The signer's check covers heights 1 to c, and the batch signs `checked_height` ≤ c. It can execute only
within the window after that height, and consensus remembers the references of the window. So no height
is unchecked.

## What the implementation added

- **The checked height is the lower of the index's height and a verified one.** A lower height is always
  safe, because the window covers the difference. So the client needs no commit proof for each check: it
  uses the height of its latest receipt, and fetches a commit only when that trails the index by more than
  a quarter of the window. A 15 s run with 4,907 checks verified certificates 17 times.
- **A stale index is harmless.** It yields an old checked height, the batch has expired, and the client
  asks an index that covers the window.
- **A leaf does not name its batch.** A node could answer a new batch with an old `unauthorized` leaf of
  the same content, keep the batch, and include it later. So statuses 8 to 11 end nothing: they send the
  rows back to the index. The same path turns a `duplicate_reference` from a race into a repeat.
- **A group is judged only when every firm's index has reached the block of its first use.** Otherwise one
  lagging index would make a true repeat look like a partial one, and report `refused` for a paid group.
- **Rows that are declared new never share a batch with checked rows.** If a node finds a declared
  reference used, the client stops sending that batch, because a node without the index would admit it.

## Failures and wrong guesses

- The first version stopped offering a batch after three entry nodes had refused it. In a test with three
  lying nodes and one honest one, the row ended as `unknown` at the timeout. A refusal cannot be reported
  before the window ends anyway, so the client now keeps offering the batch until then.
- The cost of that rule remains: a key that may read but not submit gets `refused` only after the window,
  two minutes by default. A key of the wrong firm fails the reference check, before any signing.
- Each repeat kept the inner nodes of its Merkle path. A rerun of a million rows peaked at 4.6 GB in the
  submitting process. Keeping only the proof of a single outcome gave 2.2 GB.

## Measured

`zuvaro transfer submit` with a million rows of 40 firms, on four validators of a shared 32-core machine,
one run each. An earlier pair of runs gave the same status and position for every row.

| Run | Time | Peak memory of the process |
|---|---|---|
| First | 6.8 s | 1.1 GB |
| Rerun, with a verified receipt for each row | 19.6 s | 2.2 GB |

The rerun fetches one Merkle path for each row. Range proofs for neighbouring rows were not tried.
The command [no longer keeps the proofs](memory.md#transfer-submit), so both runs now need about 0.6 GB.
