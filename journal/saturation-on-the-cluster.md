# Saturation and recovery on the reference cluster

**Questions.** One machine has neither the 160 cores nor the 40 links of 200 validators. What do they wait for at saturation, where does the kernel's time go, and does the chain recover from the faults F1 to F7 of
[the time table](time-table.md)? The smallest cluster that answers this is the reference one: 40 machines of 4 cores, and four of 8 for the load.

Do 1,000 validators keep a p99 of 2 s at 30,000 transfers a second while a tenth is cut off? That takes 250 machines of 4 cores, for three runs.
