# `scenario fork-descendants` refused valid evidence

**Found by** a model tester of the known bugs, on a starved machine.

**Symptom.** `last_descendant` had class `forward_lunatic`, and the scenario expected `lunatic`.

**Cause.** The scenario was wrong. A node compares a foreign proof with its commit of that height and with all its cutoffs, and answers with the pair
that names the most power. If one branch has run ahead, a cutoff of one branch is above a header of the other and not later. That pair is `forward_lunatic`
evidence, and it is the strongest if more faulty validators happen to be in both certificates.

**Fix.** The scenario accepts that class only if it finds such a pair in the headers itself. The evidence must still verify offline, prove a fork,
name a third of the power and nobody honest, come within 10 s and be committed within 20 heights.

**Test.** `TestScenariosKeepThePromises/fork-descendants`.
