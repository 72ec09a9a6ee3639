# Catch-up and state sync

**Problem.** A wiped validator with a million accounts must vote again within 30 s, however long the chain is, and
peers may lie or stay silent. A block of 15,000 transfers takes about 30 ms to replay, so replay alone fails from about
1,000 heights on.

**Replay or snapshot.** Ten validators, a million accounts, 15,000 transfers a second, shared 32-core machine, one run each:

| Option | From process start to voting |
|---|---|
| Replay 200 blocks | 7.7 s |
| Snapshot of 58 MB at height 370, then 36 blocks | 2.8 s (download, decode and save: 1.1 s) |

The first threshold, 200 heights, was a guess and too high: the snapshot costs as much as about 40 blocks. It is now 100,
not 40, because a snapshot leaves history to backfill. The serving budget was lowered after this run, from 100 to 48 MiB/s
a peer: at 6 ms of CPU a MB on the reference network, one faulty peer could otherwise occupy 0.6 cores. With that budget,
one core a node and an overloaded machine, three wipes took 8 to 10 s.

**One source for a snapshot.** Considered, not built: chunks from several peers, each with a Merkle proof. That needs
snapshots of one height on many nodes, so all validators would pay for one at the same moment, and a chunk tree in the
certified state. Instead, heights are staggered and one peer sends the whole snapshot, which is checked at the end. A liar
costs one download, bounded by the median offer, during which catch-up is
suspended for at most 10 s ([restart-time.md](restart-time.md)).

**Choosing sources.** First version: any peer that is not in backoff. With six faulty peers of seven, one of the first 13 seeds needed
over 15 s for 45 blocks, because silent peers left their short backoff and took the head of the window again. Now a busy
reliable source is awaited in preference to one that failed recently, and all 20 seeds pass.

**Forks.** Wrong guess: a certified snapshot is always safe to install. In one simulated run of 15,000, an honest node
on one branch of a fork installed a snapshot of the other; only the signer's time check stopped it. It could have backfilled
that branch and confirmed heights for which it had signed other contexts, which is evidence against an honest validator.

| Option | Result |
|---|---|
| Prove that the snapshot extends the own chain | Needs every block hash in between, which pruned peers lack. Not built |
| Confirm a backfilled block only if its time is above the block before the gap | Built, then dropped: two snapshots in a row merge their gaps and hide the second junction |
| Confirm only blocks that were executed here or are linked to the older history; refuse state sync after a foreign block; never join two branches in backfill | Chosen |

**A forged cutoff header.** The light client kept the first proof of each epoch, so a faulty quorum's proof blocked catch-up
until an operator removed it. Now the node's own committed cutoff replaces it. Two things had to change with that:

- The set check asked the light client when a block was applied. After a replacement it would have passed a block that was
  verified earlier under the forged set. A proof now records the set that verified it.
- Wrong guess: a lagging node reaches its own cutoff anyway. Honest tips and later epoch proofs fail under the forged set, which
  put every honest peer into a 30 s backoff and left the target at 0. While the last proof is above the node's tip, such a
  failure is now a dispute: the peer still serves blocks, and the proof's height becomes the target.

**Peers of an empty node.** It dialed only the validators of its own state, which is genesis. Review found that after enough
rotations it would have no peer. It now also dials the latest set that the light client has verified, and configured bootstrap peers.

**Read barrier.** A quorum of the next height's set is not enough. At an epoch's last height the old set can all be behind while
the new set acknowledges the next block, so the barrier asks both sets, like the fence.

## Recovery times

From the start of the process to its first position as a voter: 16 validators with `GOMAXPROCS=1`, a million
accounts and 15,000 transfers a second, on a 32-core machine that other work kept overloaded. One run of
`zuvaro bench run` with these faults in `faults.csv`:

| Case | Time |
|---|---|
| Wiped at height 90, by catch-up | 8 s |
| Wiped at heights 230, 260 and 290, by state sync | 8, 10 and 9 s |
| Killed and restarted, seven validators | 3 to 7 s |

The work grows with the accounts and the snapshot interval, and by one certificate check for each epoch of
the chain's history.
