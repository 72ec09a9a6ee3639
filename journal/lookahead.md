# Checking pooled bundles while the validators vote

**Problem.** At saturation a validator checked a block's slices, and then idled for 300 to 400 ms while the votes and the next proposer's first cut travelled.
The next block's bundles were already in its pool. With a signature for each row, decoding, verifying and preparing them is half of its time.

**Design.** Those three steps depend on no state. `assembly.lookahead` runs them for pooled bundles, oldest first, in one job of 64 to 128 KiB at a time, and only while no slice
and no mempool job is being checked. A slice takes the results by the bundles' digests, and computes the rest. It waits for a job that has one of its bundles, so nothing is verified twice.
It still checks attesters and signers under its own height, and asks the signature cache, so no verdict depends on the lookahead.

| Risk | Rule |
|---|---|
| Slices look cheap under a light load, and the first full block overshoots | The budget counts a bundle's early time when a slice takes it |
| Bundles that no block takes lower the budget, or fill the memory | Their time never counts. Results are bounded by half of the block budget, and expire after 3 s. Expired ones keep their space for some seconds |
| A relay sends forged bundles, or the node lags | One refused or far-ahead bundle mutes its source for 1 s |
| A batch is displaced from the signature cache before its slice: by counting, 16% after a second at 45,000 a second | A second table remembers whole bundles |

The lookahead pauses while a block's result is computed, because the commit waits for that.

**Measured.** On the cluster at 170,000 transfers a second it did two thirds of all decoding, verification and preparation. Its gain in goodput there was not separated from other changes.
With half of five validators changed, and then the other half, their processor time differed by 0.5%, but [a later series](shared-cores.md#totals) suggests a few percent. Where no core is idle it gains nothing: ten validators and
their load on six cores, 40 ms apart and with a signature for each row, executed 27,400 a second without it and 27,800 with it, in one run each.

In the simulation of eight validators on one core, offered five times their capacity without admission, five seeds executed 11,100 to 12,100 a second without the lookahead. With it they executed 10,700 to 11,300,
and three lost a round: the simulator had charged the jobs' time only after they measured it. With the time measured up to a job's end, and with the bound by the budget, none lost a round, at 10,900 to 11,200.
So a shared core that is never idle loses about 6% to checks of bundles that no block takes.

At first a slice copied all its prepared rows into one buffer, which allocated 30 bytes a row. Execution now copies 256 rows at a time.

**Not built.** Letting every mempool verify its pool, as a proposer's does: its maps cost about 1 µs a batch, and it neither prepares nor passes on what it decodes.
[Streaming the next block during the votes](saturation-scheduling.md#streaming-during-the-votes) changes the protocol, and needs a prediction of the proposer.
