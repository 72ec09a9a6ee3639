# On slow links, the latency rises again after an outage's backlog has drained

**Found by** a model tester of the recovery. **Explained, and only in part reproduced.**

**Steps.** 8 validators on 4 emulated hosts 40 ms apart, uplinks of 10 Mbit/s, 5,000 transfers a second with 5% in groups, for 160 s. Three validators are paused from second 10 to 30.

**Symptom.** The backlog has drained at second 60, at 8,000 to 11,000 a second. Without a further fault the p99 then rises from 1.5 to 11.8 s, and is normal again from second 135.
Two of three runs with short stalls instead also relapsed, to 6 and 10 s. Two controls on the same busy cores stayed below 2 s. Every row was paid, and the model checks passed.

**Attempts to reproduce it.** The tester's script was not kept. The table has the highest p99 of a second after the drain, in seconds. Up to six runs shared six cores.

| Transfers a second; the two largest validators | Before | After the first fixes of [the collapse](slow-links-decay-under-overload.md) |
|---|---|---|
| 5,000; on two hosts | 1.9; 1.5; 1.4; 1.3 | 1.6; 1.4 |
| 7,500; on two hosts, after a pause of 10 s | 2.3; 2.0 | 2.2 |
| 6,000; on one host | 2.3; 3.4; 2.3 | 2.1; 2.2 |
| 7,200; on one host, from second 60 after a pause of 4 s | 4.1; 4.2; 4.5 | 3.8; 3.0; 5.1 |

**Cause.** The rises come every 20 s, with the workload's own peaks of a quarter above its mean. Each is a short overload of the busiest uplink, and needs no earlier outage. The windows differ
because only the sites with a full uplink know of it. No rise lasted as the tester's did. The collapse would explain that one, since the SDK stayed at foreign nodes for 30 s at a time, but that is an inference.

**What remains** is the start of each overload, which is the known issue [`overload-delays-quiet-firm`](overload-delays-quiet-firm.md).
