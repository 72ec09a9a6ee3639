# The cost of detection

**Problem.** Every vote and certificate that a node sees can be half of an offense, so it must be kept. Most
arrive unverified: the votes that reach a collector after its quorum, and the other collectors' certificates.
Verifying them would cost more pairings than consensus itself.

Measured in the simulated network, with 100 honest validators over 40 heights:

| Option | Signature checks, a node and height | Statement bytes, a height (three nodes' mean) |
|---|---|---|
| Fold the leftovers of each statement after 2 s and verify the sum | 3.94 | 2,435 |
| Store what agrees with a certificate unverified, and verify it only on a conflict (chosen) | 0 | 3,626 |

A check is about 1.5 ms, so the first option would take 1.2 cores from 200 validators on one machine. It is what
`Detector.TryMakeDormant` returning false gives. The design asked for records "folded into aggregates"; that now
holds for verified ones only. Folding without verifying was rejected, because one forged share would spoil the
honest votes in its sum.

**Failures that tests found.**

- One unverified entry for each peer and statement was too few. A collector sends both its vote and its certificate,
  which cost 99 checks in 50 heights of 10 validators. It now has a slot for each.
- A faulty peer could suppress the forwarding of its vote by first sending it as another node's forward.
- A validator that returned through a snapshot never compared the votes that it held with the heights that it skipped.
  The `partition-return` scenario on a loaded machine then showed two more causes: the cache evicted those heights
  before backfill reached them, and the confirms that it sent while catching up used the budget of its forwards.
- Found by reading: a forged certificate from the future conflicts with every height until then, and each gave a new
  fork report. Its report is now by epoch, as its offenses are.

**A flood.** In `evidence-flood` with 200 validator processes at 15,000 transfers a second on one 32-core machine, 81
validators send 1,000,512 permutations of 486 offenses and about 2,000 invalid proofs. No run lost a round. The
worst honest node admits about 35 entries, stores 30 kB and sends under 300 kB.

At first every node verified its own proofs at once, and then up to 35 other entries in the block before it could
prevote. On the idle machine p99 rose by 18% (1,384 to 1,638 ms), against a target of 10%. Now only the next two
proposers verify a burst at once, other nodes wait two to five intervals, and a block takes 6 fresh entries. The
cost is that the offenses commit in 4 heights instead of 0 or 1.

| Version | Worst node's signature checks | p99 before and during the flood, ms |
|---|---|---|
| Verify at once | 174, 179 | 1,899 and 1,409; 1,682 and 1,601 |
| Paced | 145, 151 | 1,779 and 1,346; 2,190 and 1,508 |
| Paced, with a warm-up before the baseline | 139 | 1,295 and 1,474 |
| The same, and each node draws its own delay | 134 | 1,403 and 2,077; 1,420 and 1,596 |

These runs shared the machine with other work, which moved p99 by more than the flood did, so they do not show
that the target is met. They did show a mistake in the method: a cluster's first replay is slower than later ones,
which hid the rise until a warm-up went before the baseline. The flooders' own CPU time is on the same machine.

## The flood on an idle machine

Each row is one run of `benchmarks/one-machine.sh evidence-flood SEED` on an idle 32-core virtual machine. "Fresh" is
the first run after its start, which touches the memory for the first time. No run lost a round. The versions were not
run alternately, because a machine is fresh only once.

| Version | Seed | Machine | p99 before and during the flood, ms | Rise |
|---|---|---|---|---|
| Paced (e8c8109) | 1 | Fresh | 1,323 and 1,640 | 24.0% |
| | 2 | Used | 1,292 and 1,351 | 4.6% |
| With the changes below (17966e0, before a rebase) | 1 | Fresh, on a contended host | 1,547 and 3,122 | 101.8% |
| | 3 | Used | 1,310 and 1,403 | 7.1% |
| And a reference table that grows at different heights (9caf2fa), among other speed work | 1 | Fresh | 1,333 and 1,336 | 0.2% |
| | 2 | Fresh | 1,418 and 1,449 | 2.2% |
| | 3 | Fresh | 1,408 and 1,398 | -0.7% |
| | 1 | Used | 1,332 and 1,362 | 2.2% |

The changes were measured only together:

- The proposer previews its evidence, so the pairings left the path from proposal to prevote. A block takes 16 entries
  instead of 6, and two or three blocks commit the offenses instead of five.
- A node that receives a burst verifies none of it at once, and waits at least three intervals. Honest and faulty nodes
  together admitted 260 to 1,580 entries, against 1,930 and 2,060.
- A permutation of known offenses is refused by a bitmap comparison, without deriving its identities.
- The copy of the committed evidence is synced once in 64 heights, at a different height on each node.
- A flooder reuses its buffers. It sends the same messages.

**Wrong guess:** that the flood caused the large rises. A trace of the machine's anonymous memory showed 2.5 GB taken in
one second, 9 s into the flood and after its offenses were committed. Every validator grew its reference table at the
same height, about a million transfers after the start, which falls in the scenario's third replay.

Not built: merging the checks of equal messages in a batch. The flood has 96 messages and a block 32 statements, so few
are equal, and a batch already shares its final exponentiation.

`partition-return` rose by -2.6% and 5.0% on used machines, and by 7.9% on a fresh one on a contended host (seeds 1, 3 and 2).
The probable cause is that every validator verifies the forwarded votes and syncs the evidence that it derives from them.
