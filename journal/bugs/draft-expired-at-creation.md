# A draft was expired at its creation

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** With the own node cut off, a new client's draft at height 42 had the checked height 2.
- **Cause.** As in [the stale checkpoint](stale-checkpoint-export.md).
- **Fix.** The same barrier. If no quorum passes it, the highest commit that the client got still has to do.
- **Test.** `TestOwnNodeThatIsCutOffGivesNoStaleAnswer`.
