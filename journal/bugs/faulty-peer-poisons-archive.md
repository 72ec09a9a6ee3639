# One faulty peer made an honest archive fail its verification

**Found by.** A model tester of the storage tools.

**How it showed.** A peer served empty blocks with one bit of the results' salt key changed. The node backfilled and archived them, and
`archive verify` called the archive invalid from that height on.

**Cause.** The results root of a block without outcomes does not depend on the salt key. Backfill and the archive's reader check the root,
but the verification compared bytes.

**Fix.** The verification compares the root too, which also clears archives that are affected already. Nothing reads the salt key of a block
without outcomes. Backfill now also replaces the key by the one that the node derives, so it stores no unverified byte (`TestPeerResultsAreStoredWithTheDerivedSaltKey`).

**Cost.** `archive verify` hashes each block's results twice.

**Test.** `TestVerifyAcceptsAnotherSaltKeyInABlockWithoutOutcomes`.
