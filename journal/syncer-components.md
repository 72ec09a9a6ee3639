# Splitting the syncer

**Problem.** `blocksync.Syncer` had 137 methods for nine state machines, and each could reach every other's fields. The download layer changed
catch-up's window, the epoch proofs kept their counter in catch-up's state, and serving shared a struct with subscribing. Shard transfer and a parallel
backfill would have added two more.

| Option | Result |
|---|---|
| A package for each machine | Not built. They share the peer table, the downloader and the wire format, all of which would have to be exported |
| Narrow interfaces between the machines | Not built. Each would have one implementation, and the tests drive the whole syncer through a simulated network anyway |
| One type for each machine, in one package | Chosen. Each embeds `services` (the local chain, the peers, the downloader), and has a field for each other machine that it uses |

The result had 15 types of at most 16 methods. Listing the dependencies showed two cycles, which became callbacks: the downloader reports timeouts
and invalid certificates, and catch-up asks whether state sync has priority.

**Check.** The simulator folds every message and its time into a digest. Those of 150 seeds were the same before and after, so not even the order of
random draws changed. All changes of behaviour came in later commits.
