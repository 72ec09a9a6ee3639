# What faulty peers could do to the data path

The first version was reviewed by reading, and each finding below was confirmed by a failing test before its repair.

| Finding | Repair |
|---|---|
| A proposer that showed a slice to one validator made it avoid its honest parents | Parents are judged on committed blocks only |
| The previous round's proposer used up the budget for rebuilding slices, or replaced their keys | A budget for each source of keys, and the later round's keys stay |
| 0.5 MB of stored batches retained 168 MB of padded messages | Stored bytes are copied |
| A firm filled its share at the proposer with early or expired batches, so the proposer dropped one that voters required | Early batches get half the space, and a full share is checked again |
| 66 peers could queue 200,000 signature checks ahead of an offered batch | Sources take turns by 4 KiB, not by message |
| A third of the validators claimed to be children: 23 more copies of all batches from each honest one, and true children displaced | Claims rank by how well the choice of parents explains them: 3.5 to 5 copies |

A stricter limit on distant children reached 3.3 copies, but refused honest ones where validators are spread out, and was dropped.

Judging parents later did not change the recovery from dropping relays much. In `simulate-load --fault drop` on the global network, seeds 4
to 9 had a p99 of 3.1, 4.6, 2.0, 2.7, 1.8 and 5.8 s before, and 2.4, 4.5, 1.5, 2.5, 3.6 and 5.6 s after. In the two worst, the trees take
about 10 s from the first dropped batch to heal, and afterwards no round is lost.

## Not repaired

- That recovery time, and [batches that only the proposer is sent](data-path-comparison.md#verdict).
- With 4 to 40 sites of very unequal size, up to 28 of 1,200 honest claims exceed a parent's 32 children. The limit above adds up to 10.
  Such a child gets nothing until it avoids that parent.
- By reading only: faulty peers can draw the whole pull budget, 48 MiB a second, from every validator. False roots are never dropped, and
  make an entry node send up to 24 copies. Nobody avoids a root that adds invalid batches to all the valid ones.
