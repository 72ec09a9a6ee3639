# One unreadable height stopped an index pass

- **Found by** a model reviewer, from reading; reproduced in a test, not on real processes.
- **Symptom.** With heights 5, 6 and 15 unreadable in the archive, a pass indexed only heights 1 to 4. The rest of the pass, and the discovery of further damage, waited for each repair.
- **Cause.** `findNextHeight` depended only on the coverage, so it chose the failed height again.
- **Fix.** The worker skips a height that it cannot read. It retries the first one every 5 s while others remain, and then all in turn.
- **Limit.** A firm's reference checks still need every height. A height above the last indexed block is not skipped, because that would end those checks at once;
  the worker passes it once the gap exceeds 512 heights.
- **Cost.** After a short outage of the archive, the heights that failed are indexed up to 5 s later.
- **Test.** `TestUnreadableHeightsDelayNoOtherHeight`.
