# Which nodes a client uses when they are far apart

## Problem

The client spread batches over 8 nodes, own ones first, wherever they were, and took 100 ms of silence for a fault. Between continents
it therefore paid a long round trip for the submission, and hedged every request to a distant node. A large firm also sent most of
its batches to its own machine, which was [the limit of the cluster](block-streaming.md#above-150000s).

**Method.** Four sites 80 to 200 ms apart, emulated on one machine with CUBIC and 1,500-byte packets. One client at site 1 held every firm's key.
The variants of a row ran at once for 20 s, while other work kept the machine at a load of 70 to 160. Every run passed the model check.

## Distance

12 validators, 2,000 transfers a second, 1 s blocks. A round trip is the lower envelope of the probes' response times.

| Variant | p99, ms | Check requests |
|---|---|---|
| **Near entry nodes, and each node's round trip added to its timeouts** | 1,731, 1,683, 1,702 | 3,400 to 3,600 |
| The same with any 8 entry nodes | 1,882, 1,856, 1,852 | 3,400 |
| The same with the old timeouts | 1,633, 1,616, 1,588 | 5,000 to 5,200 |

The last variant is 90 ms faster, because two near firms answer a reference check before the distant own node does. It was rejected:
two colluding firms could then cause a second payment at any time, and not only [while the own nodes are down](index-quorum.md).
A firm gets those 90 ms from a follower beside its client. The check cannot overlap the submission, since a signed batch can
execute whatever the check then finds.

HTTP/2 needed no change in the client: Go's receive windows are 4 MiB a stream and 1 GiB a connection. Near entry nodes also
take the bulk of the bytes, batches and receipts, off the long connections that restart slowly after an idle period.

## Blocks shorter than a round trip

An entry node was blamed once three blocks lacked its batch. With 100 ms blocks that hit healthy nodes, above all at the start, when the
verified height is stale. They were then avoided for 30 s. Now the batch must also be older than the receipt timeout, which includes four round trips.

| 20 validators, 5,000/s | Attempts taken for omitted | p99, ms |
|---|---|---|
| Heights only | 67, 67, 43 | 977, 1,077, 1,070 |
| **Heights and time** | 0, 0, 0 | 959, 1,011, 1,041 |

## Entry nodes of other firms

A near node of another firm may withhold batches, and three blocks are a long wait. So a batch also goes elsewhere once one that was sent
clearly later has its receipt. On a local network with 12 validators, the first entry node dropped everything after a few seconds:

| Entry nodes | Detection | Slowest transfer, ms |
|---|---|---|
| One | Three blocks | 4,091, 4,034, 4,056 |
| One | Also overtaking | 3,423, 3,381, 3,221 |
| Two | Three blocks | 4,042, 4,022, 4,065 |
| **Two** | **Also overtaking** | 2,195, 2,207, 2,146 |

One entry node was a wrong guess: nothing can overtake its batches. A client now uses one only if it is its firm's own.
Overtaking did harm far beyond saturation, where blocks reorder batches anyway: the p99 was 35.5 and 30.5 s with it, and 24.6 and 25.3 s without.
It is now ignored for 10 s after a late receipt; that was not measured again.

## A large firm's machine

Two changes take work from it. Neither can be measured on one machine.

| Change | Why |
|---|---|
| Each 4,096 pending rows add an entry node, of a further operator first | The own machine gets an eighth of a large firm's batches instead of five eighths. Each also cost it a second index lookup |
| `index.skip_own_firm`, which `devnet init --hosts` sets from a firm's third validator on one host | Five copies on one machine fail together. At [2 to 4 µs an insert](reference-index.md) and 57,000 references a second, three of them take an estimated 0.35 to 0.7 cores |

The setting is not the default, because a client may list any one own node and expect it to answer. Sending the checks to other firms
was rejected for the reason above, and because two firms would each do the work.
