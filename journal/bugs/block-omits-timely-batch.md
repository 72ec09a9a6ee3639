# A block omitted a batch that was admitted in time

**Found by** the simulator. The promise had been narrowed for it, and the checker allowed three round trips instead of two and a half.

**Symptom.** A faulty proposer's block committed without a batch that was 0.5 to 1.3 s old when the block was due.

| Cause | Fix | Test |
|---|---|---|
| A root echoed the batch to its entry node alone, which then did not announce it | A batch is announced unless a slice holds it | `TestBatchThatARootEchoesOnlyToItsEntryNodeBindsTheProposer` |
| Slow echoes of earlier batches postponed the announcement | Its age is constant: 240 ms, and passes are 50 ms apart, which fits the bound at a round trip of 100 ms | `TestSlowEchoesOfEarlierBatchesDoNotPostponeAnAnnouncement` |
| Passes ended with the proposal. A slow decision of a backdated block made the next one due at once, and bound by nothing | Passes continue, for the next proposer | `TestBatchAdmittedAfterAProposalBindsTheNextBlockThatIsDueAtOnce` |
| A new round forgot the offers to the next proposer | It keeps them | `TestOffersOfALostRoundBindTheNextHeight` |
| An early block whose parts were withheld answered only for the time of its proposal | It counts as cut when it is checked, if that is before its due time | `TestEarlyBlockWithLatePartsCountsAsCutWhenTheyArrive` |

The checker now allows two and a half round trips. A temporary variant of the timely runs had 2.5 times the batches, and an adversary that always censors and mostly proposes at once. Of its 5,943 runs, 37 failed before these fixes and those of [the complaints](honest-proposer-gets-complaint.md), and 1 after. Honest proposers lost 31 and 19 rounds.

**What the fix broke.** A voter that learned of a commit late had gone on making offers after the next proposer's cut, and refused that honest block. It now judges a block that was already due by when the proposal arrived (`TestLaggingVoterJudgesABlockByTheArrivalOfItsProposal`).

**Cost.** In `simulate-load --validators 60 --rate 2000` on the global network, broadcast messages rose from 66 to 71 a validator and second, and p99 from 1.26 to 1.29 s (one run each). More announcements where slices take over 240 ms to come back, within a second budget of 2 MiB a second. Validators verify, in each slow height, up to 512 batches that missed the cut.

## The remaining causes

The last of these was that one failing run. The others came from reading. Each of the tests failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| Roots drop a batch that exceeds the announcement budget, 6 KiB with 200 validators | The budget for copies that might be pulled is 16 times as large. A smaller one counts only batches that a third of the power has pulled, so faulty validators cannot use it up by pulling | `TestLargeDroppedBatchBindsTheProposer` |
| Roots drop a batch, and the proposer shows a slice with it to the entry node alone | Every uncommitted batch is announced. One that has echoed and is in a slice goes only to the smallest quorum | `TestDroppedBatchThatOnlyItsEntryNodeSeesInASliceBindsTheProposer`, `TestBatchThatOnlyItsEntryNodeSeesEchoedAndInASliceBindsTheProposer` |
| A block is due at once, and the batch exceeds the 32 KiB of offers to the next proposer | That limit is gone; a round's limit of batches remains | `TestLargeBatchBindsABlockThatIsDueAtOnce` |
| Its parent was decided after round 2, or by a proposer without a link, so nothing was offered | Such rounds still make offers to the next proposer | `TestBatchAdmittedAfterTheStrictRoundsBindsTheNextBlockThatIsDueAtOnce` |
| Its proposal preceded the parent's commit, which a voter could not tell from its own lag | A proposer sends the parent's certificate ahead of its proposal to those that have not confirmed it. In protocol 3 a proposal counts from that certificate | `TestProposalThatPrecedesASlowParentsCommitAnswersForLaterBatches` |
| Its parent has changed who proposes it | In protocol 3 that proposer waits 160 ms and two round trips for offers | `TestUnpredictedProposerOfABlockThatIsDueAtOnceAnswersForOlderBatches` |

In 5,000 further runs of such a variant, 1 omitted a batch before these fixes and none after. Honest proposers lost 12 and 15 rounds.

**What the fix broke.** `TestBacklogOnSlowLinksStallsNoHeightAndDrains` failed at 4 Mbit/s. With other seeds it had failed before too: 3 of 10 left batches
to expire, because the entry node queued whole slices behind their own batches. A congested link now gets no announcement and no whole slice, and all 10 drain.

**Cost.** `simulate-load`, one run each, before and after. The drawn loads differ slightly.

| Run | Broadcast messages a validator and second | Bytes between sites, kB a validator and second | p99, s |
|---|---|---|---|
| Local, 100 validators, 15,000/s | 120, 168 | 113, 113 | 1.01, 1.01 |
| Global, 60 validators, 2,000/s | 75, 84 | 11, 11 | 1.24, 1.32 |
| Global, 60 validators, 15,000/s | 130, 171 | 38, 39 | 1.26, 1.28 |
| The same with `--fault drop` | 191, 192 | 221, 225 | 4.31, 3.00 |
| Global, 40 validators, batches of 2,500 rows (37 and 49 of them) | 23, 37 | 50, 254 | 1.72, 1.61 |
| Regional, 20 validators, 80,000/s | 173, 224 | 508, 527 | 1.09, 1.09 |

## Still open

Batches beyond the budgets are not announced: with 200 validators, over 41 KiB at once, over 160 KiB a second, or over 41 KiB a second that the roots do drop.
They bind a faulty proposer only if a tree delivers them. Without relays, a firm's share of 410 KiB would have to reach 134 validators in about 90 ms, which takes an uplink of 5 Gbit/s.
Without a budget, a large file on a distant or slow link would fill an honest entry node's uplink, and delay its votes. Erasure coding over all validators would fit, but adds a hop
to the bound, and was not built. `TestDroppedBatchBeyondTheAnnouncementBudgetBindsTheProposer` is expected to fail.

**Attempts.** In one simulated run each, 200 validators had uplinks of 1 Gbit/s, and every root dropped a batch of 151 kB. At the promised age, 67 must refuse its omission.

| Rule | Refusals: local, regional, global network | MB sent by all |
|---|---|---|
| The present one | 1, 4, 2 | 1 to 3 |
| The entry node announces without the budget for copies | 2, 53, 98 | 30 to 32 |
| It offers the batch to 14 validators, and each that pulls it does the same | 199, 60, 97 | 143 to 194 |

Neither keeps the bound on every network. With the second, any faulty validator could also make the others send a thousand times its batch. Neither is in the product.
