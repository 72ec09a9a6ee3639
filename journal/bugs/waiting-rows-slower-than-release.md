# Slices with waiting rows took a third longer than in 0.5.0

**Found by** `BenchmarkQueues`, and a comparison of the releases with 30% waiting rows, in which a validator spent 11.7 µs on a transfer instead of 9.7.

**Cause.** The [fix for funded rows that stayed queued](funded-rows-stay-queued-and-expire.md) counts the needs at each account in a persistent tree. Every waiting row paid a random insertion and deletion
there, although nearly all queues have one or two rows.

**Fix.** The tree has an account only from the time at which its queue exceeds 16 rows until it is empty. A shorter queue is scanned. The sums are the same. [The times](../shared-cores.md#each-change-by-itself) are those of 0.5.0 again.

**Not taken.** Indexing a queue at its first query: one block could then have to index every long queue.

**Test.** `TestNeedsAreSummedWhileQueuesGrowAndShrink` compares the sums with a list, and fails if the tree has every queue or none.
