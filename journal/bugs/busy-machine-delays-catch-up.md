# On a busy machine, a restarted validator needs more than 10 s to vote

**Open.** Found by [the runs on 200 validators](../time-table.md#after-the-work-on-recovery-and-saturation), where it took 20 to 48 s.

**Symptom on one machine.** With four validators on a core that the load fills to 60 to 85%, six that had missed 15 s were within one height after about 13 to 16 s, and with 0.5.0 after over 16 s.
On uplinks of 10 Mbit/s at 7,000 transfers a second, 20 missed seconds took 11 and 14 s. The 48 s were not reproduced.

**Cause.** A validator must execute the missed blocks before it can check a new one. If the load takes the share *u* of its machine or of the holders' uplinks, an absence of *t* takes *t u* / (1 − *u*).
No pacing adds to that: `TestCatchUpWithoutSpareCapacityIsBoundOnlyByExecution` allows 1.5 s beyond the execution.

**Attempts.** [The pause of catch-up is gone, and a site shares its downloads](../recovery-traffic.md). Skipping the signatures of certified blocks would save 7%. A snapshot avoids the execution, and is taken when it has half the bytes of the blocks;
when half of a site took a larger one on the cluster, its machines received 2.5 copies. [Jitter](jitter-keeps-restarted-validator-behind.md) no longer holds the holders at their floor.

**Test.** `TestValidatorsOnABusyMachineCatchUpWithinTenSeconds` is expected to fail: 10 s after an absence of 20 s, a simulated validator is 14 heights behind.
