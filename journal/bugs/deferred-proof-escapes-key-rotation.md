# A kept proof convicted nobody once its signers had rotated their keys

**Found by** a model tester of accountability.

**Symptom.** A node kept a forged commit proof of a later epoch, whose epoch proof stated that the set had not changed. The signers rotated their keys, the chain passed those heights, and there was no case and no alarm.

**Cause.** The node kept only the bare certificates. A denied handover shows only in their contexts, and at their own heights they shared no key with the chain's certificates.

**Fix.** The epoch proofs of a file that reaches beyond the node's last epoch are stored whole in `evidence/deferred`, before the answer. Each is compared again after every cutoff and after a start, and is removed once it has given conclusive evidence or the chain has passed it.

**Not taken.** Keeping only the contexts beside the certificates would convict, but the fork alarm needs the epoch proofs that make the forged cutoff a certificate of its epoch.

**Cost.** At most 256 files and 64 MiB; a further proof is refused. The comparison comes up to a second after the cutoff.

**Test.** `TestDeferredProofConvictsItsSignersAtTheHandoverThatItDenies`.
