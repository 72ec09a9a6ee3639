# The release check of 0.5.0

A model tester that wrote none of the product listed the promises of the requirements and of [guarantees.md](../docs/guarantees.md), recorded real clients under faults,
and checked the records. No record has a wrong answer, a loss or a double payment. The tables are of commit 45a4393e;
the whole check was [repeated](#the-repeat-on-the-last-fix) on 6521f8cb, the release's code.

## The problem

Earlier checks had gaps. Instructions had never met a power loss, because SIGKILL keeps the page cache. Settlement load had never run beside wrong clocks,
key rotations, faulty validators or an archive outage. The recorded runs with instructions had no overload. Those combinations were the aim.

## Method

All runs were on one shared machine, each job on four cores, at a load average of 40 to 145 on 32 cores. They took 14 minutes on eight cores. The times below are therefore no measurements of speed.
The added fault drivers need root and are not in the repository.

**Combined runs** extend the [recorded runs](black-box-checking.md), with all their clients at once:

- Plain transfers and groups, resent, raced, altered and respelled, also through the API without a reference check.
- Waiting rows, posts, trades, cycles, mandates and cancellations, which `ledgermodel` replays from the genesis.
- `zuvaro transfer submit` on files of about 40 rows. Runs are killed, overlapped and repeated, also with references in upper case. Each result row and exit status is checked.
- A firm's API that falsifies its answers, slow own nodes, and a new firm key every eight block intervals, whose predecessor is revoked with rows in flight.

Each validator's home is an ext4 file system on a loop device. A power loss kills the process and shuts the file system down without a flush. A control file that
was written without a sync was lost each time. After a loss on all, the disks are audited before any node starts. Nodes also log each statement that they sign, so a conflict shows even if no node sees both.

| Run | Validators | Particular to it |
|---|---|---|
| Crashes | 7 | Every crash, partition, disk and clock fault |
| Faulty validators | 9 | Two, with about a fifth of the power, run one of six attacks during each other fault, and omit evidence |
| Archives | 8, in 4 firms | All prune against a SeaweedFS server. A height counts as stored if the disk or the firm's archive has it |
| Overload | 5, on one core | Five bursts of 10,000 rows in 5 s, each row signed alone. Four have a fault in their backlog |

**A second checker** has its own model, and uses only the public packages. Its three runs have 8 firms, a follower and client processes that are paused and killed.
It covers what the first cannot, chiefly changes of the validator set. Its load has governance actions and posted groups, but no waiting rows, trades or cycles.

## Faults

| Fault | Combined runs | Second checker |
|---|---|---|
| Power loss | 181 disks; 11 faults hit every validator, three of them three times in a row | 18 on one node, 2 on all |
| Kills, pauses and restarts | 8 faults, from a minority to all | 5 stops of all, 10 on one node |
| Partitions | 7, six of them without a quorum | 4, two of them without a quorum |
| Wipes | 6 minorities | 8 nodes |
| Restored backups | 4 minorities, one within a stalled height | 1 node, 1 index |
| Wrong clocks, from 3 s to 26 h | 27 clocks in 8 faults, two of them on every validator | |
| Key rotations | 434 firm keys | 4 consensus keys |
| Archive outages | 3, one with a wipe and one with a power loss | 2 |
| Faulty validators | 12 attacks and 2 planned double votes | |
| A lying API | 44,076 falsified values | |
| Overload | 6,644 refusals; backlogs of about 10,000 submissions | 7,731 refused submissions |
| Full, failing or damaged disks | | 27 full disks, 5 with I/O errors, 33 damaged or deleted files and indexes |
| Membership | | 2 added validators, 2 suspensions |

## Promises

The combined runs had 1,530 heights. No check had a violation.

| Promise | Checked on |
|---|---|
| One order, which agrees with real time; each status and balance is the model's; each receipt verifies | 122,435 acknowledged rows and 8,412 balance reads |
| A reference executes once | 66,500 resent rows, 7,074 lookalikes, and 154 files in 471 runs, of which 107 were killed |
| A group settles all or none, and money is conserved | 2,548 groups and 960 final balances |
| A timeout is `unknown`, and a refused row never executes | 49,091 and 7,204 answers |
| Instructions end once, by the rules of authority, funds and deadlines | 211,685 outcomes: 1,700 waiting rows, 747 sides of trades and 290 cycles opened, and 133 cancellations ended one. 516 times, a reference was open across a power loss on all |
| A read reflects every earlier acknowledgement | 17,305 reads and lookups |
| Statements, feeds and lists of instructions omit nothing, and show only a firm's own legs | 297,098 entries and 11,497 listed instructions |
| An acknowledged block is on a quorum's disks | 20 audits; the least was 84% of the power |
| Nothing is acknowledged without a quorum | 7,255 rows that were first sent in an outage |
| No honest validator is named, or signs a conflict | 29 evidence lists and 26 million pairs of statements |
| An offense commits once, within 20 heights | The 2 planned ones, within 9 heights. Three further offenses of the attackers also committed once |
| Pruned history stays verifiable | 4 archives, and 1,280 copies of heights that a disk lacked |

In only 8 of those 516 cases did the instruction go on to settle. So the first two runs were repeated with another seed and deadlines four times as long.
They had 40,605 acknowledged rows, 123 power losses of a disk, and 1,375 such cases, of which 50 settled. They had no violation either.

The second checker exercised 47 of its 48 checks, on 260,494 acknowledgements, without a violation. They add the repeat flag, revoked keys, closed statement periods, the pace of blocks and the recovery of every node.

Five scenarios of forks and three of attacks on evidence passed with 7 validators; a node that was shown a fork had evidence within 45 ms.
So did 54 expectations on the commands and the gateway under kills. Of 25 reproductions of earlier bugs, 24 hold unchanged. The other needed another group label, since `n` now reads as a placeholder.
Two of the 24 held for a wrong reason and were adapted. In one the forged receipt was malformed; a well-formed one shows exactly the [documented bound](../docs/guarantees.md#what-cannot-be-prevented) for a retired quorum.

**Recovery.** Commits resumed within 2.8 s of a quorum's return, and honest validators voted within 5 s of a restart or a wipe.
With five nodes on one overloaded core those times reached 6.1, 5.7 and 10.9 s, and the slowest row took 115 s. An attacker that had flooded its peers needed 30 s to vote again.

## The repeat on the last fix

One [fix in the SDK](bugs/history-proofs-queue-up.md) followed, so every job and reproduction ran again with another seed and deadlines about twice as long. The combined runs had 114,769 acknowledged rows,
187 power losses of a disk, and 893 open references across one, of which 46 settled. The second checker had 249,901 acknowledgements. Commits resumed within 4.7 s, and the slowest row took 31 s.

One job failed at first: no archive of the second checker verified, because the bucket was gone. Two concurrent S3 servers had equal ports in separate network namespaces, and SeaweedFS names its Unix sockets
after its ports. Reads had failed from the start, and the bucket vanished 3 s after the other job ended. Every other check of that record held. Alone, with the same seed, the job passed; nothing else had a violation.

## The checker can fail

One real record was altered in 20 ways, such as a second execution, a settled instruction reported as expired, a stale read and three blocks lost on every disk.
Each broke the expected check, all 17 checks were broken at least once, and the unchanged record passed. The second checker's own alterations were not repeated.

## What it found before the release

| Finding | How | Result |
|---|---|---|
| A canceled read whose key had changed used a core for ever | Goodput collapsed under overload with key rotations, and a profile showed the loop | [Fixed](bugs/canceled-read-spins.md); 0.4.0 has it |
| A faulty proposer could repeat committed batches, and so have every firm treated as failing | Review of a change; in a unit test four honest firms kept an eighth of a block | [Fixed](attacks-at-saturation.md) |
| Commits resumed 6.8 s after a power loss, because a late fence and withheld votes left a round without a quorum | The run with faulty validators | Fixed: that round now ends early |

Four first failures were the checker's own:

- It inferred from block times that a block followed a read, which wrong clocks falsify. It now looks for a row that was first sent after the read.
- A wait for an instruction's end returns an error while every node's clock refuses the credential. That is no answer, so the client waits again, and the errors are counted. They occurred only with all clocks wrong.
- A restarted attacker attested its own firm's old references, which is outside the *trusted node* assumption.
- An attacker that replaces its node's proposal signs two, so evidence names it for an undeclared offense. Evidence may now name a declared attacker for any offense that verifies, and still nobody else.

## Not exercised

- More than 11 nodes, separate machines, TLS on the API, or a disk that lies about a sync. The returning validator held 868 old votes, not 25,000.
- Instructions during a change of the validator set, on a full or damaged disk, or in a fork.
- Faulty validators near a third of the power together with other faults, and the bound on their share of 1,000 blocks.
- Forks together with other faults, successor chains, the upgrade from 0.4.0 and the runbooks, which have their own tests.
- A full queue of 131,072 legs under faults, and real skew of a machine's clock: each node's wall clock was shifted inside its process.
