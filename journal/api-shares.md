# One arbiter for all API callers

## Problem

The API had five separate limits: a request budget for each service, two work queues, signature slots, an evidence limiter
and a preview slot. Only the evidence limiter told callers apart, and nothing counted responses. One caller could fill any
of the others, so every firm waited, or make a node allocate responses until it died.

## Options

Only the last was built; the others were judged by reasoning.

| Option | Why not |
|---|---|
| Fixed rate limits for each firm | A busy firm cannot use an idle node, and the right rate depends on the machine |
| Shares by address alone | Firms share proxies and hosts, and a caller can have many addresses |
| Take the tenant from a batch's signer | It is known only after the expensive check, and anyone who sees a block can replay a batch |
| Reserve each call's largest response | Feeds that wait for the next block would hold the whole budget |
| Refuse new work when memory is full | Whoever filled it first keeps it |
| **A tree of tenant, address and connection, with fair queueing for slots and eviction for memory and connections** | Chosen |

## Details

- **A call holds a slot only while it computes.** The body is received first, and the slot is given up to wait for the chain
  or the client. Otherwise a stalled upload would hold a core's worth of capacity.
- **Bytes and HTTP overhead are charged as a rest of the slot**, so one mechanism also bounds bandwidth and cheap calls.
- **Eviction goes by bytes times age.** By size alone, a new honest call is the largest holder among idle connections.
  A firm that overloads itself loses its new call instead, because the old ones are about to be answered.
- **Refusals cost time too**, so a connection that keeps getting them is paused and then closed.
- **Wrong guess:** the queue's virtual clock first advanced at the full fair rate. It then overtook the backlog, and a new
  connection waited for two turns of others in the unit test, not one. It now advances at half that rate.

## Measured

The first version of `BenchmarkQuietFirm`: four validators with two threads each,
1 s blocks, a quiet firm at 20 transfers a second. The nodes and all callers shared 8 cores of a machine with a load average
of 60 to 170, so the figures are noisy. 20 s is the timeout. The load was stopped once a node passed 2,000 MiB.

| Other caller, at each node | p99 before, s | p99 after, s | Peak MiB before | After |
|---|---|---|---|---|
| None | 1.02, 1.01 | 1.02, 1.04, 1.05 | 45 | 44 |
| A firm does not read its feed pages | 20, 13.9 | 1.21, 1.05, 1.05 | 2,753 | 138 |
| 58 stalled uploads | 20, 20 | 1.02, 1.04, 1.03 | 160 | 112 |
| 4,200 idle connections | 20, 20 | 1.02, 1.03, 1.03 | 80 | 57 |
| 128 checks of 10,000 references | 1.17, 1.20 | 1.03, 1.03, 1.07 | 245 | 200 |
| 128 calls with wrong signatures | 2.34, 20 | 1.11, 1.05, 1.08 | 765 | 151 |
| The same with a credential | 3.84, 15.1 | 1.05, 1.09, 1.07 | 764 | 205 |
| A firm keeps 64 full batches open | 2.90, 3.43 | **2.28, 1.64, 1.52** | 770 | 670 |

The first run with wrong signatures before the change altered another byte of the signature. The checks ran on an empty index.

The last row missed the target of 1.3 s. The next section has its cause.

The cost on the main path was within the noise, in three alternating 10 s runs of `bench run` on the same four validators:

| Load | p99 before, ms | After | Validator CPU before, s | After |
|---|---|---|---|---|
| 50,000 a second | 1,155, 1,172, 1,134 | 1,192, 1,193, 1,087 | 10.9, 12.4, 10.9 | 13.1, 11.5, 11.7 |
| 4,000 a second, one signature each | 1,137, 1,095, 1,115 | 1,153, 1,191, 1,082 | 9.6, 10.6, 10.7 | 10.0, 10.3, 10.4 |

## Every call and transport

A second set of noisy callers, written without the arbiter's author, found these faults.

| Caller | Before (load average) | Cause | Change |
|---|---|---|---|
| Reset streams | A node exceeded a limit of 1 GB and exited | A call that ended before its first turn was free | It counts as a refusal, and its stream is charged in the `connection` lane |
| Control frames | 9.8 s (56)* | They reach no call | Received bytes that no call claims are charged in that lane |
| TLS handshakes | 3.0 s (60)* | Only their number was bounded | Each takes a turn of that lane |
| Streams without a body | The quiet firm's direct calls failed (55) | Its new connection was the largest single lease | Eviction counts all that a connection holds |
| 256 submissions of two votes | Other evidence calls failed (103) | They filled the evidence service's 64 entries | The `votes` lane gives an address 4 |
| Single-row batches | 1.8 to 1.9 s (41 to 63) | 59,000 signatures a block kept both threads of every node busy | A proposer gives a firm at most 32,768 |
| Lookups through a peer | From reading | One queue held a peer's lookups for all firms | A queue for each peer and firm |
| Reads of one old block | From reading | They queued one by one, and shared no load | They gather in the `block` lane |

\* The noisy callers then ran in the quiet firm's process, which overstates the delay.

**Full batches needed no change.** With the noisy callers in their own process, the firm gets its row limit of 172,000 a
second, blocks are confirmed 25 to 75 ms after their time, and the quiet p99 is at most 1.17 s with default settings. The earlier
miss was measured with both clients in one process, on a starved machine and before the present data path; the three were not separated.
Two runs of 130 s gave 1.09 s and, while the load average rose to 173, 3.05 s. They peaked at 1,270 MiB, and a heap profile put 620 MB
in the reference window. One run with the statement index gave 1.60 s, and a later one 1.08 s.

`go test ./internal/testkit/processtest -run '^$' -bench QuietFirm -benchtime 1x` gives the table. Four validators of two threads and all
callers share 8 cores. Each node has a data limit of 1.5 GB. A strategy named after a call repeats its most expensive request from 64 workers
with a credential and 64 without. The quiet firm pays for 6 s, 120 times through the SDK and 120 times through `SubmitBatch`; the worse p99 is shown.
Connections use TLS unless stated. Other jobs shared the cores, most of all in each row's first run, where a node often got a third of the CPU time that it used in the later ones.

| Other caller, at each node | Quiet p99, s (load average) | Slowest evidence call, s | Peak MiB |
|---|---|---|---|
| `none` | 1.05 (137) | 0.03 | 159 |
| `unread-feeds` | 1.13 (130) | 0.06 | 208 |
| `stalled-uploads` | 1.02 (128) | 0.03 | 212 |
| `idle-connections` | 1.04 (118) | 0.01 | 200 |
| `handshakes` | 1.06 (113) | 0.03 | 123 |
| `handshakes-from-another-address` | 1.02 (111) | 0.04 | 124 |
| `control-frames` | 1.07 (111) | 0.03 | 122 |
| `stream-resets` | 1.07 (111) | 0.03 | 122 |
| `open-streams` | 1.02 (106) | 0.05 | 193 |
| `many-tokens` | **1.39** (107), 1.08 (158), 1.05 (99) | 0.14, 0.04, 0.02 | 259 |
| `expanding-requests` | 1.18 (110), 1.18 (40) | 0.06, 0.05 | 343 |
| `other-paths` | 1.28 (116), 1.15 (43) | 0.23, 0.31 | 340 |
| `wrong-signatures` | 1.27 (117), **1.48** (57) | 0.21, 0.38 | 343 |
| `replayed-batches` | **1.33** (111), 1.05 (149), 1.05 (98) | 0.13, 0.03, 0.06 | 357 |
| `few-votes-from-another-address` | 1.13 (109) | 0.15 | 337 |
| `many-votes-from-another-address` | 1.20 (112), 1.07 (137), 1.09 (99) | 10.35, 1.35, 1.16 | 446 |
| `evidence-from-another-address` | **1.46** (115), 1.20 (125), 1.09 (98) | 3.37, 0.09, 0.58 | 481 |
| `GetStatus` | 1.14 (118) | 0.15 | 441 |
| `GetCommit` | 1.12 (119) | 0.08 | 204 |
| `ListEpochProofs` | 1.10 (117) | 0.06 | 162 |
| `GetValidatorSet` | 1.09 (116) | 0.09 | 158 |
| `SubmitEvidence` | 1.12 (116) | 0.09 | 158 |
| `ListEvidence` | 1.10 (116) | 0.05 | 159 |
| `ExportEvidence` | 1.15 (116) | 0.09 | 250 |
| `GetConsortium` | 1.11 (115) | 0.08 | 233 |
| `PreviewAction` | 1.12 (120) | 0.15 | 222 |
| `ListGroups` | 1.09 (118) | 0.13 | 206 |
| `SubmitBatch` | **1.66** (119), 1.15 (118), 1.15 (95) | 0.24, 0.08, 0.07 | 432 |
| `CheckReferences` | **1.34** (124), 1.07 (114), 1.05 (89) | 0.16, 0.03, 0.03 | 275 |
| `GetReceipts` | **1.32** (124), 1.05 (115), 1.03 (83) | 0.10, 0.06, 0.03 | 274 |
| `GetTransfer` | 1.20 (126) | 0.12 | 203 |
| `GetAccount` | 1.10 (132) | 0.09 | 153 |
| `GetAccounts` | 1.19 (139) | 0.08 | 165 |
| `ListAssets` | 1.11 (146) | 0.08 | 164 |
| `ListFirms` | 1.11 (150) | 0.05 | 139 |
| `GetBalance` | 1.12 (153) | 0.10 | 137 |
| `GetStatement` | 1.08 (157) | 0.06 | 137 |
| `ReadFeed` | 1.10 (153) | 0.06 | 217 |
| `every-call` | **1.52** (147), 1.23 (116), 1.23 (85), 1.21 (52) | 0.31, 0.21, 0.16, 0.16 | 290 |
| `full-batches` | 1.08 (152), 1.06 (44) | 0.13, 0.02 | 492 |
| `full-batches-without-lookup` | 1.17 (153) | 0.04 | 539 |
| `single-row-batches` | 1.14 (48), 1.15 (48), 1.12 (49) | 0.10, 0.04, 0.05 | 391 |
| `GetBalance`, statement index | 1.03 (116) | 0.02 | 213 |
| `GetStatement`, statement index | 1.03 (116) | 0.03 | 141 |
| `every-call`, statement index | **1.32** (119) | 0.24 | 234 |
| `full-batches`, statement index | 1.08 (120) | 0.08 | 545 |
| `unread-feeds`, no TLS | 1.02 (124) | 0.02 | 203 |
| `stalled-uploads`, no TLS | 1.03 (123) | 0.01 | 218 |
| `idle-connections`, no TLS | 1.01 (130) | 0.01 | 204 |
| `handshakes`, no TLS | 1.03 (137) | 0.01 | 123 |
| `control-frames`, no TLS | 1.01 (139) | 0.01 | 116 |
| `stream-resets`, no TLS | 1.03 (146) | 0.01 | 120 |
| `open-streams`, no TLS | 1.11 (150) | 0.01 | 198 |
| `wrong-signatures`, no TLS | 1.04 (155) | 0.01 | 274 |
| `full-batches`, no TLS | 1.10 (158) | 0.04 | 519 |

The main path still carried 200,000 transfers a second for 8 s on four validators, 31% of them from one firm, with a p99 of 1.19 s (one run, before the
signature limit). That firm spent 37 ms in the `connection` lane of the node that was examined.

## Not covered

- `wrong-signatures` missed the target in one of two runs. A firm that also calls anonymously holds two payment slots, which is both threads of these nodes.
- A new connection has no credential yet, so it waits for the handshakes of its own address, and for one of every other busy address.
- TCP connections that are opened and closed without any data are not charged. Beside 5,300 of them a second from its own address, the slowest of 64 evidence calls took 0.22 s instead of 0.03 s, and none failed (one run on a busy machine).
- Anonymous callers at one address are told apart only by connection. Large vote submissions from the submitter's own address made its
  calls fail or take 15 s, until [short submissions got their own lane](bugs/noisy-caller-delays-evidence.md).
- An evidence address may work half of the time. The limiter that the arbiter replaced allowed a quarter.
- The chain had 12 accounts and five large blocks, so account proofs, previews and replays were cheaper than on a real one.
