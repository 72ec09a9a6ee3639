# On a slow uplink, a payment file congested itself

[The upload window](../sdk-flow-control.md) has replaced this fix, and ended the case that it left open.

- **Found by** a model tester of the clients, on real processes with traffic shaping.
- **Symptom.** At 1 Mbit/s, 22,781 of 30,000 rows were `unknown` after 180 s and 22.6 MB. They need about 3.5 MB. Nothing was paid twice.
- **Cause.** A request that was still being sent counted as a silent node. Its copies shared the link, none arrived in time, and the next attempt was as large.
- **Fix.** Every 100 ms, the client reads each socket's acknowledged and queued bytes from the kernel. That tells a full link from a node that is
  unreachable or reads slowly. On a [full uplink](../../client/doc.go), an advancing upload is no silence, and requests shrink and wait for each other.

| Uplink, rows | Before | After: all settled |
|---|---|---|
| 1 Mbit/s, 30,000 | As above | 28 to 38 s, 3.2 to 3.9 MB |
| 10 Mbit/s, 250,000, 16 nodes | 46,636 `unknown`, 228 MB | 27 s, 30 MB |
| 20 Mbit/s, 100,000 | 9.4 s, 21 MB | 5.5 s, 10 MB |
| 128 kbit/s, 10,000 | Not run | 146 s, 2.3 MB; [later runs did not finish](slow-node-taken-for-full-uplink.md) |
| Unlimited, 30,000; two nodes have a slow link, read slowly, or read nothing | 2.9, 1.9 and 2.8 s | 2.8, 1.9 and 3.0 s |
| Unlimited, 200,000 | 6.4 s | 6.8 s |

The first row has three runs after the fix; the other figures are single runs on shared cores.

- **Failed attempt.** Keeping the first, large checks and canceling only their copies. At 256 kbit/s, 17,440 of 20,000 rows stayed `unknown`: the link delayed even the connections to
  other nodes, and the checks exceeded the node's read timeout of 30 s or lost their connection.
- **Cost.** While the link counts as full, a faulty node that takes a request slowly delays it by 8 s, or by the doubled time of a later attempt. The kernel holds at most 32 KiB of unsent data for a socket.
- **Still open** as `undetected-slow-uplink-congests`. The client sees only its own TCP connections, and only on Linux. Elsewhere, or if a local proxy ends the connection before the slow link, it behaves as before.
  Behind a local TCP proxy, 29,470 and 22,080 rows of the first case were `unknown` after 181 s and 22.6 MB (queues of 30 and 100 packets). All settled without the proxy, and with it if `offset_ms` paced them.
  No other system was run. A fix must infer the link's rate from answers alone, where a full link looks like silent nodes; [one attempt](#inferring-a-full-link-from-answers) failed. `TestReferenceCheckFinishesOnASlowUplinkThatNoSocketShows` is expected to fail.
- **Tests.** `client/uplink_test.go`, in virtual time, and `TestUplinkCountsTheAcknowledgedBytesOfATLSSocket`.

## Inferring a full link from answers

A lookup of 256 or more references without an answer for 2 s marked the link as full for 30 s, and any such lookup above 100 ms renewed that. Meanwhile lookups had
256 references, unanswered submissions 64 KiB, and no request was copied before 8 s. Behind the proxy, all 30,000 rows then settled in 51 and 62 s; without the change, 28,455 were `unknown`.

But a pause of all nodes for 3 s looks the same, and the limits then sustained themselves. With 10,000 rows a second on an unlimited link with a round trip of 200 ms, and a later
pause of the own node, the rows from 2 s after the first pause on took up to 34 s instead of 2.5 s (one run each). The change was dropped.
