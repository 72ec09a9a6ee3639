# A stall at the stop for protocol 4 filled the memory

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** While half of the power ran 0.4.0 with the stop's name, a node passed 31 rounds a second. Its heap grew by 2.5 MB a minute, which is 3.6 GB a day.
- **Cause.** Each release refuses the other's blocks, and a refusal ends the round at once. The growth followed the rounds; it was not profiled.
- **Fix.** At that stop, a round from 16 on lasts at least a second. The upgraded validators hold a third of the power in such a stall, so no round ends without them.
- **Result.** One round a second, and a heap of 6.1 MB after one minute and after two. The chain resumed 3 s after the other half had upgraded. One run each.
- **Cost.** Up to a second for each lost round while such a stall ends. A stall still takes about 1.4 kB for each round.
- **Test.** `TestLateRoundsAtTheStopForProtocol4LastASecond`.
