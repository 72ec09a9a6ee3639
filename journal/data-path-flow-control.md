# Flow control between an entry node and a block

**Problem.** Above capacity, 0.4.0 executed almost nothing, and could stay that way after the load had gone. Its data path had several controllers: forwarding windows,
announcement budgets, a backlog test, and blocks of 1 MiB and of nothing in turn. None knew what the machines could do, and every 50 ms a pass copied the whole pool.

**How we knew.** The simulator charged no processor time, so it could not show this. It now charges 64 µs a signature, 8 µs a row and 20 µs a message on a bounded number of cores.
Unless stated, figures are single runs of `simulate-load --network local --validators 16 --validators-per-machine 4 --cores 1 --duration 20s` with a `--quiet-rate`.
The processors then have time for 26,900 rows a second at 50 a signature. At one a signature it is 3,470, and 1,840 in 0.4.0, which attested each batch.

| Rows a signature | Offered a second | 0.4.0: committed; quiet firm's p99 | Now, with the admission window |
|---|---|---|---|
| 50 | 17,000 | All; 1.1 s | All; 1.1 s |
| 50 | 45,000 | 992; 26 s | 23,915; 1.3 s |
| 50 | 110,000 | 0; unconfirmed | 24,410; 2.3 s |
| 1 | 3,000 | 182; 21 s | 2,390; 1.7 s |
| 1 | 7,000 | 0; 26 s | 3,083; 1.8 s |
| 50, one machine four times slower | 45,000 | 992; unconfirmed | 21,688; unconfirmed |

At 3,000 a second the bundles are small, so their own signatures count. In the last row the quiet firm's node is on the slow machine, which falls behind the others' chain.

## Design

1. **A block holds what its proposer can check in 90% of an interval.** Each node divides the cost of recent blocks by the time that it was busy with them. So the budget binds
   only on a node that is nearly always busy, and an idle node assumes a full block.
2. **Bundles wait unverified,** in one queue for each sender and claimed origin. A root or proposer verifies from a queue only while that origin has space in what it can use.
   Nothing is dropped for being early, so nothing is sent or verified twice for that.
3. **The share with the least cost goes first.** A large bundle saves up its share over several heights.
4. **Deliveries pay for retries.** Without deliveries, a firm resends one bundle at doubling timeouts.
5. **Every list is in the order in which its entries end,** so timers and commits examine only its front.

| At 45,000 offered | Committed a second | Heights in 20 s | Quiet p99 |
|---|---|---|---|
| Points 2 to 5, blocks up to `max_block_work`, no admission window | 16,920 | 5 | 16.1 s |
| With only the admission window | 25,640 | 15 | 5.1 s |
| With only the budget, as if every entry node were faulty | 21,762 | 20 | 1.8 s |
| **With both** | **23,915** | 20 | **1.3 s** |

The window keeps goodput, and the budget keeps the wait. The budget costs 7% of goodput.

On real processes, 16 validators on 4 Xeon cores were offered 10,000 rows a second with one signature each, and the client was killed after 30 s. They had executed
261,833 rows and lost 3 rounds, and single transfers settled again within 3 s (one run).

## The budget below capacity

Dividing cost by busy time assumes that all of that time is work. Two cases showed that it is not.

| Case | Cause | Change | Gain by itself |
|---|---|---|---|
| A step from idle to 9,000 signatures a second had a p99 of 3.9 and 4.2 s, on idle cores | The first small block was mostly one-time costs, so the budget started at its minimum and tripled with each block | Up to a quarter of an interval counts as fixed, but at least a third of the time counts | 2.7 and 2.4 s, measured without that floor |
| 100 ms blocks between continents had a p99 of 1.68 s on the reference cluster. Simulated, it was 3.1 s or more, against 0.56 and 0.62 s for 0.4.0 | Small jobs overlap all the time, so a node is always busy. A budget for 90 ms was then below the load of a height of 300 ms | A block may take 90% of a second | 0.65 s, simulated |
| The same had 40 to 45 heights in 10 s, against 60 | A late proposer waited up to 200 ms while any job ran | At most a fifth of an interval | 60 and 63 heights; 0.57 and 0.63 s |

The second was `simulate-load --block-interval 100ms --batch-size 10`, with seeds 1 and 2. **Wrong guesses** for it: allowing a block the idle time of its height gave 1.8 and 2.1 s, and
not counting two round trips of the wait for data gained nothing more.

## Rejected without building

| Option | Why |
|---|---|
| A budget of 1.5 times the committed rate | It converges to heights of 1.5 s, and a cold start needs many heights |
| Validators report their speed to the proposer | A message from everyone at every height. Without it, a fast proposer can build too much for a slow majority, which only the admission window prevents |
| Roots drop the excess | The entry node sends it again, so the excess multiplies |
| One bundle of each firm in every block | A faulty firm would send bundles of 32,768 work, more than a slow cluster's whole budget |

## What failed

- **Slow links needed [a design of their own](slow-links.md).** Before it, with `--uplink-megabits 10 --warm-up 20s`, four validators share an uplink that carries at least 12,000 rows a second:

  | Offered | 12,000 | 16,000 | 20,000 | 28,000 | 70,000 |
  |---|---|---|---|---|---|
  | 0.4.0 | All | 992 | 0 | 0 | Not run |
  | The wait for a block's data counts as busy time, a slice is not also requested whole, and roots relay half as much | All | 10,872 | 7,480 | 3,665 | 1,468 |
  | A backlog is also not copied to proposers | All | 11,045 | 9,168 | 3,785 | 1,312 |

  Before the first of those changes, 14,000 offered gave 1,900 and 2,385 with two seeds; after it 6,420 and 6,485, so near the limit the result depends on the first seconds.
  At 28,000, a trace showed pulls and retries taking more of the links than the trees did. The cold windows admit more than the links carry within a pool's lifetime.
- **A root cannot see a slow link.** It stops only when the queues to all its children are occupied, and a child on its own machine never is. Stopping for half of them would let faulty children stop the tree.
- **The empty late rounds had a second use.** They kept out the deadlines that a fast clock refuses. Without them `TestActionsThatAFastClockRefusesStopNoPayment` stalled, so every other late round now defers those actions.
- **Avoiding any parent that repeats invalid bundles** made 27 of 100 validators leave honest relays, as in an [earlier attempt](bugs/faulty-relays-waste-bandwidth.md). A relay that has found one now marks what it
  passes on as unverified, and none leaves.
- **Keys of 20 bytes** exceeded a test's bound on the traffic between sites. They have 18. With the former 12, an entry node could find two bundles with one key, and show one to the proposer and one to the voters.
