# A replaced devnet machine started a second chain, and its honest validators were named

**Found by** a model reviewer of the defaults; a model tester showed it on real processes.

**Symptom.** A machine with 71% of the power was set up again with `devnet init --seed` and `devnet up --host` while the other was down. It built a
second chain from height 1, paid a reference again, and was named when the other machine returned.

**Cause.** `init` wrote a signer record for keys derived from the seed. `up` removed it only if another host answered with a height above 0, so silence
counted as "this chain is new".

**Fix.** With several hosts, `init` writes the marker `data/DERIVED_KEY` and no record. The node creates its record once every other validator has said
that it is at genesis. Otherwise it recovers as after a lost disk. The check is in the node, so it holds however the node is started.

**Cost.** A devnet on several hosts commits its first block only when all its validators run. Replacing every machine at once still gives a new
chain: nothing is left that could tell.

**Test.** `TestDerivedKeysSignOnlyIfEveryValidatorIsAtGenesis`.
