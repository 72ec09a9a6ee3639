# A checkpoint could claim any chain id, and retired keys can forge a receipt

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** A checkpoint with the real chain id and a set that never existed made a receipt of one key `valid`. The keys of a retired
quorum signed a current receipt that is `valid` from the genesis.

**Cause.** A checkpoint's members were taken on trust. A verifier with only the genesis follows whatever epoch proofs a file has.

**Fix.** A checkpoint holds the genesis and the epoch proofs that lead to its set, and both verifiers check them. A checkpoint without them
is refused, because a forger would choose that form.

**Cost.** Checkpoints of earlier releases must be exported again. Loading one verifies its handovers, so it saves time only over several
files.

**Test.** `TestCheckpointIsRefusedUnlessItsGenesisAndProofsLeadToItsSet`.

**Limits and other attempts.** The second part has no fix while a receipt must verify with the genesis alone: the forged file is, byte for
byte, what an honest chain without the retirement could have produced. Any later fact exposes it: a recent checkpoint refuses it, and beside
a real proof it names its signers. [checkpoint-history.md](../checkpoint-history.md) extends checkpoints to older receipts.
