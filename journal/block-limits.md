# Block limits, jobs and buffers

**Problem.** The defaults capped a block at 400,000 work and 16 MiB, or 280,000 transfers with UUID references. Two verification jobs
capped a validator at about three cores, and the pools had fixed sizes. The limits must admit 750,000 transfers a second on large machines. They must
also keep a faulty proposer from stalling a validator with 0.7 cores.

## What an honest block needs

| Load | Work | Bytes | Batch signatures |
|---|---|---|---|
| 100,000 a second, 39 rows a signature | 127,000 | 6 MB | 2,600 |
| 30,000 a second, one row a signature | 280,000 | 6.5 MB | 30,000 |
| 750,000 a second, 39 rows a signature | 950,000 | 46 MB | 19,000 |
| The same, in a second at 118% of the mean | 1,120,000 | 54 MB | 23,000 |

These are computed. The defaults are now **1,200,000 work and 64 MiB**; 65,536 signatures stay. An upgraded chain gets the work, and keeps its bytes until it votes.
The defaults admit about 940,000 transfers at 39 rows a signature, or 65,000 with a signature each.

## What a faulty block may cost

If a quorum is slow, a heavy block loses its round, as a silent proposer would. The harm is to a slow minority, which must execute what a fast quorum has
committed. Faulty firms have a third of the turns, so such a validator keeps up while a full block takes at most 3 s, which is **2.1 s of CPU** at 0.7 cores.

`go test ./internal/core/chain -run '^$' -bench FullBlock -cpu 1` times the most expensive blocks from their bytes to their commit, with
uniformly drawn accounts of a million and a cold state. One run each, on a Xeon with AVX-512 at a load average of 45, where the same figure moved by 20%:

| Shape | Seconds with the higher limits alone | With the rules below |
|---|---|---|
| UUID references | 1.7 | 1.7 to 2.0 |
| References of 10 bytes | 1.4 | |
| Every row fails | 1.4 | |
| References with spaces | 1.8 | |
| References with an extended spelling | 2.8 | |
| References that grow tenfold when folded | 3.4 to 3.7 | 1.8 |
| One row a signature | 1.0 | 0.5, with key tables |
| Unknown keys, one row a bundle | 3.2 | 2.0 |

So tripling the limit alone was not safe. Three rules followed:

- **A row that folds by table has the work 3.** Such rows keep the capacity that they had. A faster folding was estimated to gain only a quarter.
- **Each signer has its role before the block.** Tables exist only for registered keys, and an unknown one took about 29 µs for the work 8. Honest proposers never
  took such a batch, so the rule costs nothing. A weight of 16 for each signature would have needed a limit of 1,400,000, and raised every other shape. An entry node's key can still
  be unknown, which is the last row's remaining cost.
- **Preparation stops at the work of a block.** Execution checks the limit in order. A proposer that withheld its first slice could make each validator decode
  and keep 128 MiB of 8-byte rows, at 15 times their size. Found by reading; the earlier limits allowed about 300 MB in that way.

Two later runs of every shape, alternately with `GODEBUG=cpu.avx512f=off`, took at most 1.65 s with AVX-512 and 1.8 s without. Only unfunded waiting rows took longer: 2.1 to 2.5 s either way, and
[10 s from many firms](bugs/block-of-waiting-rows-takes-ten-seconds.md) until protocol 5 bounded them. So the margin is gone on a busy machine, and was not measured with ten million accounts. A consortium of such machines should vote for a lower
`max_block_work`. The reference window is the other cost: a third of the turns at the limit fill 1.6 GB.

## Jobs and buffers

`limits.Machine` derives them from the cores. The simulator uses its zero value, which has the former constants.

| Option | Result |
|---|---|
| Buffers as multiples of `max_block_bytes` | Rejected. With 64 MiB, peers could fill 1.2 GB of a one-core validator |
| **Multiples of 8 MiB a core, between 16 MiB and `max_block_bytes`** | The ceilings of up to two cores are unchanged |
| A job for each core | Not tried. The serial stage and the votes would wait for Go's preemption, up to 10 ms |
| **One job fewer than cores, and the queue divided between the free jobs** | [transfer-cost.md](transfer-cost.md#scaling) has the rates |

**Wrong guess:** that a higher limit changes nothing below it. A node's first block budget was the limit itself, so small simulated machines started with blocks three times as large. A quiet
firm's p99 rose to 3.2 s under overload, and a batch expired on 4 Mbit/s links. The first budget now follows the cores too.
