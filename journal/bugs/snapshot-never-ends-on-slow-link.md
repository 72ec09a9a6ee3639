# On a slow link, state sync restarted its download again and again

**Found by.** A model tester of accountability.

**How it showed.** Behind 3 or 4 Mbit/s, a wiped validator started the download of an 8.4 MB snapshot 34 to 130 times in 100 s, and the
discarded chunks starved its catch-up.

**Cause.** A timeout doubles the times of a source, and any download under 0.5 s halves them again. The commit and the history proof before
each attempt, and each empty block, are that prompt on any link.

**Fix.** A source has a separate `snapshotAllowance`, which only snapshot downloads change. Large blocks among small ones had the same
problem, so a prompt download now lowers an allowance only if it is as large as the chunk that raised it. One doubling also decays in each
5 minutes without such a chunk.

**Cost.** A faulty source that has earned long timeouts with large chunks keeps them until it delivers one promptly, or for up to 30 minutes
after the last. It could keep them before, by answering slowly.

**Test.** `TestStateSyncEndsBehindASlowLink` (internal/network/blocksync); the old code does not end in 10 simulated minutes at 1 Mbit/s.
`TestAllowanceForLargeBlocksOutlastsSmallDownloadsAndDecaysWithTime` covers blocks and the decay.

**Limits and other attempts.** An attempt still starts at byte 0, and each source earns its times separately, so the first attempts at each
source are wasted.
