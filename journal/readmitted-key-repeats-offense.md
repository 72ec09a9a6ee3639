# Open: a distant offense of protocol 1 can commit twice

**Found by.** A model review of the retention rules.

**How it showed.** Only in a test. A key committed several offenses of far-future heights under protocol 1, left the set until all its sets
had expired, and was admitted again.

**Cause.** The registry forgets all but the farthest of those offenses to bound the replicated state, so one of them is admissible again.

**Fix.** None in this protocol: the identity is gone from the replicated state, so validators could not agree to refuse it. A new protocol
version can refuse the admission of a key that still has a leaf in the registry.

**Cost.** None.

**Test.** `TestKnownIssueDistantOffenseOfProtocol1CommitsAgainForAReadmittedKey`, expected to fail.
