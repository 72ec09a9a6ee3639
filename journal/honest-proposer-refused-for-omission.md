# An honest proposer's block was refused for an omission

**Found by** the simulator: seed 168412, the only failure among the first 200,000 on commit `1e61232`.

**Symptom.** On timely links, three of five honest validators refused the block of an honest proposer because it omitted a batch. With the faulty validators, who hold
just under a third of the power, their complaints are a quorum, which can demote the proposer's firm. Nobody is named, and no bond is touched.

**Cause.** Not found. The faulty validators drop and delay what they relay, and show batches to some validators only. The trace has a single mempool message to the proposer
between the parent's commit and its proposal. The seed passes on `ace41a3`; it is unknown whether a later change caused the bug, or only gave the seed another schedule.

**Open.** No fix was tried.

**Test.** `TestHonestProposerBesideFaultyRelaysGetsNoComplaint` is the expected failure of `honest-proposer-refused-for-omission`.
