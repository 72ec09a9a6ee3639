# A silent archive kept a node from giving evidence

**Found by** a model tester of forks.

**Symptom.** While S3 did not answer, two conflicting commits of a pruned height had no answer within 20 s. Two more old proofs blocked every evidence call.

**Cause.** Each file was compared with the node's own chain before the next was read. That read the archive without a timeout, in a slot of the evidence lane. The fix of [silent-archive-blocks-api](silent-archive-blocks-api.md) had left this path out.

**Fix.** The files are compared with each other first, and the archive is read only for one that has no conclusive evidence yet. Reads for files and votes use the archive lane, hold no evidence slot, and have 5 s in all for one call.

**Cost.** A call whose archive reads take longer than 5 s fails with `NODE_BEHIND`, unless it has a case. Both calls of the tester now take 0.1 s (one run).

**Tests.** `TestOnlyAnInconclusiveSubmissionWaitsForTheArchive`, `TestSubmissionThatWaitsForASilentArchiveEndsAndHoldsNoSlot`.
