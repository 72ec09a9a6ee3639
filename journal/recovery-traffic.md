# The traffic of a recovery

**Problem.** On 200 validators at 60,000 transfers a second, a quarter of the power was wiped. [Blocks stalled](time-table.md#faults-at-the-limits) although the others were a quorum,
and 54 s later only half of the 100 voted. Validators that had been down for 15 s were still behind 15 s after their restart.

**How we knew.** 48 validator processes on 12 emulated hosts, four sites 40 ms apart, uplinks of 40 Mbit/s, 170,000 accounts and 10,000 transfers a second: a sixth of the cluster's load and links,
on 8 cores of a shared machine. The 24 validators of two sites, a quarter of the power, are wiped at second 50 and started at 53. A validator *is back* once it votes within one height of the chain, sampled every 2 s.
Its snapshots have only two or three holders, against ten on the cluster, and a chunk takes six times as long, so this setup is the harder one for the links.

## Causes

- A snapshot was preferred only 100 heights ahead, however large the blocks. So the wiped validators replayed the whole chain.
- Each took its own snapshot from one source, over one TCP connection, and started again after a timeout. Only regular snapshots were offered, which can be 200 heights old.
- What a node served followed its spare processor time, with floors of 8 and 16 MiB/s. Five validators exceed their machine's link with that, and priorities hold only within one connection.
- A validator that was far behind still became a root. Entry nodes sent it bundles that it could not check, and its site got none.
- Without spare processor time, catch-up paused to two blocks an interval, so it gained one block a second.

## The limit

At 60,000 transfers a second a block has 4.2 MB, and a snapshot with a full window 165 MB. One copy for each of 100 validators is 16 GB, or 40 s of the spare uplinks of 20 machines.
One copy for each machine is 8 s of them, and one for each site under 1 s, after which each returning machine sends about one copy within its site.
A block took 0.1 s of one core of the development machine, in a flat profile. On the cluster, machines with five returning validators and no other limit reached 2 blocks a second.

## Design

**One rate.** Every chunk for another machine waits for a turn. The rate follows probes to three peers, at other sites if possible, of which the first prompt answer counts: a queue at this node delays all three,
and a faulty or busy peer only its own. While a probe is overdue, only the floor is sent. The probe is a request for an object of an unknown kind, which 0.5.0 answers too.

**A required rate.** [Jitter looks like a queue](bugs/jitter-keeps-restarted-validator-behind.md), but only a queue grows without bound. So while a node serves catch-up below its required rate, only a delay above 200 ms lowers the rate.
The required rates of all validators add up to eight times the chain's byte rate: twice that rate each among 4 validators, and 168 kB/s each among 200 with blocks of 4.2 MB.

**Shared downloads.** A node tells its site that it is catching up, or which snapshot it takes, and later ones join that snapshot. Rendezvous hashing gives each chunk an owner on each machine and at the site.
Validators save their snapshots at 40 offsets instead of 200, so that each has several holders, and offer restart snapshots too.

**Other changes.** A snapshot is preferred to blocks of twice its bytes. A node that is far behind leaves the relay trees and fetches no shards, and backfill yields to its site's catch-up for 20 s.
The pause of catch-up is gone; its gain had never been measured.

| Rejected on paper | Why |
|---|---|
| The repair budget of pulls and retries, an eighth of the useful bytes | Catch-up needs a multiple of them. That budget bounds copies, and this rate what is sent once. Pulls do not wait for it, and their queue lowers it |
| The kernel's round trip of the served connections | The client can raise it, and the simulator and proxies do not show it |
| [Whole blocks from the tree parent](returning-validators.md), as before | A root sends eight copies of a block before any child can use it, and snapshots would need a second mechanism |
| The required rate as an unconditional floor | On a slower uplink, only the clients' windows would bound the queue |
| Learning the jitter from probes at the floor | Nodes that share an uplink would learn each other's queue as jitter, and raise each other's threshold |
| A manifest of chunk hashes, to blame a member | No certificate covers it, so it only moves the trust to one holder |
| Skipping the signatures of certified blocks | They were 7% of a catch-up, and their check is what stops a node at an invalid block of a faulty quorum |

## What each change gains

Seconds, over the whole run of 86 s. Every model check passed. The first two rows alternated. The later rows also have 13 more minutes of unrelated commits, and other work often used these cores too.

| Build | p99 | The last of the 24 is back |
|---|---|---|
| None of these changes | 13.9, 5.0, 7.1 | None is back after 33, in all three |
| All but the last two fixes of the block size's estimate | 1.7, 2.3, 1.7 | 19, 21, 31 |
| **All** | 1.9, 2.9 | 19, 19 |
| All but the one rate | 4.1 | 13 |
| All but the shared downloads | 2.5 | None after 33 |
| All but leaving the trees | 2.8 | 23 |
| All but the choice by bytes | 2.1 | 25 |

The last four rows are single runs, and the last two are within the noise. The rate costs the returning validators about 6 s on these links.
Earlier builds had runs in which half or more were not back after 33 s; their causes are among the wrong guesses.

| Other cases | Before | After |
|---|---|---|
| 12 of 48 are paused for 15 s and restarted: the last is back; p99 | 9, 9; 1.9, 2.5 | 5, 5; 1.7, 1.8 |
| 8 of 48 are wiped and started on this build, and the others run 0.5.0: the same | | 15; 1.3 |
| The cluster, F1: validators that vote 20 s after the restart of 118, of 200 | 93, with the first version of sharing | 191; 161 after 14 s |

That run of F1 had a p99 of 3.6 s against 1.7. The rise began 6 s before the restart, but half of the returning validators also took a snapshot, as described below. No cluster run of F1 or F5 with the final build was analysed here.

## Wrong guesses

- **That pacing would be enough.** By itself it left a p99 of 6.3 s against 12.8, and nobody came back (one run each, wiped at second 60).
- **That a failed request shows a faulty source.** A commit proof waited behind chunks and timed out. Its node then chose by power alone, and 24 validators took seven snapshots.
  Proofs now skip the turns, and the first two such failures are forgiven.
- **That a site's machines are equally fast.** On the cluster the hosts took 43% of two machines of ten. Each block needed chunks from them, so the site got one block a second with half of its processors idle.
  A member that trails by over four heights is no longer asked, and late chunks are requested again in parallel. With one machine of three at a fifth of the speed, 40 simulated blocks take 11.1 s instead of 26.7; executing them takes 8.
- **That a late member is a slow one.** When the holders were the bottleneck, members bypassed each other and loaded the holders further: 2.2 simulated copies for a site, and 1.1 once the common wait no longer counted.
- **That one block shows the size of all.** On the cluster, a block of several intervals made half of a site take a snapshot, and its machines received 2.5 copies. The estimate is now a median of five, and a start waits for it.
- **That the wiped validators' own requests cause the stall.** In one run it began before them, while their surplus roots doubled the entry nodes' traffic.

## What remains

- **A restarted validator is bound by its processors.** At 2 to 2.7 blocks a second it gains under two a second, so 10 s after 15 s of absence are out of reach with five on four cores.
- A member or holder that sends false bytes is not identified. Its site then fetches from single sources for 30 s, at the sources' rate.
- Backfill is not shared, so each wiped validator takes the whole history.
- A holder among hundreds has a small required rate, above which jitter looks like a queue. [Long jitter and empty blocks](bugs/jitter-keeps-restarted-validator-behind.md) were fixed later.
- The salt key of backfilled results is not authenticated where no outcome uses it. A false one changes no proof, but `requireCompleteHistory` compares it, and failed on one of 150 further seeds. [Fixed since](bugs/faulty-peer-poisons-archive.md).
- Holders on 0.5.0 neither pace their uplinks nor serve shared blocks.
- A shared snapshot stays in memory until it is installed, beside the state that is built from it.
