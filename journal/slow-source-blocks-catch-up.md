# One small validator kept a lagging one from catching up

**Found by** a model tester of consensus.

**Symptom.** A validator with 9% of the power prolonged a stall by minutes.

**Cause.** It earned a 64-fold allowance by timing out, and then sent filler slowly. Each height had one source, and the block after the tip holds up the window.

**Fix.** That block is also requested from a second source after 1.5 to 8 s, and from another after doubling delays. The first valid answer counts, and an overtaken source is avoided. Commits then resumed after 2.2 s. Backfill still has one source at a time, so such a peer can slow it.

**Cost.** On a slow link a large block can be downloaded twice.

**Test.** `TestSourceWithTheLongestAllowanceHoldsNoCatchUp`.

**Still open: `slow-peer-slows-backfill`.** In `TestOneSlowPeerDoesNotSlowABackfill`, one peer of three that delays each chunk by 450 ms raises the mean simulated time of a backfill from 2.0 to 19.5 s.
