# A wiped node never used state sync while its peers ran an earlier release

**Found by.** A model tester of the fixes, before any release had the bug.

**How it showed.** An upgraded node with an empty disk replayed every block from height 1.

**Cause.** A node without a block needs no [history proof](state-sync-changes-branch.md), but catch-up had applied block 1 by the time that
the request for one timed out.

**Fix.** A node without a block applies none while a snapshot is on offer, for at most 10 s and not after a failed download.

**Cost.** A false offer can delay the first block by 10 s. Among such peers, a snapshot that takes longer to download still ends in a
replay.

**Test.** `TestNodeWithoutABlockInstallsASnapshotOfPeersThatIgnoreRequestsForProofs`,
`TestOfferThatIsNeverServedDelaysTheFirstBlockForABoundedTime`.
