# Saturation and recovery on the reference cluster

**Questions.** One machine has neither the 160 cores nor the 40 links of 200 validators. What do they wait for at saturation, where does the kernel's time go, and does the chain recover from the faults F1 to F7 of
[the time table](time-table.md)? The smallest cluster that answers this is the reference one: 40 machines of 4 cores, and four of 8 for the load.

Do 1,000 validators keep a p99 of 2 s at 30,000 transfers a second while a tenth is cut off? That takes 250 machines of 4 cores, for three runs.

**Method.** As in the time table, on the regional network, but with a new chain for each run and on EPYC cores with AVX-512. The builds logged each step of a height, and are otherwise the code of their day.
Hosts took 30 to 60% of about six of the 40 machines, and not always of the same ones. **Every figure here is one run,** and other changes landed between runs, so a difference of 10% means nothing.
The time table has [repeated runs on other machines](time-table.md#after-the-work-on-recovery-and-saturation), which were much worse.

## What validators waited for

Offered 200,000 a second, the chain executed about 100,000.

| Cause | Size | Remedy |
|---|---|---|
| Proposers that were still executing the last block | About eight lost rounds in 25 s, of 1 to 2.4 s each | They pass their turn |
| Half-empty blocks, because the admission window followed the mean rate | The rate crept upwards for 35 s | [A credit by peak rates](credit-and-pacing.md) |
| Bundles that the proposer had and the trees did not | 300 to 700 ms a height; 8 to 16 MB a height sent to the proposer outside the trees | The rules for a backlog, below |
| Rows at an entry node without spare processor time | 10 to 16 s for such a firm | [The SDK moves them](lagging-entry-nodes.md) |
| Idle cores during the votes | | [Checks ahead of the block](lookahead.md) |

The first site has 53% of the power and all clients, so no quorum forms without its ten machines, and they are the busiest.

**The kernel's time,** as a share of a machine: 13 to 14% for the validators' system calls and page faults, 6% for the tunnel between the virtual machines, and 2.5 to 3% for interrupts.
A machine had 12,000 to 16,000 page faults a second, of 3 to 7 µs each. `ValidatorSet` summed the power of each firm for every attested bundle, which was 4.4% of a validator's time; it now does so once.

## A proposer that lags passes its turn

A validator whose processors keep it behind used to abstain only on entering its round, which it did late. The others had then waited for the whole propose timeout. It now sends its abstention for the next height
250 ms after a decision, if it is still at work on that block. One that is further behind answers each peer that awaits it.

It must be *busy* as well as behind: otherwise a faulty proposer could take the next proposer's turn by withholding a block from it. The message is the abstention of 0.5.0, and sets with vote groups do not pass turns.
A passed round used to halve the next block's budget, as a lost one does; now only a round that starts overdue does.

## A backlog must not leave the trees

With more in the pools than a block takes, every bundle is overdue. Each entry node then sent direct copies to the coming proposers, which took half of a block from those and from offers. No other validator had these bundles,
so all pulled them from the proposer. That kept F3 at half of its load after the last fault.

| Change, each with those above it | F3, shortened: transfers a second after the last fault, at 60,000 offered |
|---|---|
| The credit and the trees of [the first design](outage-recovery.md) | 28,000 |
| A root supplies a named bundle from its inbox; bundles that expired at a root are sent again | About 30,000 |
| While the pool has a backlog, a node sends one direct copy, and a proposer takes one of each firm | 45,000 to 50,000 |
| A root pulls its own tree's bundles after a delay of its own | 60,000 to 65,000 |

The pull delay is learned from bundles that arrive after their pull. A root shared it with its other trees, whose bundles wait for *their* roots' pulls, so each root lengthened the others' delay until it stood at 218 to 250 ms.
On slow links a root still uses the shared delay, because early pulls fill them.

A supplied bundle is not verified first, as a pulled one is not: its key is the hash of its bytes, and the block's check verifies it. A prototype that verified first still waited 450 ms.

These were not timed one by one:

- A root divides its window by firm, as a block does, and not by entry node. A firm that had spread over many nodes had many parts.
- The first 250 ms of a wait for data do not count against the block budget, since any block can need one pull. The budget is at least 90% of the upper quartile of the recent throughputs, since the quorum sets the capacity and not the proposer.
- A saturated coming proposer leaves direct copies unverified until its turn, and asks a second validator for an offered bundle only after a delay. A trace had shown 2,879 duplicates.

## Results of these builds

| Transfers a second, or p99 | Before | After |
|---|---|---|
| 100,000 a second from a cold start | 24 s¹; 2.9 s. Release 0.5.0: 5.0 s | 1.97 s; 1.54 s, and 1.84 s for the worst firm |
| 300,000 offered | 105,000 | 150,000 to 180,000, with 15 to 20% idle |
| 60,000 signatures offered | 33,000 | 42,000 to 50,000 |
| One firm alone: rows; signatures | | 150,000; 35,000 |
| F1 | | 1.69 s; 3.6 s |
| F2 | | 3.2 s |
| F3, after its last fault | 28,000 | 65,000 to 70,000, and every row was answered |
| F5 | 1.6 s, shortened | 2.03 s |
| 15 s without a quorum at 60,000; the backlog drains at | | 150,000 |

¹ Some machines used BBR in this run.

In F1, 161 of the 200 validators voted 14 s after the restart, and 191 after 20 s. The returning machines were out of processor time, with five validators catching up on each.

**F7,** near `e34dd296`: the check found no broken promise in 2,776,041 acknowledged rows. After the last fault the chain executed 24,000 to 32,000 a second at a load of 15,000. The first commit came 6.6 s after the start that followed the power loss of all,
and 0.46 s after the healed partition. Restarted validators voted after a median of 4.7 s and at most 31 s, wiped ones after 6.9 and 15.6 s.

**1,000 validators** on 250 machines of 4 cores at four sites, 30,000 a second, a tenth of the machines cut off from second 14 to 34. Two runs had a p99 of 1.59 and 1.51 s, the worst firm 2.03 and 1.71 s, and a validator at most 545 MB.
One run of 0.5.0 on the same machines had 1.82 s. All passed the model check.

## What failed

- **A fixed large admission window,** to see whether the window alone was the brake. It was worse: the trees fell apart, from 240 parents at other sites to 850.
- **Not counting the pool's verification against the block budget** lost rounds in the simulator.
- **Streaming a late block for at least 250 ms** gained nothing, and failed simulator tests.
- **Deferring all verification at coming proposers** made their blocks smaller. The next proposer therefore still verifies its pool.
- **Wrong guess: proposals leave 100 ms late.** The machines' clocks had drifted 50 to 250 ms apart. Times after a block's time are only as good as that.

## What stands in the way

- **Machines that lose their processors.** The first site is in every quorum, so its slowest machines set the pace while the others idle.
- **F2.** Without the clients' site, ten firms pay through witnesses. Blocks then have about 1,000 bundles with up to 14 attestations each, mostly for co-signed groups. [Fewer need a new format](lagging-entry-nodes.md#what-remains).
- **A restart within 10 s** needs the missed blocks executed on machines that are already busy.
