# Two confirms of the last height made all peers mute an honest node

**Found by.** A model tester of accountability.

**How it showed.** After two conflicting confirms of height 2^53-1 were submitted to a node, its peers muted it again and again, and its
other evidence was not committed in time.

**Cause.** The pair conflicts at height 2^53, which the node announced and the decoder of summaries refused.

**Fix.** The decoder accepts 2^53, so the offense is committed. Refusing the pair instead would leave an offense without a conviction.

**Cost.** None. A node of an earlier release still mutes the sender of such an announcement until it is upgraded.

**Test.** `TestConfirmsOfTheLastHeightAreCommittedAndMuteNobody`, `TestAdmittedEvidenceDecodesInBlocksGossipAndSnapshots`.
