# The benchmark's model check failed a correct chain with waiting rows

**Found by** a model that compared the CPU time of releases with `bench generate --wait-share 0.3`.

**Symptom.** On protocol 5, `zuvaro bench run` ended with "row 49707 has status waiting, but the model gives settled".

**Cause.** Protocol 5 queues a funded row if older rows that fit need its funds. The chain did so. The check did not know the rule, and its tests had no such row.

**Fix.** The check keeps each account's open rows, and accepts `waiting` for a funded row exactly under that rule. Results do not name the protocol, so it still accepts `settled` there.

**Test.** `TestCheckLetsAFundedRowWaitOnlyIfOlderRowsNeedItsFunds`.
