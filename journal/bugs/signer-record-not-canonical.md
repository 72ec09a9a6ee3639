# A signer record had two encodings

- **Found by** a model, in [the work that did not ship](../refused-work.md).
- **Symptom.** `FuzzVotingState` can fail. No node writes such a record.
- **Cause.** The decoder accepted version 2 with an empty list of jumps, which encodes as version 1.
- **Fix.** It refuses that.
- **Cost.** None.
- **Test.** A seed of `FuzzVotingState`.
