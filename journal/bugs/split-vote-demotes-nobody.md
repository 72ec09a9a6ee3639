# A block that splits the voters demotes nobody

This describes 0.4.0. [Votes no longer depend on the pool](../censorship.md), and docs/guarantees.md has what remains as assumptions.

**Found by** `scenario withholding`. **Open.**

**Symptom.** A faulty proposer omits a batch that a minority holds, and its accomplices abstain. The round is lost, and no quorum complains.

**Fixed in part.** A proposer that showed its block to one validator needed no further trick. The others got it by forwarding, 250 to 350 ms late, and refused it
for the batches of that time. A forwarded block now answers only for its due time, and is decided (`TestForwardedBlockAnswersOnlyForItsDueTime`).

**Attempts at the rest.** The runs are those of the [censoring variant](block-omits-timely-batch.md) of the simulator, in which the present rule omitted no batch in 4,000.

| Rule | Result |
|---|---|
| A prevoter complains if its round gets no polka | The proposer is demoted. So can an honest one be, when 3 of 10 abstain and one voter is paused |
| A refuser prevotes after all, unless a quorum complains within 150 ms and two round trips | No round is wasted. A block that 6 of 7 honest validators refuse commits, and 35 of 1,000 runs fail |
| The same, unless half of the power signs an objection, and then all complain (in `4c0dabd`) | A censor needs a sixth of the power to accept its block by mistake, and a sixth that objects by mistake demotes an honest firm. Both margins are a third now |

**Why no rule on votes suffices.** In the test, 5 of 10 prevote, 2 refuse and 3 are silent. Voters see the same if the proposer is honest, the refusers and one silent validator are
faulty, and two honest ones are slow. A signed offer does not separate the two, because it does not prove that it was sent. Voters would have to agree on the
overdue batches before the cut. That takes a message for each pair of validators, or two more round trips in the inclusion bound.

**Test.** `TestProposerThatSplitsTheVotersIsDemoted`, expected to fail.
