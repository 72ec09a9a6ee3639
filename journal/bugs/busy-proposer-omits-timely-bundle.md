# A flooded proposer omits a quiet firm's bundle

- **Found by** a model fixer, who tested the inclusion promise with its assumptions of 0.5.0, which do not name the processors. **It is open.**
- **Symptom.** Eight simulated validators share a core, and their entry nodes skip admission and send five times its capacity in batches of five rows. In at least two of six seeds, up to three blocks in a row omitted batches
  of a quiet firm that had been admitted an interval before they were due. Its slowest batch took 3.8 s. With admission, none was omitted in 18 runs at up to five times the capacity.
- **Cause,** by reasoning. A bundle waits for the checks of its root and of the proposer. Both give each source its turn, but the messages of the flood take their processor time before that.
- **Why no rule closes it.** A proposer cannot include what it has had no time to read and verify. Waiting for that would make its block late, which [collapsed under overload](../censorship.md).
- **Test.** `TestBusyProposerIncludesTheBatchesOfAQuietFirm` is the expected failure.
