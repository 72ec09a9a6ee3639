# A vote that only a follower held never met its counterpart

- **Found by** reading, as a lead of a model tester of forks. 0.5.0 has it too.
- **Symptom.** A client shows a follower one vote of an equivocation, which agrees with the committed block. A validator, or another follower, holds the other. Nobody is named.
- **Cause.** Only a vote that differs from its height's certificate is forwarded, and it went only to validators.
- **Fix.** A node also forwards to its connected followers. A validator takes a follower's forward as a vote that it has seen itself, because followers have no links to each other.
- **Rejected.** A follower that forwards the agreeing votes would have to verify all of them, and a client could submit more than its budget of forwards.
- **Cost.** After a lost round, a validator sends its forwards to each of its followers too. A differing vote that is submitted to a follower is forwarded by every validator, within its signer's budget. Neither was measured.
- **Test.** `TestVoteThatOnlyAFollowerHoldsMeetsItsCounterpart`, and on real processes `TestVoteThatOnlyAFollowerHoldsConvictsItsSigner`.
