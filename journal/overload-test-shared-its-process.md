# The black-box overload test failed on a busy machine

**Found by** a search for one black-box failure after 61 s, which had left no log. That failure did not recur, and its cause stays unknown. A failed test now prints its logs.

**Symptom.** With eight or nine clusters on four cores, `TestOverloadWithCrashingEntryNodesGivesEachRowOneOutcome` failed after 203 s with "wait for the outcome of every submission".
The other four black-box tests took 200 s each instead of under 70 s.

**Cause.** The test offers three times the chain's capacity until its faults end, which takes about 6 s and half a core. It shared a process that had about that much with the
other four tests. The slower the faults, the larger the backlog, and the slower the process. The backlog grew to about 90,000 rows, and the chain can take only 61,200 in the two
minutes that the test waits.

**Failed attempt.** Run before the parallel ones, the test passed ten times in a row. A model reviewer found that this only gave it an easier environment, and did not show
the test to be wrong, so it was undone. With five clusters on four cores, the unchanged test passed three times of three.

**Open.** In the failed run only about 100 rows a second were acknowledged, of a capacity of 510. That was not traced; it fits
[the fall of goodput above capacity](overload-lowers-goodput.md).
