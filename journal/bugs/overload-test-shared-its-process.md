# The black-box overload test failed on a busy machine

**Found by** a search for one black-box failure after 61 s, which had left no log. That failure did not recur, and its cause stays unknown. A failed test now prints its logs.

**Symptom.** With eight or nine clusters on four cores, `TestOverloadWithCrashingEntryNodesGivesEachRowOneOutcome` failed after 203 s with "wait for the outcome of every submission".
The other four black-box tests took 200 s each instead of under 70 s.

**Cause.** The test offers three times the chain's capacity until its faults end, which takes about 6 s and half a core. It shared a process that had about that much with the
other four tests. The slower the faults, the larger the backlog, and the slower the process. The backlog grew to about 90,000 rows, and the chain can take only 61,200 in the two
minutes that the test waits.

**Failed attempt.** Run before the parallel ones, the test passed ten times in a row. A model reviewer found that this only gave it an easier environment, and did not show
the test to be wrong, so it was undone. With five clusters on four cores, the unchanged test passed three times of three.

**A cause in the SDK, fixed.** A model traced the backlog of a failed run: one client had signed 107,000 batches while all four had 11,000 rows acknowledged. The admission window of an idle client
was 16,384 rows on any chain, but this one takes 2,040 signatures within its reference window. The other batches expired, and were checked and signed again. The window is now at most
2 × `MaxBatch` × `max_block_signatures` rows. `TestSignedBacklogIsLimitedToTheSignaturesOfTwoBlocks` fails without that.

The test alone on one core of a busy host, with both builds at the same time on two cores, which were swapped for the second run:

| | Before | After |
|---|---|---|
| Rows acknowledged a second, of 510 | 268, 239 | 344, 327 |
| Signatures of one client for each of its rows, about | 3.6, 4.1 | 2.1, 1.8 |

**Cost.** None with the default `max_block_signatures`, or with a `MaxBatch` above 32. Otherwise a firm waits behind another firm of its client with fewer pending rows than before.
The limit uses the genesis's value, and assumes full batches, so it does not restrain groups under a large `MaxBatch`.

**Still open.** With all five black-box clusters on two cores the test fails with that fix too; `go test` runs two at a time there. Its load is open loop until its faults end, so once they take
about a minute, no chain of this capacity can drain the backlog in two. A process and session for each test did not help, and was undone: the validators were then starved instead, and
[their goodput fell](overload-lowers-goodput.md).
