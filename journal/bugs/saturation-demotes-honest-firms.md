# Saturation demoted honest firms

This describes 0.4.0. [Votes no longer depend on the pool](../censorship.md), and docs/guarantees.md has what remains as assumptions.

**Found by** `scenario resource-exhaustion` with 200 validators on one machine.

**Cause.** A validator complained about a late or incomplete block even if it was as short of processor time as the proposer. With 24 validators on two shared cores, 60,000 transfers
a second and blocks of 4 MiB, three honest firms got a quorum's complaint at one height. Each of those 72 complaints came within 3 s after an event or timer had waited over 100 ms for the complainer's consensus loop.

**Fix.** For 3 s after such a wait, a validator complains only about an invalid block. It still refuses a block and times out as before.
Of three further runs each, one ended with 18% of the power demoted before the fix, and none with any after.

**Cost.** While validators are that slow, also because of their disks, a faulty proposer can waste its turns without a demotion. If a third of the power abstains, one slow validator is enough for that.

**Tests.** `TestValidatorsThatAreShortOfProcessorTimeDemoteNobody`, `TestWastedTurnDemotesAgainAfterASchedulingDelay`.

## Saturated links

**Found by** a model tester, with uplinks of 2 to 4 Mbit/s. At the start of an overload, blocks are late because their bundles wait in everyone's send queues, and the voters complained.

**Fix.** A validator whose own send queues have shown a slow uplink within 2 s complains only about an invalid block or an omission. A root's claim of slow links gave the same figures, but any faulty root can make it.

| | Before | After |
|---|---|---|
| 8 simulated validators on four uplinks of 2 and 4 Mbit/s, at over three times the capacity: runs with a demotion | 6 of 12 | 0 of 36 |
| 8 processes with an uplink each, at 1.3 times the capacity: the same | 2 of 4 | 0 of 4 |
| Their transfers a second at 2 Mbit/s | 2,364; 2,315 | 2,364; 2,006 |
| At 4 Mbit/s | 4,787; 5,074 | 4,484; 4,872 |

**Cost.** As above, with a slow uplink. Faulty peers that are most of a validator's roots or children can imitate one by reading slowly; while the faulty firms abstain, they could [already](split-vote-demotes-nobody.md) waste a round without a demotion.

**Test.** `TestSaturatedUplinksDemoteNoHonestFirm`.

## Still open

A proposer that is slow alone is demoted (`TestProposerThatIsShortOfProcessorTimeIsNotDemoted`, expected to fail). Its block is 450 ms late, and
`TestWastedTurnCostsOneProposalTimeoutAndDemotes` requires the demotion of a faulty proposer that is 330 ms late. A faulty proposer can send exactly what the slow one sends, so no rule
spares one and demotes the other. Forgiving a first complaint would give each faulty firm another wasted turn, and would not spare a machine that stays slow.

A block that is late because of its proposer's uplink alone or [a sudden delay](long-delay-stops-chain.md) demotes its proposer for the same reason: voters see only that it is late.
