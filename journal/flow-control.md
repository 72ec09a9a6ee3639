# Fair shares for peers, and blocks that are decided in time

## Problem

The limits were scattered: a rate for each channel of each link, a budget for pulls, and block limits above what the validators execute in an
interval. None knew about firms. With 200 validators on one machine, `resource-exhaustion` had a p99 of 17 s. A firm could also switch off the
[strict rounds](overload.md) with megabytes of valid batches, and the [review of the data path](data-path-review.md) left four faults open.

## Design

Package `network/flowcontrol` has one account for each firm's peers, and one limit for each block.

| Resource | Charged | For all peers | Over its share |
|---|---|---|---|
| Intake | Each message and 512 bytes, before it is handled. Batches, parts and answers that the node needed are refunded | 4 MiB/s plus the chain's data rate; each account may owe 2 s of that | The firm's links are not read |
| Answers | Batches and parts that a peer pulls | 2 MiB/s plus three times the chain's data rate; the same burst | Not answered |
| Buffers | Messages that have arrived in part | 8 MiB for each account, and 64 MiB that all share | Dropped |
| Loop time, queue space | Consensus and broadcast messages | 128 MiB each | The firm that has lately used the least time goes first |

Accounts in debt repay at equal parts of the rate, so a lone busy firm gets all of it. Charging everything and refunding what was needed also covers the waste
that nobody has thought of. Not reading a link costs nothing, whereas a dropped message has already been decrypted. History is served at a quarter of its rate while blocks are slow.

| Rule for blocks | Value |
|---|---|
| Limit | None at first. After a block whose certificate took 400 ms longer than usual, what would be timely at the measured rate. At least an eighth of `max_block_bytes` |
| Broad load | A block without the most that firms with a third of the power can have sent, so faulty firms cannot raise it. The limit stays above four times that, as far as the node executes it in an interval. Only a large broad load suspends the strict rounds |
| Concentrated load | For a minute after a large block whose broad load was under a fifth, but not zero, the limit is at most a quarter of what the node executes in an interval |
| A firm's share | Half equally and half by power. A firm without a backlog counts four times. What a firm leaves goes to the others |
| While blocks are full | A root relays four blocks of a firm's share, and a proposer verifies two. The entry node's window shrinks, and a backlogged firm gets no offers or repairs |
| Batches that only the proposer was sent | A sixteenth of the firm's share, until a tree brings them |
| A faulty proposer | Voters object to a block above half of `max_block_bytes` plus twice its broad load. Honest builders stay below that |

## The steps, and what each gained

**Local** is 20 validators on some cores of a busy machine, with 3,000 honest transfers a second for 30 to 45 s. The **cluster** is 200 validators on 40 machines
of 4 cores, on the local network, at 15,000 a second. Each figure is one run of `resource-exhaustion`. The attackers grew stronger between the rows, so compare only within a row.

| Step | Where | p99 before | p99 after |
|---|---|---|---|
| The limit by decision time | Local, 4 cores | 7.2 s | 4.3 s |
| Accounts for peers | The same | 4.3 s | 3.0 s; CPU 0.19 to 0.12 cores. The flooders' own batches were held up too, so the attackers were changed to take turns |
| Both, and the broad load | Cluster, 40 and 72 s | 7.0 s, slowest 14.1 s | 3.1 s, slowest 3.9 s; 4 honest firms demoted |
| A quarter for concentrated load, and priority for quiet firms | Local, 10 cores | 1.65 s | 1.36 s |
| (Faulty proposers then made to ignore their limit) | The same | 1.36 s | 1.53 s; 1.61 s in `mixed-attacks` |

The last two steps, the bound for a faulty proposer and the entry node's window were not measured apart on the cluster. With all but that window, `mixed-attacks` on the emulated global network
(24 validators, 3,000 a second, 120 s) had a p99 of 2.48 s, and passed over no honest firm.

In the simulator (`simload/flow_control_test.go`):

| Case | p99 before | p99 after |
|---|---|---|
| Two firms offer twice what the uplinks carry | Half of the honest batches unconfirmed | 1.2 to 2.3 s over six seeds |
| A peer sends 4 MB a second only to the proposer, global network | 2.66 s | 1.34 s |
| Half of the roots add wrongly signed batches | 1.31 s | 1.27 s |

Batches travel before they are ordered, so on slow links a busy firm filled the queues while its blocks stayed timely, and the limit never fell. An entry node now keeps at most
160 KiB of a firm under way, or as much as came back in the last 280 ms (longer with distance). In the first case above, seeds 1 to 6 had a p99 of 2.8, 3.5, 3.0, 2.2, 2.9 and 1.6 s and 4 lost rounds without
that window, and 1.5, 1.7, 1.8, 1.7, 1.8 and 1.6 s and one lost round with it. Half that period gave 1.2 to 2.3 s. A cold start at 150,000 a second was unchanged on all three simulated networks.

## What failed

- **Decision time alone is a poor measure of capacity.** On 40 machines, blocks were late because of one pull or one slow proposer while the machines were half idle. The limit fell to
  6 to 10 MiB where 250,000 transfers a second need 14 to 17, and the backlog then made everything worse than no limit. At 150,000 a second a cold start drained in 20 s instead of 10. Hence the broad load and the node's own
  processing time as a lower bound, and the certificate's arrival instead of the local commit.
- **A lower bound from recent timely blocks** did not help there: a cold start has none.
- **Suspending the strict rounds only after failures of a third of the power** came too late in a real overload: 0.44 lost rounds a height, against none.
- **Doubling after a fast block** let the attackers reach blocks of 13 to 17 MB. They were timely for the quorum, but proposers on slower machines then missed their turns. Only other load doubles now.
- **Offering late batches to the proposer alone** was meant for roots that add invalid batches. That attack had no effect to begin with, and the change was removed.
- **Starting low and growing** was not built: a cold start at the highest rate would miss its p99.

## The flood with 200 validators

The design above was tuned on smaller clusters. With 200 validators on 40 machines, a third of the power flooding and 15,000 honest transfers a second, it collapsed after about 40 s:
the flood delayed offers, voters refused honest proposers for omitted batches (0.71 lost rounds a height), nodes left parents that were only slow (3.8 changes a height),
and each late block lowered the limit, which kept the pool full.

Three changes ended that. They were measured only together, so the gain of each is unknown.

- While a commit leaves over 4 MiB in the pool, a validator refuses no block for an omitted batch.
- In that state it does not judge its parents either.
- The limit stays above a quarter of what the node executes in an interval.

| `resource-exhaustion`, local network, one run each | p50 | p99 | Slowest | Unknown rows | Honest firms demoted | Lost rounds a height |
|---|---|---|---|---|---|---|
| Before | 8.6 s | | | 537,000 | 6 | 0.71 |
| After, 45 s | 1,015 ms | 3,079 ms | 4,270 ms | 0 | 0 | 0.04 |
| After, 120 s | 1,061 ms | 3,560 ms | 4,964 ms | 0 | 2 | 0.06 |

The price: faulty firms can pause the inclusion rule by flooding. Before the change the global network had unknown rows from the third second; it was not measured afterwards.

## Silent relays

With whole firms dropping, most trees healed in 2.5 s. But each validator of a faulty firm had to be found out separately, and all were tried again after 30 s. A parent that has sent nothing
is now avoided for 8 minutes, with its firm. Simulator: 120 validators, global network, 6,000 transfers a second for 45 s from the first dropped batch, seeds 4 to 9.

| | Before | After |
|---|---|---|
| Last time at which over 2% of the honest paths to a root had a faulty relay | 34 to 45 s after the first | 5 to 7 s |
| p99 | 2.8, 3.3, 2.6, 4.1, 4.7, 4.0 s | 2.9, 2.5, 2.6, 3.7, 3.2, 3.3 s |

Every lost round in both columns was a faulty proposer's own turn, and those turns are most of the p99.

## Costs, and what is left

- An honest firm that sends nearly everything gets a quarter of the capacity while others send too: about 125,000 rows a second on the cluster. Firms without validators count as such load, and together get at most half of a block.
- The first block of an attack has only the bound for a faulty proposer.
- False roots are not dropped. An entry node sends at most 24 copies of its own batches, and 4 on one site.
- Pairings keep their own budgets in consensus and in the evidence layer, and history is shared between peers, not firms.
