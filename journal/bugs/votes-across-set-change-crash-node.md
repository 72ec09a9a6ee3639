# A call with many votes crashed a node when the validator set changed

**Found by.** A model tester of the fixes for evidence, before any release had the bug.

**How it showed.** Nodes that caught up across a retirement during a call with 25,000 votes exited with a nil dereference.

**Cause.** The [fix for lagging nodes](lagging-node-drops-offense.md) queued a vote again under its call's ID when its check ended, which
could be after the call had been answered.

**Fix.** An answered submission is detached from its source, so a job that ends later queues nothing for it and cannot change its result. A
submitted vote that was checked under a guessed set is refused, never queued again.

**Cost.** The caller repeats such a call.

**Test.** `TestSubmissionThatEndsDuringAChangeOfTheSetLeavesNoWork`.
