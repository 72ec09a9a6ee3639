# A firm could switch off inclusion and demotion for 4 heights

This describes 0.4.0. [Votes no longer depend on the pool](../censorship.md), and docs/guarantees.md has what remains as assumptions.

**Found by** a model's review of the [overload rule](../overload.md).

**Cause.** One block counted as overload if it was large and its decision was slow. A faulty proposer supplies the size, and delays its parts or the certificates.

**Fix.** Such a block raises only a suspicion. Strict rounds end once firms with a third of the power have failed in their latest turn, so at least one honest
proposer has. A turn fails with a large block that was slow to arrive, check or store, or with a round that is lost during a suspicion. A late certificate fails no turn.
During a suspicion each firm is excused one turn, or the honest firms whose failures confirm an overload would be demoted for them.

| Other option, not built | Why |
|---|---|
| Measure the node's own execution time | It misses congested links, and one full block that arrives at once is slow to execute |
| Require two such blocks in a row | Faulty turns often follow each other |
| Count only the batches outside any third of the power | Under a high honest load every block would qualify, and one firm's real flood would not |

**Cost.** A real overload is recognized after about 14 turns of 40 equal firms instead of one, and can lose that many rounds. A faulty firm can waste one turn in
4,096 heights without a demotion, at the price of a strict round.

24 validator processes on two shared cores were offered 60,000 transfers a second for 40 s, with blocks of 4 MiB. In three alternating runs they executed 11,900, 10,800 and 12,100 a second
before, and 11,000, 12,700 and 11,000 after. They lost 3, 4 and 6 rounds before, and 5, 7 and 10 after, including those of the start. No cluster of several machines was available.

**Tests.** `TestDelayedCertificateOfALargeBlockSuspendsNoStrictRound`, `TestOnlyLargeAndSlowBlocksOfAThirdOfThePowerSuspendStrictRounds`,
`TestLostRoundsConfirmASuspectedOverloadWithoutAComplaint`, `TestSuspectedOverloadExcusesOneTurnOfAFirm`.
