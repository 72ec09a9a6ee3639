# Harmless votes hid an equivocation whose votes came in two calls

**Found by.** A model tester of accountability.

**How it showed.** After 16 valid prevotes of high rounds, two conflicting ones in consecutive calls each got "No evidence".

**Cause.** A vote without room and without a conflict was discarded unverified, and only verified ones stay among a signer's surplus.

**Fix.** It is verified within its source's budget. A submitted vote that the node does not store, and that conflicts with nothing, is
refused. At first only those of future heights were, so a vote whose counterpart had been forgotten still got "No evidence".

**Cost.** Surplus votes use their source's signature checks.

**Test.** `TestSurplusVotesMaskNoEquivocationOfTwoCalls`, `TestFutureVoteBeyondTheAllowanceIsRefusedInsteadOfDeferred`.

**What stays open** is `unbounded-statements-of-one-key`. A key can sign any number of statements, and a node has finite storage and a chain finite blocks. So whatever
the allowances, a signer can put enough valid votes between two conflicting ones that the first is forgotten, and can offend beyond its
quota. The two votes in one call are always found, and a key that uses its quota is convicted already.
`TestKnownIssueSurplusVotesBetweenTwoCallsHideEquivocation` and `TestKnownIssueOffensesBeyondTheQuotaAreNotCommitted` show both.
