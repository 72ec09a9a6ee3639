# An end was visible before its block was acknowledged

**Found by** a model tester of the API, by reading; a unit test then showed it.

**How it showed.** `FindEnds` returned an end, and `PreviewAction` the state, of a block that had no confirm certificate. A later read at another node need not include such a block, so an instruction could be
ended and then open again. `ListGroups` waited for the certificate of the height at its start, and then read later ones.

**Cause.** Only `readState` had the second half of a linearizable read: the wait for the certificate of the height that it saw.

**Fix.** That wait is `waitUntilAcknowledged`, and every call that passes the barrier and then reveals a height uses it. `FindEnds` waits only for its latest end, because an absent end reveals nothing.

**Cost.** Up to one exchange of confirms for such a call. Not timed.

**Test.** `TestEndsGroupsAndPreviewsHideAnUnconfirmedBlock`. It does not stage the race of `ListGroups`.
