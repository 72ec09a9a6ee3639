# Restart time

**Problem.** In the [fault run](fault-runs.md) a restarted validator needed up to 14.6 s to vote (target 10 s), and commits
resumed 9 s after a total power loss (target 5 s). A start executed up to 200 blocks again, at 50 ms each.

All figures are from one 32-core machine that other work kept overloaded (load average 60 to 120).

## Rebuilding the state

| Option | Result |
|---|---|
| A snapshot every 50 heights | Not built at first; see [Restart snapshots](#restart-snapshots). 200 validators on one disk would write 232 MB a second instead of 58 |
| Checkpoints of balances and new references only | Not built. Every 50 heights they add about as many bytes as a whole snapshot every 130, and a second format |
| Snapshots by work done | Not built. At 150,000 transfers a second a snapshot has 380 MB, so more of them cost most where the processor is scarcest |
| Execution without Merkle roots | Not built. Lookups, execution and decoding are still about half of a block's cost |
| **Stored statuses; one tree at the end** | Chosen. It writes nothing more and changes no format |

The log already holds each block's statuses. A start adds the settled amounts in place, collects the window's keys and
executes only the settled actions. The snapshot is still checked by itself first, so no rule runs on unverified bytes. The
last state root covers everything that the blocks changed; if it differs, the node executes them as before. In 1,500
simulator seeds, that happened only where a block was unreadable.

The data: 20 validators, a million accounts, a snapshot with a full window and 3.0 million later transfers on every node,
which is the worst phase for all at once. One start on one core, with the files in the page cache, three runs each
(only those of the second row alternated):

| Step | Before | After |
|---|---|---|
| Account lookups in loops without branches, so that their cache misses overlap | 2.7 to 3.3 s | 2.1 to 2.2 s |
| No keys for heights that expire before the tip, and no table for the snapshot's window | 1.6 to 2.3 s | 1.3 to 1.4 s |

All 20 started together with a cold page cache, five on each four cores, old and new alternately. The load generator did not run.

| | Execution | Stored statuses |
|---|---|---|
| State rebuilt, median node | 9.1, 8.0, 8.4 s | 3.1, 2.9, 2.9 s |
| First commit, median node | 9.5, 9.0, 8.9 s | 3.4, 3.1, 3.4 s |
| Last node votes | 11.2, 10.4, 10.5 s | 4.5, 3.8, 4.4 s |
| Largest user time; largest resident size | 7.1 s; 240 MB | 2.0 s; 190 MB |

## Restart snapshots

**Problem.** After a power loss on all machines, commits still took 4.8 to 6.9 s to resume. Five validators on three or four cores
are bound by the processor, so only less work helps. The profile of a start with 2.8 million transfers to replay was flat:

| Step | Share |
|---|---|
| Reading and decoding the blocks | 30% |
| Applying their results | 32% |
| Loading and checking the snapshot | 17% |
| The second tree, and the window's table | 17% |

**Roofline**, estimated for a million accounts and 1.8 million references: reading 58 MB takes 0.02 s, hashing the window 0.03 s, two
million tree nodes 0.12 s and 2.8 million table insertions 0.06 s. That is about 0.25 s with no block to replay, against 1.4 to 2.2 s measured.

| Option | Result |
|---|---|
| **A snapshot for restarts at each quarter of the interval** | Chosen, now that a snapshot [no longer stalls the log](log-sync.md#snapshots-on-the-same-disk). It has the same format and the same checks |
| A default interval of 50 | Not built. Peers and queries would lose each snapshot four times as early, and idle chains and slow disks would pay too |
| Storing each height's references once | Not built. By estimate it saves a fifth of the snapshot writes at 15,000 transfers a second and most at 150,000, but needs a second file layout |
| **Rehashing only the changed accounts** | Chosen |
| Skipping the snapshot's own tree | Not built. It would save 17% of what remains, but rules would run on unverified bytes |
| Reading the next block on a second goroutine | Dropped. At 150,000 a second on four cores: 3.8 and 5.1 s against 4.0 and 5.3 s, for a quarter more processor time |
| Updating the tree beside the window's table (commit `fe94e6e`) | Reverted. That step took 145 to 393 ms against 160 to 385 ms |

Each change by itself. The time is that of `replica.Open` with a cold page cache, three alternating runs on the same data.

| Case | Before | Restart snapshots | And only changed accounts |
|---|---|---|---|
| Five validators at once on three cores, 15,000 a second, 71 to 181 blocks after their regular snapshots: the slowest | 3.0, 2.8, 3.0 s | 1.5, 2.2, 1.6 s | 1.5, 1.9, 1.4 s |
| The same: user time of all five | 7.4, 6.5, 7.3 s | 3.4, 3.9, 3.4 s | 2.8, 3.2, 2.8 s |
| One on four cores, 199 generated blocks of 150,000 transfers | 14.8, 12.4, 15.0 s | Not measured | 5.3, 5.4, 5.3 s |
| One on four cores, 10 million accounts, 48 blocks after a regular snapshot | 4.4, 4.6, 3.1 s | 3.9, 4.6, 2.5 s; none was due | 2.6, 3.0, 2.1 s |

Under load: five validators on three cores, a million accounts and 15,000 transfers a second. All were killed three times in a run, kept down
for 12 s, and restarted with a cold page cache. One run for each build, with the same client; both passed the model check.

| From the first process start | Before | After |
|---|---|---|
| First commit | 4.9, 2.6, 4.7 s | 2.8, 2.4, 2.3 s |
| Last validator votes | 4.9, 2.4, 4.8 s | 2.6, 2.1, 2.1 s |

**The cost** is up to four times the snapshot writes: 1.2 MB a second at 15,000 transfers a second and 7.6 MB at 150,000, and one more
snapshot on the disk. A restart snapshot is therefore skipped while few blocks have accumulated, and canceled when its chunks are slow.

**A late starter.** Wrong guess: its downloads time out while its peers work off the backlog. With four validators on two cores at
30,000 transfers a second, one started 4 s after the others, three times. It voted 1.4 to 2.1 s after it had rebuilt its state, so
catch-up was not changed. The 15.2 s of the fourth fault run did not recur, and remain unexplained.

**Catch-up.** A wiped validator on four cores fetched 300 blocks of 15,000 transfers from three idle peers at 565,000, 545,000 and 581,000
transfers a second. The code before these changes reached 625,000, 564,000 and 543,000.

## From the start to the first commit

**Duplicate handshakes.** Wrong guess: links cost little beside replay. Nodes that start together dialed each other, so every
link took two TLS handshakes, which were 61% of the processor time until the first commit. Now one side of each pair dials
first. 100 idle validators, five a core, medians of three runs:

| | Both sides dial | One side first |
|---|---|---|
| Processor time of a node, from its recovered state to the first commit | 0.28, 0.29, 0.26 s | 0.17, 0.17, 0.17 s |
| Wall time of the same | 1.5, 1.7, 1.6 s | 1.0, 1.0, 0.9 s |

Linking during the replay was not built: a proposer that is linked but silent costs a proposal timeout, an unlinked one nothing.

**A fenced proposer.** A validator that finishes its fence after the others is fenced in the rounds in which they can vote
again. As their proposer, it made them wait for the timeout. It now abstains. In 40 simulated restarts of 30 validators
40 ms apart, the slowest first commit after the quorum's return fell from 2.37 to 0.69 s; the median stayed at 0.32 s.

The fence's grace period is unchanged. It delays only a start at which the quorum needs the node's own power.

## A bare quorum after the fence

200 validators on 40 machines were killed and started with cold caches, under load. Seconds after the start of the processes:

| Event | Time |
|---|---|
| Two thirds and nine tenths of the validators have started | 2.3, 2.95 |
| Round 1, round 2 | 3.1, 3.45 |
| The proposal of round 2 | 4.0 |
| Half, nine tenths and all of that round's voters have checked it | 4.9, 5.3, 7.0 |
| Round 3, its proposal, its commit | 5.7, 6.0, 6.4 |

**Wrong guess:** that the fence's two rounds are the cost. They took 0.35 s. But they pass as soon as a bare quorum has its fence, and whoever completes it later is fenced two rounds further. Only 129
validators could vote in round 2, so the round needed nearly every one of them, on machines that handshakes and the clients' backlog saturated.

| Change | Effect in the simulator |
|---|---|
| A validator keeps its fence's round open while a sixth of the power is unlinked and links still arrive within 250 ms, for up to 1 s | See below |
| The first proposer awaits the locks of a quorum, not of all, unless it has seen a proposal | Saves its whole wait, of 80 ms and a round trip, if one validator is slow |
| A validator that voted for the parent confirms to all collectors. Before, being fenced in the next round 0, it left out the proposers, and in a large set everyone | Saves a retry of 200 ms and more in a large set |

40 simulated validators, 20 ms apart, 16 seeds a row, with all three changes. Work takes no time there, so the table shows the wait's cost and not its gain.

| Starts spread over; then links over | Decided in round 2 | The power that could vote in it | Mean time to the confirm certificate |
|---|---|---|---|
| 0; 1.5 s | 4, now 16 | 79 to 90%, now 95 to 100% | 1.49, now 1.48 s |
| 1 s; 1.5 s | 9, now 14 | 71 to 88%, now 83 to 100% | 2.07, now 2.14 s |
| 2 s; 0.5 s | 10, now 9 | 67 to 83%, now 73 to 85% | 2.12, now 2.15 s |

On the 40 machines, one real power loss with these changes and faster starts had its first commit after 4.75 s and the confirm certificate after 4.87 s, against the target of 4 s. Half of the validators had started after 2.1 s and nine tenths
after 3.5 s, which is when round 1 began. 138 could vote in round 2, which was lost in 0.4 s, and round 3 took 0.7 s. With one run before and one after, the wait's own gain is not shown: the slowest starts now set the time.

A recorded run with 24% of the power withholding its votes resumed only after 6.8 s. One honest validator was fenced through round 3, which so had no quorum, and as an unfiltered round awaited its decision timeout of 5 s.
Up to three rounds above its own fence, a validator that has seen a timeout now ends a round without a polka as early as a filtered one (`TestRoundsThatALateFenceLeavesWithoutAQuorumEndEarly`).

| Option | Why not |
|---|---|
| A lower fence for a late validator, from its peers' reports of how long they stood at their earlier position | Safety would rest on clocks, which a paused virtual machine breaks |
| Trusting the signer mark | A restored machine image rolls it back too |
| An empty first block, which frees all validators before the backlog | Not built. By estimate it gains as much for receipts as the wait, and needs a backdated block and an exemption from the complaints about omissions |

## A healed partition

20 nodes of `internal/network/p2p` in a network namespace whose routes dropped all packets. Seconds until all links were up again,
one run each. A connect that began during the outage never seemed to succeed there, which overstates the first row.

| Outage, s | 6 | 7.5 | 9 | 10.5 | 12 | 13.5 | 15 | 16.5 |
|---|---|---|---|---|---|---|---|---|
| A burst skips connects in progress | 2.2 | 0.8 | 3.3 | 2.5 | 3.4 | 3.1 | 3.2 | 3.1 |
| It replaces them | 2.1 | 0.8 | 0.3 | 1.0 | 0.5 | 2.2 | 1.6 | 2.3 |
| **An inbound link also starts one** | 2.1 | 0.6 | 0.2 | 1.0 | 0.2 | 1.3 | 0.1 | 0.2 |

With whole nodes at 15,000 transfers a second, the first commit came 0.8 to 3.0 s after the heal with the first row and 0.9 to
1.9 s with the second, which is within the noise. Up to 1.3 s of it is the first block, which can hold the whole backlog.

## A wiped validator

Catch-up went on during a snapshot's download, and executed blocks that the snapshot then replaced. Five wiped validators on
four cores, a snapshot of 21 MB and blocks of 13,000 transfers from height 1, three runs each:

| Catch-up during the download | Last one votes | Processor time of each |
|---|---|---|
| Continues | 4.1, 3.6, 3.6 s | 3.2, 2.8, 2.8 s |
| Starts no download, but applies the 16 blocks in hand | 2.6, 3.4, 2.8 s, against 3.9, 2.6, 3.2 s in that series | 2.0 to 2.6 s |
| **Suspended after one block** | 2.1, 2.4, 2.1 s | 1.4, 1.5, 1.4 s |

## All changes, under load

One `zuvaro bench run` with faults: 20 validators and the load generator on 17 cores, a million accounts, 15,000 transfers a
second, a warm page cache. Every transfer got a receipt, and the model check passed. Times are from the start of the processes.

| Fault | Result |
|---|---|
| Three killed near height 153 | They vote after 2.8 to 3.8 s |
| Five wiped near height 167 | They vote after 6.4 to 6.7 s |
| All killed at height 197 | The first commit after 3.1 s, receipts within 4 s, the last first vote after 4.9 s |

## Log and links at a high rate

With seven validators at 120,000 transfers a second, `internal/storage/store` took 1.0% of a node's processor time and `internal/network/p2p`
1.6%, system calls included. Neither was changed.
