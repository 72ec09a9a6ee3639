# One firm stalled the feed with empty pages

**Found by** a model tester of the queries, on real processes.

**Symptom.** No entry and no error in 60 s, with a second firm near and a third on a slow link.

**Cause.** An empty page is a prefix of every honest one, and the third firm always got only 1.1 s.

**Fix.** A page is accepted at once only if a quorum has no more to offer. Otherwise the wait for a further firm doubles after each read that ended with a short page.

**Rejected.** Always waiting for the whole pass: two honest pages that differ, and one silent firm, would cost 16 s a page.

**Test.** `TestReadsAtTheEdgeOfWhatIsKnown`.
