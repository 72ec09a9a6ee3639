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

## Still open

The last is that one failing run. The others come from reading, and the simulator's adversary does not try them. Each has a test in `known_issues_test.go` of the mempool.

| Case | Why it is not fixed |
|---|---|
| Roots drop a batch that exceeds the announcement budget: 6 KiB with 200 validators | Without relays, the entry node would send 200 copies of up to 512 KiB within 100 ms |
| Roots drop a batch, and the proposer shows a slice with it to the entry node alone | The entry node would have to announce every batch, which is a message for each pair of validators every few batches |
| A block is due at once, and the batch exceeds the 32 KiB of offers to the next proposer; or its proposal preceded the parent's commit | A voter cannot tell the second from its own lag, and refusing would demote honest firms. More offers would make the next proposer pull a backlog twice |
| A block is due at once, and its parent has changed who proposes it | The offers went to another validator. Offering to the new one when the parent is checked would often be too late, and making every late proposer wait for offers would slow each late height |
