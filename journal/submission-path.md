# From the confirm certificate to the client

**Problem.** At 300,000 transfers/s, or 30,000 one-transfer batches/s, each of 40 entry nodes answers 150
to 750 batches a block. The time from the confirm certificate to the response counts in full in the p99.

**Design.** A call carries many batches and streams their results. Its goroutine wakes at each commit,
looks its batches up in the state's reference window, and builds their range proofs while the confirm
round is still running. After the certificate, only encoding and sending remain. The consensus loop only
closes one channel, so its cost does not depend on the callers.
[saturation-scheduling.md](saturation-scheduling.md#a-backlog-that-sustained-itself) covers admission under overload.

**Measured** with `go test ./internal/node/api -run '^$' -bench EntryNode -cpu 4 -benchtime 20x -count 3`, on
a shared 32-core AMD EPYC. Client and server share the four cores. Each cell is the range of three
medians, in ms from the certificate to the last decoded response.

| One block's load | Protobuf | JSON |
|---|---|---|
| 150 batches of 50, in 50 calls | 3.1 to 3.6 | 4.3 to 5.2 |
| 750 batches of 1, in 50 calls | 3.5 to 3.8 | 9.9 to 11.0 |
| 750 batches of 1, in 750 calls | 20.7 to 21.7 | 46.8 to 52.5 |

Admitting the 750 batches took 11 to 14 ms in 50 calls and 73 to 85 ms in 750. The number of calls matters
more than batches or rows, so the SDK combines batches and the unary call is for low rates.

**Rejected by reasoning, not built.**

| Option | Why not |
|---|---|
| A map from batch id to waiter, filled in at the commit | One lookup for each batch of the block on every node, and a waiter is lost when state sync skips its height |
| A receipt for each transfer | About 1,000 bytes of header and certificates, and a Merkle path, for every row |
| Waiting for the confirm certificates in order | One missing certificate would hold back every later block |

**A wrong guess about JSON.** The first Node.js client used `fetch` and signed a token for each call. At
15,000 transfers/s in batches of 50 its p99 was 7.7 to 8.5 s, and we suspected the node. The client was
using 13 s of CPU in 14 s. With `node:http`, a cached token and batches of 100, changed together, the p99
is 1.07 to 1.09 s. At 500 one-transfer batches/s it fell from 10.8 to 12.3 s to between 1.12 and 1.24 s.
In the first client's profile of the node, index lookups were 31% of the CPU and the JSON codec 16%.

**Credentials.** A token could name the node by its key, but a faulty node can claim another node's key
and replay what it receives. The dialed `host:port` is the one name that TLS authenticates, so the token
names that. The cost is `api.public_addresses` behind a proxy.

**Linearizable reads** need two steps. The quorum barrier alone lets one node show a block that it has
committed before a quorum has, and a later read on another node then goes back. So a read also waits for the
confirm certificate of the height that it saw.
