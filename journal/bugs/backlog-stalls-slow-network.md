# On slow links, one large file stopped the chain

**Found by** a model tester of consensus.

**Symptom.** With 10 Mbit/s uplinks, a file of 300,000 rows stopped four honest validators for over 10 minutes, with the client gone.

**Cause.** A lost round made the next one larger: a firm's window grew with each slice, committed or not, and each proposer filled a whole block. Batches and answers to pulls were also sent again while the first copy was still queued, faster than the link drained, which starved the lower channels.

**Fix.** A window counts only the current round and the last committed block. From round 3 on it halves with each round, and blocks have 1 MiB and nothing in turn. The transport reports how long a send queue has been occupied; nothing is repeated into an occupied queue.

**Other options.** Smaller blocks and windows alone left gaps of 26 s, and in the simulation the entry node never caught up behind its own retries. Delaying a retry while earlier batches still came back did not end that. Refusing every pull on a congested link failed `TestValidatorsRouteAroundRelaysThatDropEverything`, because slow start occupies a queue too; so only repeats are refused.

**Cost.** After three lost rounds, a backlog waits for the next height. On real 10 Mbit/s links the longest time without a commit was 22 s, and 62,828 rows executed in two minutes (one run on a busy machine). That is far below the 2,500 a second that those links carry when the client keeps to that rate.

**Test.** `TestBacklogOnSlowLinksStallsNoHeightAndDrains`, at 4 and 10 Mbit/s.
