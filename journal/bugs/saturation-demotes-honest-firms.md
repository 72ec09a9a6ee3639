# Saturation demoted honest firms

This describes 0.4.0. [Votes no longer depend on the pool](../censorship.md), and docs/guarantees.md has what remains as assumptions.

**Found by** `scenario resource-exhaustion` with 200 validators on one machine.

**Cause.** A validator complained about a late or incomplete block even if it was as short of processor time as the proposer. With 24 validators on two shared cores, 60,000 transfers
a second and blocks of 4 MiB, three honest firms got a quorum's complaint at one height. Each of those 72 complaints came within 3 s after an event or timer had waited over 100 ms for the complainer's consensus loop.

**Fix.** For 3 s after such a wait, a validator complains only about an invalid block. It still refuses a block and times out as before.
Of three further runs each, one ended with 18% of the power demoted before the fix, and none with any after.

**Cost.** While validators are that slow, also because of their disks, a faulty proposer can waste its turns without a demotion. If a third of the power abstains, one slow validator is enough for that.

**Tests.** `TestValidatorsThatAreShortOfProcessorTimeDemoteNobody`, `TestWastedTurnDemotesAgainAfterASchedulingDelay`.

## Still open

A proposer that is slow alone is demoted (`TestProposerThatIsShortOfProcessorTimeIsNotDemoted`, expected to fail). Its block is 450 ms late, and
`TestWastedTurnCostsOneProposalTimeoutAndDemotes` requires the demotion of a faulty proposer that is 330 ms late. A faulty proposer can send exactly what the slow one sends, so no rule
spares one and demotes the other. Forgiving a first complaint would give each faulty firm another wasted turn, and would not spare a machine that stays slow.

A block that is late because of [slow links](slow-links-commit-only-empty-blocks.md) or [a sudden delay](long-delay-stops-chain.md) demotes its proposer for the same reason: voters see only that it is late.
