# A node behind a change of the set accepted an offense and dropped it

**Found by.** A model tester of accountability.

**How it showed.** A node that lagged by one change of the set answered `reported` to an evidence file and called two votes deferred.
Neither offense was ever committed.

**Cause.** Statements under a set that the replicated state did not have yet were dropped, and votes were checked under the latest known
set, where their bitmap means other keys.

**Fix.** A submitted item that needs a set which the node has yet to reach is refused with `NODE_BEHIND`, so the client repeats it. A peer's
vote that fails at a height without a fixed set waits in memory, and is checked again once the set is fixed. Stored fork proofs are offered
to the pool again then.

**Cost.** A forged vote of such a height gets `NODE_BEHIND` too, because the node cannot tell. Each peer can make it hold 2,048 more
statements, and check each twice.

**Test.** `TestNodeBehindASetChangeRefusesSubmittedOffensesAndKeepsThoseOfPeers`.
