# Validators that return together stall the chain, and hardly gain on it

**Found by** the runs F1, F3, F5 and F7 of [the time table](../time-table.md#faults-at-the-limits).

**Symptom.** While a quarter of the power recovered from empty disks at 60,000 transfers a second, blocks stalled and 7% of the rows timed out. After 54 s half of those validators voted.

**Cause.** They replayed the whole chain, or took a snapshot each, from sources whose lowest rates exceeded their machines' uplinks. Meanwhile they were roots that relayed nothing.

**Fix.** [One rate that follows the uplink's queue, downloads that a site shares, and no role in the trees while far behind](../recovery-traffic.md).

**Cost.** A source starts at 1 MB/s for a distant client, and takes about half a second to reach its highest rate. On a busy machine or link, backfill can fall far below the former 8 MiB/s.
A fortieth of the validators now save a snapshot at the same height, and a tenth a restart snapshot.

**Test.** `TestServingFillsASharedUplinkWithoutDelayingVotes`, `TestWipedValidatorsDownloadOneSnapshotOnceFromTheOthers`, `TestSlowMachineDoesNotHoldUpItsSite`
and `TestDetachedValidatorsHaveNoRoleUntilTheyReturn`.
