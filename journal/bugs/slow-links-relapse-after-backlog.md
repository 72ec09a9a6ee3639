# On slow links, the latency rises again after an outage's backlog has drained

**Open,** without a test. Found by a model tester of the recovery.

**Steps.** 8 validators on 4 emulated hosts 40 ms apart, uplinks of 10 Mbit/s, 5,000 transfers a second with 5% in groups, for 160 s. Three validators are paused from second 10 to 30.

**Symptom.** The backlog has drained at second 60, at 8,000 to 11,000 a second. Without a further fault the p99 then rises from 1.5 to 11.8 s, and is normal again from second 135.
Two of three runs with short stalls instead also relapsed, to 6 and 10 s. Two controls on the same busy cores stayed below 2 s. Every row was paid, and the model checks passed.

**Cause.** Unknown. The nodes' windows ranged from 8,000 to 250,000 at the same time, and four rounds were lost without a fault. The guess is that a returning headroom lets a burst onto the links, whose late commit removes it again.
