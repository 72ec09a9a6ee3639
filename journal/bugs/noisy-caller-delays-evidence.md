# Invalid votes from the same address made a short submission fail

**Found by** the benchmark of [noisy callers](../api-shares.md).

**How it showed.** Beside 32 connections that each repeated 400 invalid votes, a call with two conflicting votes failed after 10 s.

**Cause.** A submission holds one of its address's 4 slots for up to 8 s, and the lane gave every call the same estimate, so it served them in order of arrival. A call that had its result then queued in that lane again to send it.

**Fix.** Calls with more than 16 votes have their own lane. In both lanes the estimate grows with the votes, so a shorter call passes longer ones. The answer is sent in the `evidence` lane;
the first fix lacked that, and 4 of 48 runs of its test took 15.7 s.
On four processes, beside 32 callers of 2,000 votes, the slowest call took 0.24 s (`BenchmarkQuietFirm/plain/many-votes`, one run).

**Cost.** An address can have 8 open submissions instead of 4. The budget of signature checks is the same, so a [long call](flood-fails-long-evidence-call.md) beside such noise can still get `unexamined_count` or `OVERLOADED`.

**Test.** `TestEvidenceCallIsAnsweredBesideANoisyCallerOfItsAddress`.
