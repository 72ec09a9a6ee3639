# `scenario withholding` failed on a busy machine

**Found by** CI, and explained by a model tester of the known bugs.

**Symptom.** "no faulty validator has acted", or "no faulty firm was demoted", with no fault of the system.

**Cause.** The first wasted turn came at height 40, and a faulty firm that was late before then was rightly demoted for the whole run. The run also ended after 24 s, however few heights a busy machine had committed.

**Fix.** The attack starts while no faulty firm is demoted, each faulty validator also shows the proposal of its first turn to one validator only, and the demotion must come within 120 heights. Demotions are observed throughout, because one of 128 heights can end before a slow run does. The other wasted turns, the load, the seed and the limits are unchanged.

**A failed attempt.** At first that turn was wasted in any of the four ways. A model tester of the fixes noted that the early demotion then outlasts the run, so the costlier turns never come. A proposal that one validator has seen gets no demotion, and the logs of a run show the wasted turns at heights 40 and 50 again.

**Test.** `TestScenariosKeepThePromises/withholding`.
