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
