# The status page called a restarted validator down or cut off

**Found by** a model tester of the pages, in a browser.

**Symptom.** Half of the power was stopped, and one validator was then restarted without a quorum. The page, even its own, showed it among the firms that are "down or cut off".

**Cause.** Such a validator cannot complete its restart fence. The page knew only who can vote, and the explanation covered every listed firm.

**Fix.** The page and `zuvaro status` give each missing validator's cause, here "restarted, waits for a quorum". Only those without an answer are called down.

**Tests.** `TestPageStatesVerdictAndQuorum`, `TestReportGivesTheCauseOfMissingVotesAndHistory`.
