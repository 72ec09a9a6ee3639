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

**A flood**, with 200 validator processes at 15,000 transfers a second on one shared machine (one run of
`evidence-flood`): 81 validators sent 1,000,512 permutations of 486 offenses and 2,018 invalid proofs. The worst
honest node admitted 35 entries, stored 31 kB, sent 270 kB and made 174 signature checks. No round was lost. The
p99 was 1.90 s before and 1.41 s during the flood, so the machine's other load hid any effect.
