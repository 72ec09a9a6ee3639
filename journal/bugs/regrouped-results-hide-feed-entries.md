# A faulty peer regrouped results, and the feed omitted entries

**Found by.** A model tester of codecs.

**How it showed.** A peer served outcomes of the closing step as effects of the last action. A wiped node stored them, its feed had 109 to 113 of 120 expiries, and its past proofs failed.

**Cause.** The results root covered the list of outcomes, but not its division into expired rows, effects and the closing step. The division decides who may see an outcome.

**Fix.** From protocol 5 on, the salt of an effect depends on the list that it is in, so another division has another root. For earlier blocks, decoding derives the division.
Only its last boundary was free: an action's effects have a status or kind that no closing step has, except the rows of a settled posted group, whose number is in their first outcome.
That also repairs what a node has already stored. Backfill stores the corrected encoding, and knows from the genesis whether the chain can have expired groups at all.

**Other attempts and limits.** A further leaf or a wrapped root would have changed every verifier. Allowing expired rows only in the block of the upgrade would refuse honest history.
On a chain that started before protocol 4, in a block of that protocol without batches, an expired post still looks like an expired group of protocol 3. Both have the same readers, a replay takes the boundary from its state, and
`archive verify` compares it with its execution. A reference index that is rebuilt from such a forged block fails its digest, and gives no answer.

**Cost.** One byte in the results of a block with effects.

**Test.** `TestNoOtherDivisionOfResultsHasTheCertifiedRoot`, `TestReplayCorrectsAnExpiredPostThatIsListedAsALegacyGroup`.
