# A checkpoint had a retired validator set

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** With the own node cut off, `checkpoint export` wrote epoch 0 while the chain was in epoch 5.
- **Cause.** The own node alone is a quorum, and its latest commit passes no read barrier.
- **Fix.** The SDK first makes the node pass its read barrier, with a call that nodes of 0.3.0 answer too. The cost is a round trip, and a halted chain gives no checkpoint.
- **Test.** `TestOwnNodeThatIsCutOffGivesNoStaleAnswer`.
