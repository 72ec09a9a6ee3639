# The wait while machines fail

**Problem.** Between continents, a silent cut-off of four of 40 machines gave a p99 of 3.3 s, against a target of 2 s. A healthy row waits up to 1.5 s, and 1% of a minute is 0.6 s of rows.
So one fault may delay a block by about 1.1 s. On the cluster, single heights after a cut took 2.1 to 3.1 s, and two after the return 1.8 and 2.3 s.

**Method.** `simload.Cluster.CutOff` drops messages, closes a link 4 s after its first loss, and moves clients after 200 ms. A cut at a random time rarely hits a proposer, so the
cuts here were aimed: the four machines include the largest firm's and that of the current, or the next, height's proposer. 40 validators, 30 batches a second, 15 s and the return, 24 seeds.
The p99 is scaled to a run of 60 s. Work takes no time there, and a healthy run has 1.22 s.

## Each wait

| Wait | Before, between continents | Rule now |
|---|---|---|
| A proposer vanishes in its own round | The first probe waited for the parent's whole decision time, 300 ms of it only distance, and its timeout grew with that | `loadDelay` excludes two round trips, and counts only own work or three slow heights. The probe's timeout overlaps the round trip |
| It vanishes near its due time | No probe, so the round's deadline | A steady stream is probed at any time |
| The next proposers are gone too | Probed once the first answer was overdue | Probed with the first, five rounds and the next height |
| A proposer vanished a height or two earlier | Found only after a lost round | Probed when participation data lacks it. Its round then ends before the block is due |
| The next proposer waits for locks | A round trip and 40 ms, since the silent validators still look linked | No wait if no round had a proposal. Whoever has prevoted says so before its timeout |
| A returned proposer is catching up | It answered probes, and got the time of one that lacks only the parent | It loses its filtered rounds until a block lists its confirm |
| Hung proposers after a restart | Probed only after the fence | The fence's question is the probe |
| A proposer's processors trail the quorum | A late or small block | It passes its turn |

Failed collectors are in [vote-groups.md](vote-groups.md), and failed relays in [the network's faults](../docs/network.md#faults).
