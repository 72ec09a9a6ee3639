# One vote under a mistyped name invalidated a unanimous proposal

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** `invalid_action`: 5 votes, and 4 firms.
- **Cause.** The bound on signature checks counted votes that name no firm.
- **Fix.** Protocol 3 ignores those votes.
- **Test.** `TestVoteOfAnUnknownFirmIsIgnored`.
