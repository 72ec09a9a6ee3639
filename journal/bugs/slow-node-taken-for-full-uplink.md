# One slow node was taken for a full uplink

- **Found by** a model tester of [the fix for slow uplinks](slow-uplink-file-never-finishes.md), on real processes with traffic shaping.
- **Symptom.** At a round trip of 200 ms, one node with a slow link delayed rows by up to 91 s. In one run, 24,314 of 120,000 were `unknown`.
- **Cause.** Bytes that were merely in flight counted as a backlog, so healthy nodes looked slow. Once the link counted as full, one slow node kept it so, and was exempt from failover.
- **Fix.** A sent byte is a backlog only 50 ms after the shortest round trip. Failover is suspended only after slow uploads to a majority of the endpoints, and for a bounded time, which a minority cannot extend.

| Case, at 200 ms | Slowest row before | After: all settled |
|---|---|---|
| 2,000 rows/s, own node at 64 kbit/s | 7.8 to 24.5 s | 1.7 s |
| 15,000 rows/s, 256 kbit/s | 91 s | 3.0 s |
| 2,000 rows/s for 60 s, 256 kbit/s | `unknown` | 2.8 s |
| 2,000 rows/s, 3 of 7 nodes at 256 kbit/s | Not run | 3.9 s |

These are one or two runs on shared cores. At 600 ms with two slow nodes, the slowest row took 5.5 s, and 6.2 s without any rule for uplinks.

- **Cost.** On a full link, copies renew the evidence after 8, 16 and then every 32 s. 30,000 rows at 1 Mbit/s still took 29 to 38 s and 3.2 to 3.4 MB.
- **Still open.** At 128 kbit/s, 10,000 rows do not reliably finish in 180 s: 3,889 and 7,952 were `unknown` before this fix, and 1,839 and 5,810 after it.
  The doubling of the 8 s was meant for that case, and did not cure it. The test's queue of 30 packets holds 2.8 s, close to the ping timeout, and connections are lost.
- **Tests.** `TestBytesInFlightAreNoBacklog`, `TestSlowMinorityDoesNotSuspendFailover`.
