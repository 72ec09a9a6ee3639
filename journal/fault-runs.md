# Fault runs on separate machines

An independent check of the [guarantees](../docs/guarantees.md), by a model that wrote none of the code. The method is in
[testing.md](../docs/testing.md#recorded-fault-runs).

## The first run

It ran on commit `c9bf05a`.

### Setup

200 validators on 40 four-core virtual machines in four sites 40 ms apart, a million accounts, and 15,000 transfers a
second for 480 s from an eight-core machine. The recorder saturated that machine after the longest outage. The machines'
processors differ, and their network costs CPU.

| Fault | Extent |
|---|---|
| Power loss of all servers | One command froze every validator within 0.21 s. Unsynced writes were then dropped in 13 steps over 10.6 s, and all disks were audited before any restart |
| Power loss of one server | Four times, 1.4% to 11.3% of the power |
| Pause | 14% of the power for 12 s |
| Slow disks | 21% of the power, 100 operations and 10 MiB a second, for 35 s |
| Partitions | 11% for 30 s, during the slow disks; 53% against 47% for 20 s |
| Lost disks | Four wiped validators, and one replaced machine with five |
| Faulty validators | Seven test kit processes with 9.2% of the power. They omitted evidence, flooded permutations of 42 offenses with forged accusations, and each was given one double vote to send. An uncommitted program wrote their plan |
| Twinned keys | One of those seven and one further validator also ran on a second machine |

### Results

| Promise | Result |
|---|---|
| Evidence names no honest validator | Kept: the lists of 199 validators name exactly the seven faulty ones. A twinned key's process halted itself four times, and none was named for it |
| An offense commits once, within 20 heights | Kept: the 42 flooded offenses in three consecutive heights, and each double vote in the height in which it was sent |
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `valid_receipts`, `complete_record` | Kept: 7,304,412 acknowledged rows, 241,383 repeats, 140,504 groups and a million final balances |
| `current_reads` | Kept: 9,501 balance reads and 395 lookups |
| `durability` | Kept: after the power loss, each of 165 acknowledged heights was on all 200 disks; at the end, each of 376 on at least 98.9% of the power |
| `quorum_required` | Kept: none of the 338,283 rows first sent without a quorum was acknowledged within its outage |
| `no_evidence` | Fails, so `check` exits with 1. It assumes that all validators are honest; the first row replaces it here |
| Conflicting commits yield evidence | Not exercised: faulty power was under a third |

### Times

From the end of the partition, or from the start of the process.

| Measure | Result | Target |
|---|---|---|
| Clients see a new height after the partition without a quorum heals | 4.0 s | 5 s |
| Commits resume after the power loss of all | About 9 s; clients saw a new height after 16.5 s | 5 s, **missed** |
| A restarted validator votes, 15 starts after one server's power loss | 4.2 to 13.1 s; 4 above the target | 10 s, **missed** |
| The same after the power loss of all | Median 8.3 s, at most 14.6 s | 10 s, **missed** |
| A wiped validator votes | 5.2 to 6.1 s; 15.7 to 23.3 s for five at once on the replaced machine | 30 s |

**The cause of the slow starts** is the replay of up to `snapshot_interval` = 200 blocks. A block took about 50 ms with five
validators on four cores, and a start with nothing to replay 1.3 s. `BenchmarkBlock` gives 29 ms for execution alone, so
faster reading cannot close the gap. An interval of 50 should bound the start at about 4 s, but writes a 58 MB snapshot four
times as often, and leaves a peer 50 to 100 heights to download one. Neither its gain nor its cost in latency was measured,
so the default is unchanged and the misses stand. [Restart snapshots](restart-time.md#restart-snapshots) came later.

**Unexplained.** Soon after that recovery, clients learned of no height above 187 for 36.9 s, while the validators' logs show
a block every second. The next section has the probable causes.

## The clients' stall after an outage

The guess was that the recorder had saturated its machine with receipt checks. A profile refuted it. The setup was 40
validators on one busy machine, 15,000 rows a second for 40 s, and all validators killed from second 10 to 25. Each figure
is one run, and the machine's other load varied.

| Code | Recorder's CPU, seconds 5 to 40 | Last answer |
|---|---|---|
| As in the first run | 179 s, of which 18 s for receipts | At 162 s |
| SDK faults 1 and 2 fixed | 62 s | None by 100 s |
| Fault 3 fixed too, two runs | 64 s in the second | At 56 s and 64 s |
| The same, with priority on 24 cores | 127 s | At 44 s |

1. The SDK allowed two blocks for each batch in an answer. A batch whose duplicate rows were first used at two other heights
   needs three, so every node's correct answer counted as an invalid proof, until the reference window ended.
2. While the nodes were down, each reference check retried and dialed by itself, up to the limit of 20,000 open files.
3. Every receipt of an old block came from one node, which was also the entry node, and each request decoded a block.

[sdk-batching.md](sdk-batching.md#after-an-outage) has the fixes. The recorder's own waste was a new client after each failed read, which costs 140 ms at 200 validators. It now keeps a
client for 3 s. Every row's receipt file is still checked.

## Faulty validators

The first run's faulty validators were judged by comparing names. They now declare each offense on their disks, and `check`
compares validator, height and class, so it also fails if a faulty validator is named for something that it did not do. The
20 heights count from the sender's height, which is no later than the moment at which an honest node sees the offense.

A rehearsal of every fault of the first run, without twinned keys, kept every promise: 45 validators on nine one-core machines,
300 rows a second, ten faulty validators. Each of 35 offenses was committed once, within 3 heights, among them one that was
sent without a quorum and one that was sent a second before all machines lost power.

## The second run

It ran once, on commit `8c499a4`. `check` exited with 0: no promise is broken.

### Setup

200 validators on 40 four-core virtual machines, a million accounts, and 15,000 transfers a second for about 245 s from an
eight-core machine. Unlike the first run, it had no added network delay and no twinned keys, so the times are not directly
comparable. The machines' processors differ, and their network costs CPU.

| Fault | Extent |
|---|---|
| Faulty validators | Ten, with 8.8% of the power, omitted evidence throughout. Five flooded permutations of 30 offenses, with a limit of a million; four sent five double votes; one never offended |
| Overlapping, seconds 10 to 48 | Slow disks on 25% of the power (100 operations and 10 MiB a second), a partition of 10% for 30 s, the flood, a pause of 8% for 12 s, a power loss and a double vote |
| Partition without a quorum | 44% against 56% for 12 s, with a double vote inside it |
| Power loss of one server | Five times, up to 11.3% of the power |
| Lost disks | Five wiped validators, and one replaced machine with five, during a second period of slow disks. Two caught up from the genesis and eight from a snapshot |
| Power loss of all servers | At height 185, a second after a double vote. Every validator was frozen within 0.32 s, unsynced writes were dropped, all disks were audited, and their logs were evicted from the page cache |

### Results

| Promise | Result |
|---|---|
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `valid_receipts`, `complete_record` | Kept: 3,694,591 acknowledged rows, 103,636 repeats, 70,813 groups and a million final balances. All 200 disks end with the same 227 blocks |
| `current_reads` | Kept: 5,092 balance reads, but only 124 lookups |
| `durability` | Kept: after the power loss, each of 178 acknowledged heights was on at least 99.1% of the power; at the end, each of 211 on all disks. The missing 0.93% is a validator of the replaced machine that had not finished its backfill |
| `quorum_required` | Kept: none of the 327,933 rows first sent without a quorum was acknowledged within its outage |
| `no_false_accusation` | Kept, in the blocks and in the lists of all 200 validators. Only the five flooders were muted |
| `offense_commits_once` | Kept: 35 of 35 offenses, each within one height of its sending |
| Conflicting commits yield evidence; a validator returns with 25,000 old votes | Not exercised |

### Times

| Measure | Result | Target |
|---|---|---|
| Commits resume after the partition, from just before the heal | The chain 4.6 s, the clients 4.9 s | 5 s |
| Commits resume after the power loss of all, from the first process start | The chain and the clients 4.8 s; the clients 4.6 s from the start that completed a quorum | 5 s |
| A restarted validator votes, 25 starts after one server's power loss | 3.3 to 6.7 s | 10 s |
| The same after the power loss of all | Median 4.0 s, at most 9.4 s | 10 s |
| A wiped validator votes | 7.2 to 7.3 s from the genesis, 4.1 to 4.7 s from a snapshot, and 7.8 to 10.4 s for five at once on the replaced machine | 30 s |

Every target is met, but three by at most 6%, each in one sample. Network delay or a slower machine could turn them into misses.
The clients saw no other stall of 3 s, so the first run's stall of 36.9 s did not recur.

- **After the partition**, round 1 began within 0.3 s. It ended after 2.0 s without a commit, although most validators had
  checked its block, and round 2 took 2.4 s. The logs do not say why round 1 failed. The probable cause is that a block with the
  backlog had to spread while links were still reconnecting. The result is worse than the first run's 4.0 s.
- **After the power loss of all**, two thirds of the validators had rebuilt their state after 3.6 s. Linking and the fence took
  0.5 s more, and round 3 took 0.7 s. The slowest validator needed 5.9 s for its state, and then 3.6 s to link, catch up and pass
  its fence while the chain worked off the backlog.
- **The recorder** used about 5.7 cores instead of 4.2 for 38 s after the partition, and from the restart to the end of the load.
  The check does not measure latency, so it does not show when the clients' latency returned to normal.
- **A misleading log line.** A start that restores its evidence list from stored blocks logs `evidence committed` again, with
  `identity_count=0`: 273 lines in this run. No offense was committed twice.

## The third run

It ran once, on commit `1502cd4`, after two changes: a start no longer logs stored evidence again, and the answer to a
submission lists forks first. `check` exited with 0: no promise is broken.

It had the second run's faults, rate and accounts, but 45 validators on nine four-core machines, so the times are not
directly comparable. One machine is a larger share of the power: slow disks on 31%, single power losses of up to 21%, a replaced
machine with 12%, faulty validators with 10%, and a partition of 63% against 37%.

| Promise | Result |
|---|---|
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `valid_receipts`, `complete_record` | Kept: 3,607,593 acknowledged rows, 109,503 repeats, 69,282 groups and a million final balances |
| `current_reads` | Kept: 4,959 balance reads and 543 lookups |
| `durability` | Kept: each of 168 acknowledged heights was on all 45 disks after the power loss, and each of 198 at the end |
| `quorum_required` | Kept: none of the 296,614 rows first sent without a quorum was acknowledged within its outage |
| `no_false_accusation`, `offense_commits_once` | Kept: 35 of 35 offenses, each within one height, and no other in the blocks or the 45 lists |
| Conflicting commits yield evidence; a validator returns with 25,000 old votes | Not exercised, so only tests cover the order of forks in an answer |

| Measure | Result | Target |
|---|---|---|
| Clients see a new height after the partition, from just before the heal | 2.4 s | 5 s |
| Commits resume after the power loss of all | The chain 5.2 s from the first process start; the clients 5.06 s from the start that completed a quorum | 5 s, **missed** |
| A restarted validator votes, 25 starts after one server's power loss | 2.7 to 5.4 s | 10 s |
| The same after the power loss of all | Median 3.9 s; one of 45 took 10.03 s | 10 s, **missed** |
| A wiped validator votes | 6.1 to 8.7 s | 30 s |

- **The two misses** are by 4% or less, where the second run met the same targets by 6% or less. Neither target is met reliably.
- **Two further stalls** of the clients, of 4.2 s and 8.3 s, fell in the two periods of slow disks, while a quorum needed the
  slow machine. No round changed during the longer one. Its probable cause is a snapshot write that delayed that machine's fsyncs:
  63 MB take 6 s at 10 MiB a second. The logs do not confirm it; [a mock disk later did](log-sync.md#snapshots-on-the-same-disk).
- **The misleading log line** is gone: none of 295 `evidence committed` lines has `identity_count=0`.

## The fourth run

It ran once, on the code of commit `50184ae`, which changed state sync at an epoch's cutoff. `check` exited with 0: no promise
is broken. It had the third run's plan, rate and accounts, but nine three-core machines, so the times are not directly comparable.

| Promise | Result |
|---|---|
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `valid_receipts`, `complete_record` | Kept: 3,609,163 acknowledged rows, 116,748 repeats, 69,435 groups and a million final balances |
| `current_reads` | Kept: 4,495 balance reads and 565 lookups |
| `durability` | Kept: each of 165 acknowledged heights was on all 45 disks after the power loss, and each of 192 at the end |
| `quorum_required` | Kept: none of the 310,974 rows first sent without a quorum was acknowledged within its outage |
| `no_false_accusation`, `offense_commits_once` | Kept: 35 of 35 offenses, each within one height, and no other in the blocks or the 45 lists |
| Conflicting commits yield evidence; a validator returns with 25,000 old votes | Not exercised |

| Measure | Result | Target |
|---|---|---|
| Clients see a new height after the partition, from just before the heal | 0.7 s | 5 s |
| Commits resume after the power loss of all | The chain 6.9 s from the first process start; the clients 6.9 s from the start that completed a quorum | 5 s, **missed** |
| A restarted validator votes, 25 starts after one server's power loss | 3.2 to 7.3 s | 10 s |
| The same after the power loss of all | Median 4.8 s; 44 within 7.5 s, and one, a faulty validator, in 15.2 s | 10 s, **missed** |
| A wiped validator votes | 5.9 to 10.8 s | 30 s |

The clients saw four further stalls: 4.0 s, 7.3 s and 3.6 s in the periods of slow disks, and 3.3 s right after the first height
that followed the power loss of all. Their causes were not investigated.

### State sync at a cutoff

That plan reaches no cutoff, so `bench run` exercised the change on one busy machine: seven validators, 500 rows a second for 70 s,
`--epoch-length 8 --block-interval 100ms --reference-window 600`, and a `faults.csv` that killed, wiped and restarted one of four
validators every 1.53 s, 32 times from about height 180.

| Code | `snapshot_interval` | Snapshots installed | Of those, at a cutoff or the two heights above it | Rows with a receipt | Model check | `epoch proof does not extend` |
|---|---|---|---|---|---|---|
| `50184ae` | 5 | 32 | 10 | All 35,000 | Passed | 0 lines |
| `50184ae` | 2 | 32 | 16 | All 35,000 | Passed | 0 lines |
| `1502cd4`, before the change | 5 | 32 | 10 | All 35,000 | Passed | 0 lines |
| `1502cd4`, before the change | 2 | 32 | 20 | All 35,000 | Passed | 0 lines |

The old code passes too. So these runs show that state sync works at a cutoff after the change, but they do not reproduce the bug.
The evidence for the fix itself is `TestStateSyncKeepsTheProofOfEveryCutoffThatItSkips`, which fails on `1502cd4` and passes on `50184ae`.

## The fifth run

It ran once, on commit `c398037`, which has paced snapshot writes, restart snapshots, the probe of a silent proposer and the SDK's
admission window. `check` exited with 0: no promise is broken. A rehearsal of the plan, with 55 validators on one-core machines at
500 rows a second on commit `60d5a57`, also broke none.

### Setup

The second run's machines, validators, accounts and rate, for 277 s. The faults are harsher: the quorum needed every slow disk for
35 s, and each start after a power loss had an empty page cache, the binary included.

| Fault | Extent |
|---|---|
| Faulty validators | As in the second run: ten, with 8.8% of the power, 30 flooded offenses and five double votes |
| Overlapping, seconds 4 to 43 | Slow disks on four machines with 27% of the power (100 operations and 10 MiB a second), a partition of 11% for 31 s, the flood, a pause of 8% for 12 s, two power losses and a double vote |
| Partition without a quorum | 47% against 53% for 13 s, with a double vote inside it |
| Slow disks again, for 108 s | For 35 s of them, 30% of the power was partitioned off, so the quorum needed each of the four slow machines |
| Power loss of one server | Six times, up to 11.3% of the power. Two hit a slow disk during a snapshot write, and one hit the flooders |
| Lost disks | Five wiped validators, and one replaced machine with five. Two caught up from the genesis and eight from a snapshot |
| Power loss of all servers | At height 217, half a second after a double vote and 17 s after the slow disks ended. Every validator was frozen within 0.45 s, unsynced writes were dropped, and all disks were audited |

At the power loss of all, the newest snapshot was a restart snapshot on 140 disks and a regular one on 60, and seven disks held a
partial snapshot. The validators had a median of 27 blocks to replay, and at most 172.

### Results

| Promise | Result |
|---|---|
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `valid_receipts`, `complete_record` | Kept: 4,210,220 acknowledged rows, 115,683 repeats, 80,434 groups and a million final balances. All 200 disks end with the same 258 blocks |
| `current_reads` | Kept: 5,954 balance reads, but only 138 lookups |
| `durability` | Kept: after the power loss, each of 210 acknowledged heights was on at least 96.9% of the power; at the end, each of 241 on all disks. The missing 3.1% is the replaced machine, which had not finished its backfill |
| `quorum_required` | Kept: none of the 401,642 rows first sent without a quorum was acknowledged within its outage |
| `no_false_accusation` | Kept, in the blocks and in the lists of all 200 validators |
| `offense_commits_once` | Kept: 35 of 35 offenses, each within one height of its sending |
| Conflicting commits yield evidence; a validator returns with 25,000 old votes | Not exercised. Nor were network delay, restored backups, twinned keys or an epoch change |

### Times

| Measure | Result | Target |
|---|---|---|
| Clients see a new height after the partition, from just before the heal | 1.3 s | 5 s |
| Commits resume after the power loss of all | 5.5 s from the first process start; the clients 5.3 s from the start that completed a quorum | 5 s, **missed** |
| A restarted validator votes, 25 starts after one server's power loss | 3.3 to 6.2 s | 10 s |
| The same, five starts on a disk that was slow for their first 5 s | 9.6 to 9.9 s. `devnet up` took 4.8 s more before their first log line | 10 s |
| The same after the power loss of all | Median 3.3 s; 197 within 7.4 s, one in 9.95 s and two in 10.3 s | 10 s, **missed** |
| A wiped validator votes | 4.4 to 5.3 s; 6.5 to 8.9 s for five at once on the replaced machine | 30 s |

Outside the two outages, clients waited at most 2.6 s for a new height. Latency below runs from a row's first submission to its first
definite answer, and the p99 is that of the rows of each 2 s.

| Period | p99 |
|---|---|
| The overlapping faults | 1.5 to 2.1 s |
| The quorum needs every slow disk | 1.7 to 3.9 s |
| Single power losses, wipes, the replaced machine, and slow disks that the quorum does not need | 1.1 to 1.4 s |
| After the partition; after the first process start that followed the power loss of all | At most 1.3 s from 4 s on; from 9 s on |

- **The resume after the power loss of all.** Two thirds of the validators had rebuilt their state after 2.5 s, and validators with
  67.9% of the power had passed their fence after 3.7 s. Round 2, which began after 3.4 s, took 2.0 s for a block of 91,000 rows,
  where the second run's deciding round took 0.7 s. The logs do not say whether the block's size or the bare quorum caused that.
  The next block had 192,000 rows and took 2.6 s.
- **The three late validators** were on machines whose disks had been slow. A slow disk cancels restart snapshots, so they had 130 to
  172 blocks to replay, which took 4.4 to 6.8 s. They then needed 3.2 to 6.0 s to catch up with the two large blocks and vote.
- **Slow disks caused no stall**, unlike the third run's 8.3 s. While the quorum needed all four machines, two regular snapshots began, and
  the p99 stayed at about 2 s. But they overlapped that period by only 10 s and 6 s. One regular snapshot on a slow disk took 53 s.

## The sixth run

It ran once, on commit `7e78082`, the code of 0.3.0. `check` exited with 0 for both chains: no promise is broken.

Two chains ran side by side under one plan, for 267 s. Each had 200 validators on 40 four-core virtual machines in four sites 40 ms
apart (MTU 1500, 0.01% loss), a million accounts and an eight-core recorder. The machines' processors differ, and their network costs CPU.

| Fault | Extent, as a share of the power |
|---|---|
| Faulty validators | Ten with 6% omitted evidence, flooded 30 offenses and sent three double votes: in each two-way partition, and just before the power loss of all |
| Crash; later a power loss | 16% |
| Slow disks | 15% for 45 s (100 operations and 10 MiB a second), during the flood, a pause of 12% for 10 s and the next fault |
| Partitions | 21% for 30 s; 51% against 49% for about 13 s; one-way from 21%, and to 23%, for 9 s each. The clients reached both sides |
| Lost disks | One machine's five validators, 4% |
| Power loss of all | Frozen, unsynced writes dropped, all disks audited, page caches emptied |

| Promise | 15,000 rows a second, `index.statements=true` | 5,000 a second, `--client-faults`, no statements |
|---|---|---|
| `one_order`, `exactly_once`, `atomic_groups`, `model_agreement`, `conservation`, `timeout_is_unknown`, `refusal_is_certain`, `valid_receipts`, `complete_record` | Kept: 4,086,050 acknowledged rows, 121,316 repeats | Kept: 1,460,895 rows, 417,894 repeats, 13,854 falsified values, 123 key rotations |
| `current_reads` | Kept: 5,125 balance reads, 117 lookups | Kept: 8,065 and 748. Of the target firms' reads, 499 got no answer |
| `complete_listings` | Not exercised | Kept: 281 feed listings |
| `durability` | Kept: 184 heights on all 200 disks after the power loss, 225 at the end | Kept: 184 and 244 |
| `quorum_required` | Kept: 382,329 rows sent without a quorum | Kept: 127,587 |
| `no_false_accusation`, `offense_commits_once` | Kept: 33 of 33 offenses, each within one height | The same |
| Clients see a new height after the partition without a quorum (5 s) | 2.0 s | 5.3 s, **missed** |
| The same after the power loss of all (5 s) | 7.6 s, **missed** | 5.5 s, **missed** |
| A restarted validator votes, 220 starts (10 s) | Median 3.1 s, at most 8.8 s | Median 2.9 s, at most 6.2 s |
| A wiped validator votes (30 s) | At most 8.9 s | At most 9.1 s |

Clients saw no other stall of 3 s. Not exercised: conflicting commits, 25,000 old votes, restored backups, skewed clocks and an epoch change.
Twelve validators on one machine, at 3,000 rows a second with client faults and statements, also broke no promise (307,444 rows, 1,234 listings).

- **The misses** each took several rounds. In one validator's log, the partition's height reached round 3, and the power loss's rounds 3 and 4.
  In the second chain, one of those rounds ended after an honest proposer's block was refused for omitting transfers. The others were not examined.
- **Repeats of old rows are slow.** The client faults repeat a tenth of the operations at a uniformly random age. Each needs a decoded block, and a
  client has 16 such requests in flight. The second chain's recorder needed 106 s after its load to finish, and the first chain's 26 s.
- **A rehearsal failed** `complete_record`, probably for that reason, which is why the second chain ran at 5,000 a second. With client faults at 15,000 a
  second, 12 validators and the recorder on eight heavily shared cores (`48a4e34`) left 16,836 unknown answers unresolved after three minutes.
  `check` then also reports the model, listings and conflicts, because it lacks those rows. With their outcomes read from a disk, it reports none of them.

## Review of changed tests

| Test | Change | Finding |
|---|---|---|
| `TestScenariosKeepThePromises` | The twins get their transfer earlier; the crash scenarios are skipped | The staging is sound. But no test then ran the audit of signed statements; `TestRestoredAndWipedValidatorsSignNoConflictingStatements` does |
| `TestRunbookRestartAfterAFork` | The proofs' height follows the first branch's payment | As strict. It now also requires that the honest firms are not named |
| `TestStateSyncedNodeJudgesOldEvidenceAsOthersDo` | Offers are collected for 20 ms | Hides no fault: replay may overtake a snapshot. An earlier change had dropped the check that the node never executed the evidence; it is back |
| `TestSubmitRefusesOrReportsEveryRow` | Another unwritable path | As strict. It now checks the cause, and that a missing directory is created |
| The simulator's `checkFence` | Allows a vote at height h after one at (h+1, 0), if a rollback erased the commit of h | Sound: the vote must be above all earlier ones of h, and the checks for conflicting statements and agreement are unchanged |
| `TestChainStopsForAnUpgradeAndResumes` | | It assumed that five commands take under 5 s, and two reads under 2 s; it now retries both. The reported failure did not recur in 50 runs under load, so the cause is inferred. A variant that starts with a stop one height ahead passed 12 times with 69 retries, each of a proposal that had rightly expired |
| The broadcast tests of 0.3.0 | Rewritten for the new data path | Weaker: altered parts, the limits of a stream and of later heights, small sets and stopped relays were untested. `limits_test.go` restores them |
| The mempool and API limit tests of 0.3.0 | Rewritten for the relay trees and fair shares | The required behaviour changed. A busy evidence client now gets half of a core, not a quarter |
| `TestAdaptiveLingerCutsJobsWithoutMissingBlocks` | A higher job limit and a longer learning period | Not needed; both limits are restored |
| `TestReservedSlotsKeepAnEquivocationInTheMiddleOfAFlood` | 1,100 checks instead of 120, by another counter | Follows the larger burst for a validator's own votes. The earlier counter read 2 of the 787 checks |

## Settlement, on one machine

The checker wrote none of the settlement code. It read the written design, and wrote the [model](../docs/testing.md#the-settlement-model) before the ledger compiled.
It read the new ledger code only afterwards, to explain disagreements and to place mutants.

### Choosing the oracle

| Option | For | Against |
|---|---|---|
| Replay what clients were told, as for plain transfers | Needs no disk | The ledger itself ends instructions, so no answer implies the order of a block |
| Predict every outcome | The strictest | It must copy the offsetting heuristic and the budgets, which changed twice within the hour. A copy finds nothing |
| Predict the stream, and check each end of the closing step (chosen) | Survived both changes of the heuristic. Still exact for the order of release | Blind to a set that offsetting misses, unless the whole queue fits; and to liveness beyond a budget |

One generator feeds the ledger alone, the simulator and real processes. The simulator got a new range of seeds, because further draws would have changed every existing run.

### Findings

| Found by | Finding | Result |
|---|---|---|
| Reading the design | `000123` and `123` were two trade ids, because number folding needs the whole reference. Two files that a spreadsheet had saved would have settled twice | The id is normalized by itself |
| | An affirmed trade's receipt could have had the hash of the superseded terms | It has that of the affirmed ones |
| | Rows that each fit a daily threshold could exceed it as one offset set | The check is cumulative |
| | A batch with a deadline every 200 ms had one inside every block's interval, so no proposer could ever take it | A row expires two intervals early |
| | One firm's expiries could hold another's reservation for 40 blocks, and a cycle could use up a member's budget | Both are charged otherwise |
| Reading the code, then 32,768 rows on a devnet | Two long queues advanced their offsetting cursors in lockstep, and a pair that fitted had not settled after 40 s | Pseudorandom steps: 1.1 and 3.3 s. After the share was halved to 2,048: 9, 9 and 31 s, and twice over 40 s, at 250 ms a block. The chance falls with the square of the length, and the check now uses queues of four shares again |
| The model | The id of a matched second side approved nothing | It does |
| Reading the API | A payee of a waiting group could list the rows to other payees | It lists its own |
| The commands | `instruction cancel` gave one answer for settled, cancelled and not yet arrived; `transfer get` exited with 0 for a waiting row | Both name the state |
| Two gateways that started at once | One found no token. So do 2 of 200 `key show`, four at a time, and none of 200 in turn; probably SoftHSM was rewriting its token file | The library is initialized again while it lacks the token |
| 9,000 simulator seeds from 700,000 | Seed 703,396: a complaint against an honest proposer could be certified on timely links | It would lose turns; no answer is wrong. [Fixed](bugs/late-block-blames-honest-proposer.md) |
| A mutant | No test noticed that offsetting woke no queue. The model needs 19 seeds, because the next pass settles most such rows anyway | A test with a cycle |

The model found no wrong balance or double payment in the ledger. Its other disagreements were rules that the design had left open: which rows have an id,
and that a mandate's daily sum survives a revocation. It catches each of 11 mutants of the ledger, and 9 changed blocks. The black-box check catches 10 changed records.

Wrong guesses of the checker: that a queue which fits as a whole always settles (a daily threshold can forbid it), and that a payee knows a group by its first row's reference.
Its first scenario kept the plain load on until every feed was current, which a race build on two cores never reached; the load now stops first, and at most 256 operations are open.
Its first test of the cursors looked for a text that the command never prints, and so failed with the fix too.

### Runs

All ran on four cores that other jobs shared, so their times mean little.

| Run | Faults | Result |
|---|---|---|
| The ledger alone, 300 chains of 150 blocks | Stalls, changes of day, snapshots | Every outcome and account agrees |
| The simulator, 1,500 seeds | All of its random faults, power losses and faulty validators included | No violation |
| `scenario settlement` with 5, 7 and 10 validators | Kills, pauses, partitions, wipes, restored backups, rolling restarts, a lying API | No violation. At 10 validators: 55,388 plain rows, 107,295 listed entries and 3,384 falsified values |
| Two gateways on one SoftHSM key, 834 payments with deadlines and camt.056 | Gateways killed every 2 s; up to all nodes killed | Each answer agrees with the payee's camt.054 (344 paid, 194 cancelled, 296 failed), and camt.053 adds up |
| Commands on 40 firms | The command and nodes killed; a wipe beside a full queue | A ring of 40 settles in one block. A cycle of 120 positions waits for 0.01. Of 10,000 trades 9,900 settle, 100 are explained and affirmed, and new references settle nothing. 131,072 rows wait, and 28 more are `unknown`, not refused |
| Instructions older than the window and the retained blocks | Every disk wiped in turn; then a successor chain | Reruns report each end. All eight nodes refuse used trade ids, four of them against a false claim of a check |
| An earlier recorder with ext4 loop disks: plain rows, actions and posted groups | Lost unsynced writes, partitions, membership changes, key rotations | No violation, once it expected expiries in the closing step, and the end as the result of a repeated post |

Not exercised: waiting rows, trades and cycles under a power loss of real disks, or on separate machines; a full queue in the model; a removed firm in the model; a hardware token.
