# Above capacity, goodput falls and honest firms are demoted

**Found by** the benchmark at 35,000 signatures a second, and `scenario resource-exhaustion` with 200 validators on one machine. Neither run was repeated: both need a cluster or an idle machine, and the simulator's work takes no time. The causes below come from reading.

| Symptom | Probable cause | Test |
|---|---|---|
| 14,900 rows a second execute and 41% time out, though 27,000 hold | An entry node refuses only above 1 MiB of a firm's batches. 200 of them admit about half a million single transfers, 20 s of capacity, and send them all to every pool | `TestEntryNodeWhoseBatchesHaveLongWaitedRefusesFurtherOnes` |
| Honest firms with 15% of the power are passed over | A proposer that waits 500 ms for a processor looks like one that wastes its turn. The overload rule applies only after a large block has committed | `TestProposerThatIsShortOfProcessorTimeIsNotDemoted` |

Refusing by age alone would also refuse a firm whose one batch is censored or waits for a later height, so it was not done.

**Fix.** An entry node refuses a firm's batches while over 64 of them have waited 4 heights, and keeps a backlog that blocks pass over out of the other pools.
The first test passes. Goodput at 35,000 signatures a second was not measured again. The demotions are [partly open](saturation-demotes-honest-firms.md).
