# A new payment could be acknowledged without its confirm certificate

**Found by** a model review of the changed tests.

**Symptom.** A node gave [the next height's commit](last-block-of-a-set-never-confirmed.md) for any height whose confirm certificate was 10 s late, or 2 s after a restart.
The black-box checker had been changed to accept that form, so a broken collection of confirms would have passed it.

**Cause.** Only a timer decided that the certificate was lost.

**Fix.** The node waits without a limit while the height's validators are the current ones and the height is in the reference window, which no node prunes. A quorum
that commits can then also confirm. The checker, whose runs never change the set, again requires a confirm certificate in every receipt.

**Cost.** If faulty validators precommit but withhold confirms while an honest one is down, a receipt waits for that one, or for the window's 120 heights.

**Tests.** `TestNextCommitDoesNotStandInWhileTheConfirmCanBeCollected`, and a row of `TestEveryDoctoredRecordIsCaught`.
