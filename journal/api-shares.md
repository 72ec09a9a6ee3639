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

`go test ./internal/testkit/processtest -run '^$' -bench QuietFirm -benchtime 1x`: four validators with two threads each,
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

The last row misses the target of 1.3 s. Its batches are valid and within the firm's share of each node, so the probable
cause, which was not isolated, is the time that every validator needs for the large blocks.

The cost on the main path was within the noise, in three alternating 10 s runs of `bench run` on the same four validators:

| Load | p99 before, ms | After | Validator CPU before, s | After |
|---|---|---|---|---|
| 50,000 a second | 1,155, 1,172, 1,134 | 1,192, 1,193, 1,087 | 10.9, 12.4, 10.9 | 13.1, 11.5, 11.7 |
| 4,000 a second, one signature each | 1,137, 1,095, 1,115 | 1,153, 1,191, 1,082 | 9.6, 10.6, 10.7 | 10.0, 10.3, 10.4 |

## Not covered

TLS handshakes are bounded only by the number of connections. Anonymous callers at one address are told apart only by
connection, so one that opens connections faster than a call lasts can evict another's.
