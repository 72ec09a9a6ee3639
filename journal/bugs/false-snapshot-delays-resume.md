# A false snapshot offer delayed the return of a quorum by 8 s

**Found by** a model tester of faulty peers.

**Symptom.** A returning validator, which the quorum needed, applied no block while a faulty peer sent 64 MiB of zeros at the lowest rate. Commits resumed after 9.5 s instead of 5.

**Cause.** A download suspended catch-up for up to 10 s.

**Fix.** The suspension ends after 2 s, with its own timer. As before, no offer suspends it again after a failure. A node without a block still waits 10 s, because it would replay the whole chain.

**Not taken.** Suspending only if the blocks to replay are larger than the offer: under load they are, so the false offer would keep its 8 s.

**Cost.** An honest snapshot that takes over 2 s shares the link and the cores with catch-up for the rest. That was not measured.

**Test.** `TestSnapshotThatNeverArrivesLeavesTimeToResumeCommits`. With real nodes, commits resumed after 4.1 and 1.9 s in two runs.
