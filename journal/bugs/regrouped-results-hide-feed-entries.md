# A faulty peer regrouped results, and the feed omitted entries

**Found by.** A model tester of codecs.

**How it showed.** A peer served outcomes of the closing step as effects of the last action. A wiped node stored them, its feed had 109 to 113 of 120 expiries, and its past proofs failed.

**Cause.** The results root covered the list of outcomes, but not its division into expired rows, effects and the closing step. The division decides who may see an outcome.

**Fix.** From protocol 5 on, the salt of an effect depends on the list that it is in, so another division has another root. For earlier blocks, decoding derives the division.
Only its last boundary was free: an action's effects have a status or kind that no closing step has, except the rows of a settled posted group, whose number is in their first outcome.
That also repairs what a node has already stored. Backfill stores the corrected encoding.
In a block without batches, an expired post looks like an expired group of protocol 3. The node's own state decides that: from protocol 4 on nothing evicts those groups,
and each has the height of its end. A rebuild of the reference index applies the same rule to what release 0.5.0 stored.

**Other attempts and limits.** A further leaf or a wrapped root would have changed every verifier. Allowing expired rows only in the block of the upgrade would refuse honest history.
Deciding the last case by the genesis left it open on chains that started before protocol 4, where a rebuilt index then failed its digest.

**Cost.** One byte in the results of a block with effects.

**Test.** `TestNoOtherDivisionOfResultsHasTheCertifiedRoot`, `TestReplayCorrectsAnExpiredPostThatIsListedAsALegacyGroup`, `TestPeerCannotListAnExpiredPostAsALegacyGroupOnAnUpgradedChain`.
