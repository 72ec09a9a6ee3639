# A block that release 0.2.0 had backfilled could still get an honest validator named

**Found by** a model reviewer of the signer, by reading; [old-confirms.md](../old-confirms.md) left it open.

**Symptom.** 0.2.0 backfilled blocks without checking their times, and its signer record lists no jumps. A faulty quorum that had planted a backdated block
could request its confirm after the upgrade, which contradicts the validator's earlier votes.

**Fix.** A validator signs no confirm for a stored height whose next context has version 1. Only such heights can have been backfilled by 0.2.0.

**Cost.** A missing confirm certificate of such a height is not signed again. Its receipts use [the next height's commit](last-block-of-a-set-never-confirmed.md).

**Test.** `TestStoredHeightOfProtocol1IsNeverConfirmed`.
