# Sides whose trade ids differed by a stroke never matched

**Found by.** A model tester of the settlement functions.

**How it showed.** Equal sides with the ids `NØ-1001` and `NO-1001` stayed unmatched, and each affirmation was refused because the id was used.

**Cause.** The use of a trade id has the keys of both folded forms, and the index of sides had only the first. `trade affirm` had the same gap.

**Fix.** From protocol 5 on, sides match if they share either form. Sides that are open at the upgrade can be affirmed.

**Cost.** One more index entry for such a side.

**Test.** `TestSidesMatchAcrossStrokesAndLigatures`, `TestLookalikeSidesFromBeforeTheUpgradeCanBeAffirmed`, and `.ci/upgrade-protocol-5.sh`, in which the unfixed `trade affirm --follow` waited for ever.
