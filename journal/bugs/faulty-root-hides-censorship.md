# A faulty root's invalid bundles hide a censor

- **Found by** reading the [fix for invalid bundles](invalid-bundles-hide-censorship.md), and shown with simulated mempools. **It is open.**
- **Symptom.** The root of each tree relayed 40 invalid bundles that named the victim, before each of eight empty blocks. Of 23 voters, 23, 15, 18, 20, 22 and then all reported the omission; of 39, as few as 20. With 4 invalid bundles all did.
  The next honest block included the victim's bundle every time.
- **Cause.** An honest parent passes on what its root has sent, so the invalid bundles and the valid one have one source. A pass gives up on a source after 8 invalid ones. The effect fades as the voters leave those roots.
- **Attempt.** With 64 steps and 64 invalid bundles a source, 40 still left 15 reports once, and 400 left 5. Nothing but a signature check tells the valid bundle from the others, so any bound on a voter's checks has a flood that exceeds it.
  Without a bound, one root could make every validator verify all that it sends, which the trees exist to prevent.
- **Partial fix.** A coming proposer verifies its whole pool. If it is also [an announcer](starved-voter-lets-censor-escape.md), as it nearly always is among 8 validators, the voters adopt a valid bundle of up to 4 KiB from it.
- **Test.** `TestInvalidBundlesOfTheSameSourceHideNoOmission` is the expected failure, with a larger bundle.
