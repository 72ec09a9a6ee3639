# Another caller's invalid votes made a long submission fail (partly fixed)

- **Found by** the benchmark of [noisy callers](../api-shares.md). What remains is the known issue `flood-fails-long-evidence-call`.
- **Symptom.** Four connections of one address repeated 8,000 invalid votes. Another address sent two conflicting votes among 1,500 invalid ones, and got `OVERLOADED` until its timeout of 15 s.
- **Cause.** All submissions shared one budget and one table, and took turns by call, not by caller. Also, a run of the scheduler starts one signature check, but first compared 256 votes of each call with 1,024 others each.
- **Fix.** Callers with a credential have two budgets, and the others two more, each with its own table. A caller keeps the budget that it was the last to use, and otherwise takes the one with the least backlog.
  Budgets take equal turns, any work of peers gets every fourth check, and a comparison at a crowded height uses more of a call's turn.

Three such calls in each run, on four validators that shared three cores with the callers:

| Build | Calls that got their case | Unexamined votes |
|---|---|---|
| Before | 0 | 1,502, 1,502, 1,501 |
| Separate budgets alone, two runs | 1; 3 | 1,499, 1,502, 1,501; 1,500, 930, 1,139 |
| With the shorter turns | 3 | 401, 0, 29 |

The budgets alone had passed the simulated tests, in which comparisons take no time.

- **Cost.** Two firms and two addresses together can keep the background job busy, and hold four times as many votes. One caller has the same limits as before.
- **Tests.** `TestLongSubmissionIsExaminedDuringTheFloodOfAnotherCaller`, `TestOneRunComparesFewVotesOfACrowdedHeight`, `TestSubmissionsLeaveTurnsForTheLazyChecksOfPeers`.
- **What stays open.** A flood from the caller's own address or firm, or from two others of its kind, shares its budget, and any flood takes part of the processor time. A budget for every caller
  would not end that: anyone may submit, only a check tells a valid vote from an invalid one, and callers can send more votes than a node checks in 8 s. The answer counts what was not examined.
  `TestLongSubmissionIsExaminedDuringAFloodOfSubmittedVotes` shows it, with 33 calls that differ in nothing that a node can see before it checks them. Whichever a scheduler prefers, a flood can take that position.
  Answering first and checking later only moves the limit to the stored votes, and would call a vote kept that a later flood displaces.
