# Open trades, full queues and batches of deadlines

Three gaps showed when payment files were used as a desk uses them. Figures are from 4 validators with `GOMAXPROCS=4` on a shared
32-core machine at a load of about 30.

## The number of open trades

A firm could have 512 open posts. They were a list in the directory, which each action copies and each block hashes whole.

| Option | Why not |
|---|---|
| A longer list | The cost of an action and of a block grows with it |
| The trees of the waiting set | A reader needs the firms and their posts from one height |
| **Persistent radix trees in each firm** | Chosen. The directory hashes only their root |

The bound counts rows, which is what takes memory. Ended posts are evicted in the order of their end: in the order of posting, a trade that
was open all day would vanish as it settles. Posts of version 1 keep their list, so that old state roots hold.

With 20,000 trades of two legs the file runner was the limit. It made three reads for each trade, each in another block. One run each:

| File | A read for each outcome | Reads in bulk |
|---|---|---|
| First firm | 8.1 s | 8.0 s |
| Second firm, which settles | 84 s | 8.2 s |
| Rerun | 64 s | 2.2 s |

## Beyond a bound

A post or a waiting row beyond its firm's bound got `limit_exceeded`, which uses the reference. A UETR cannot be changed.

| Option | Why not |
|---|---|
| The client checks first | It cannot know how many rows will wait, or what other clients send |
| Refuse every batch that may wait | Funded rows would be refused too |
| **`queue_full`, which takes the reference back** | Chosen. The batch's id stays used |

A leaf does not name its batch, so the SDK reports the refusal only once the window has ended, as for `unauthorized`.

## Rows with different deadlines

A batch has one deadline, so 200,000 rows with a different second each took 200,000 signatures.

| Option | Why not |
|---|---|
| A deadline in each row | A proposer defers a batch with a near deadline, so its other rows would be held back too |
| Sort the file by deadline | It does nothing if all differ, and moves a payment before its funding |
| **Round a distant deadline down by up to 1/128 of the time until it** | Chosen for single rows that do not wait |

Three alternating runs: 7.9, 7.9 and 7.9 s before; 3.0, 2.9 and 3.1 s after; 2.0 to 2.9 s with one deadline. The price is that a row can expire
if a stall ends in the last 1/128 of its time. A waiting row keeps its exact deadline, because funds do arrive in the last second, so waiting rows
with different deadlines still take one signature each.
