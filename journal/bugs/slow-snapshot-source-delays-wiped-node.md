# Slow sources of a false snapshot held a wiped node for minutes

- **Found by** a simulation, after a model tester's lead. **It is narrowed, and still open.**
- **Symptom.** Four of 13 validators offer a recent snapshot that is 60 MiB larger than the real one, and send zeros slowly. The others have pruned the first blocks. The node always recovered, once after 6 minutes.
- **Cause.** A download must keep a minimum rate, which falls after each timeout so that a slow link completes. An offer may be 64 MiB above twice the median size, so a false one chose how long it lasted.
- **Fix.** In a shared download, the minimum rate rises with the size of an offer that is several times the median.

Time until a snapshot of 2 MB is installed, over 30 seeds on a simulated link of 1 Gbit/s:

| Each faulty source sends a chunk | Worst, before | Over 30 s, before | Worst, after | Over 30 s, after |
|---|---|---|---|---|
| Every 0.12 s | 11 s | 0 | 11 s | 0 |
| Every 0.45 s | 70 s | 23 | 91 s | 4 |
| Every 1.9 s | 368 s | 4 | 48 s | 2 |
| Every 7 s | 6 s | 0 | 6 s | 0 |

Silent sources cost 5 to 6 s. Behind a link of 3 Mbit/s, 39 honest sources took 14 s, and up to 101 s if a third of them sent zeros; both were measured before the fix.

- **What stays open.** A snapshot can be verified only whole, and one attempt does not tell a slow source from a slow link. So a faulty source that is drawn can take as long as a real snapshot may, and it is drawn again with its share of the power.

| Option | Why it was not built |
|---|---|
| The same rule for a download from one source | Liars who make the median small would keep the one honest peer's snapshot from a slow link for good |
| Abandon a download if a probe of another source is faster | A faulty source with a fast uplink could end the honest downloads, which are served within a budget |
| Two downloads at once | It doubles the memory and the traffic of every state sync, or needs that probe |

- **Test.** `TestSilentSnapshotSourcesDoNotBlockAWipedNode`, `TestFalseOfferGainsNoTimeByItsSize`, and the expected failure `TestSlowSnapshotSourcesLeaveTimeToRecoverFromAWipe`.
