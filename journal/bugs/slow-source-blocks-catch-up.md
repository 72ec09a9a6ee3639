# One small validator kept a lagging one from catching up

**Found by** a model tester of consensus.

**Symptom.** A validator with 9% of the power prolonged a stall by minutes.

**Cause.** It earned a 64-fold allowance by timing out, and then sent filler slowly. Each height had one source, and the block after the tip holds up the window.

**Fix.** That block is also requested from a second source after 1.5 to 8 s, and from another after doubling delays. The first valid answer counts, and an overtaken source is avoided. Commits then resumed after 2.2 s.

**Cost.** On a slow link a large block can be downloaded twice.

**Test.** `TestSourceWithTheLongestAllowanceHoldsNoCatchUp`.

**Backfill** kept a source for 16 blocks on average, however long they took: one peer of three that delayed each chunk by 450 ms raised the mean simulated time
from 2.0 to 19.5 s. It now keeps a source for 250 ms, and of up to eight random candidates takes the one that has exceeded that time least. A slow peer can still
use its whole allowance for one block before it is avoided. The test is `TestOneSlowPeerDoesNotSlowABackfill`.
