# One firm's copy of a proposal cancelled another firm's vote

- **Found by** a model tester of earlier leads.
- **Symptom.** A copy with a vote in another firm's name turned a sufficient proposal into `no_quorum`, and nothing pointed to that copy.
- **Cause.** The merge replaced a firm's vote whatever its key.
- **Fix.** `show` and `submit` refuse two keys of one firm and name both files. `sign` replaces no vote that has another key.
- **Cost.** None.
- **Rejected.** Keeping the vote whose key is an admin key now: a rerun could then sign other content under the same reference.
- **Test.** `TestProposalsLoseNoVoteAndNoStop`.
