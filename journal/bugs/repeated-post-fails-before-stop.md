# A repeated post failed until the stop

- **Found by** a model tester of the runbooks.
- **Symptom.** On nodes of 0.4.0, a repeated `group post` failed after the whole timeout and blamed a stall. So did `instruction list`.
- **Cause.** The SDK retried the 404 of calls that 0.4.0 lacks, such as `FindEnds`.
- **Fix.** While the client knows no block of protocol 4, it replaces a missing `FindEnds` by `GetTransfer` for each reference, under the same quorum. Any other read that every node lacks fails at once, and names the stop. Later a 404 is retried as before, because a proxy can send it in an outage.
- **Case.** It was adapted to the exit status 3 of a pending post.
- **Test.** `TestEndsAreFoundThroughNodesWithoutFindEnds`.
