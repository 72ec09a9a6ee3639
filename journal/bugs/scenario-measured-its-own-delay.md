# The lunatic scenarios took over 10 s on a starved machine

**Found by** a model tester of the known bugs (`lunatic`, 11.4 s), and by a run of all scenarios at once (`forward-lunatic`, 10.06 s).

**Cause.** The test was wrong. Its 13 scenarios, with their loads and audits, shared one process, and each of their 65 validators had its own session.
Linux's autogroup scheduling divides processor time between sessions, so the process that measured had the share of one validator for the work of 13 scenarios.
A build with timestamps in the node's handler showed it: of two answers that the harness timed at 4.03 s and 3.95 s, the node spent 0.12 s on each.
In three such runs, no handler of the two lunatic scenarios, `equivocation` or `amnesia` took more than 0.57 s. A miss of 10 s did not recur; the longest of five runs was 5.5 s.

**Fix.** `TestScenariosKeepThePromises` runs each scenario in its own process and session. The limit, the load and the measurement, from the
request to the answer at the client, are unchanged.
