# A node on another branch could miss the fork

**How it showed.** `TestNodeOnAnotherBranchRaisesTheAlarmThroughTheSyncChannel` failed on commit `193087b6`, and passed on later commits that did not touch synchronization.

**Cause,** by reading. A search started only if a peer's *tip* failed under this node's validator set. The sets of two branches can share a quorum, so a tip can verify while the blocks below it do not.

**Fix.** Any downloaded certificate that fails starts a search. With only that change, the test passes on `193087b6`. `TestInvalidCertificateBelowAValidTipStartsAForkSearch` forces those signer sets.
