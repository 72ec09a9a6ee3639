# Four idle connections kept a running quorum stalled

- **Found by** a model tester of the [push of epoch proofs](lagging-node-refuses-new-validators.md), on real processes.
- **Symptom.** An unregistered key held four push connections to a returning validator and sent nothing. The chain stayed stalled until they ended.
- **Cause.** A push took one of four slots before its first byte, kept it for 10 s, and a fifth was refused.
- **Fix.** A push takes a slot with its first byte. If none is free, it evicts the oldest push of the host with the most, as handshakes do. At most four runs are still read and verified at once.
- **Cost.** A slow honest push can be evicted. Its whole proofs still count, and the next dial sends the rest.
- **Test.** `TestIdlePushesDoNotKeepEpochProofsOut`.
