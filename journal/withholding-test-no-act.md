# `scenario withholding` failed on a busy machine

**Found by** CI, and explained by a model tester of the known bugs.

**Symptom.** "no faulty validator has acted", or "no faulty firm was demoted", with no fault of the system.

**Cause.** The first wasted turn came at height 40, and a faulty firm that was late before then was rightly demoted for the whole run. The run also ended after 24 s, however few heights a busy machine had committed.

**Fix.** The attack starts while no faulty firm is demoted, each faulty validator also wastes its first turn, and the demotion must come within 120 heights. Demotions are observed throughout, because one of 128 heights can end before a slow run does. The other wasted turns, the load, the seed and the limits are unchanged.

**Test.** `TestScenariosKeepThePromises/withholding`.
