# Protocol 4 on the reference cluster

**Question.** One machine of 32 cores cannot give 200 validators their 160 cores, and its emulated network ends at 80 validators. So it cannot tell whether they carry
100,000 transfers a second, or 30,000 with a signature each, and what the wait is between continents. The smallest cluster that answers this is the reference one: 40 machines of 4 cores, and two for the load.
