# Attacks and bursts on a saturated machine

**Problem.** With 200 validators on 32 cores at 15,000 transfers a second, `resource-exhaustion` had a p99 of 45 s, `mixed-attacks` 7.8 s, `withholding` 3.5 s,
and a burst after a catch-up 11.1 s. The target is 3 s. None of those runs had been traced.

**How we knew.** A temporary build logged, at every validator and commit, the block's settled and failed rows, the check time, the budget, the processor time, the admission window,
and the age of the validator's own bundles: sent but not back down a tree, or back but in no block. Traced attacks lasted 60 s. Figures are single runs unless stated.

That machine has little to spare. A validator has 160 ms of processor time a second, and the plain load takes 84. About 50 ms of that is fixed, and a further row costs 2.3 µs.

## What the traces showed

| Trace | Cause | Change | Gain by itself |
|---|---|---|---|
| With 50 validators, blocks held up to 168,000 failing rows beside a few thousand honest ones, and heights took 2 s | Failing firms could fill half of the budget, and the budget is two to four times what a crowded machine sustains | Together they get a sixteenth | `resource-exhaustion` had a p99 of 3.0 s with a first version of this and the window's change, and 3.2 s with an eighth, of which the first block was the slowest |
| After 50 s, one block held 151,000 failing rows | A firm that is held to one bundle in 15 heights lost its record, which decayed at every height | It decays only in blocks with the firm's rows | The p99 of a second after the first four was at most 2.3 s, against 3.6 s |
| Found by reading | The failing firms' waiting bundles filled a root's window and a proposer's lookahead, which held the others to their shares | They do not count against the others | Not measured |
| An honest bundle's age rose by a second each second, to 30 s, while blocks were half empty | A saturated entry node took every timeout for a backlog at the roots, and resent one bundle for each. A faulty root had dropped them | It resends at full speed unless its delivered bundles wait over 1.5 s for a block | In a unit test, 205 of 240 lost bundles still waited after 8 blocks, and now none. `mixed-attacks`: 30 s to 12 s, with the two rows above |
| Honest rows waited in the client while blocks were a third full | Late commits of faulty proposers removed the window's headroom | A late commit at under two thirds of the recent peak rate leaves it, up to four times in a row | In the gate's model, with 30% of the turns a second late: p99 3.5 s to 2.15 s, the same as without a gate |
| The window then stayed at 5,000 to 8,000 for 12 s | It followed the busiest firm's own throttled rate | It is multiplied by the peak rate over the mean, if that exceeds 1.5, up to 3 | Its low point was 10,000, and the p99 that of a build whose window never shrinks: 12 s against 14 s |
| The first block after two lost rounds held 176,000 failing rows, and its height took 8 s | A one-core node assumed the initial budget of two | 200,000 for each core | That block held 49,000, with the other changes |

Under overload without faults, simulated goodput is unchanged: 26,300 to 26,900 a second against 26,800 to 27,100, for 16 validators at four times their capacity and three seeds.

## What failed

- **Resending every backlog after 2 s without progress,** and **taking a bundle for lost once a later one has come back.** A root under overload drops and reorders too. The second added a fifth to the entry nodes' traffic.
- **A failing firm may fill only an eighth of the block's total.** Beside any real load it then got one bundle a block, so an honest firm whose rows had failed for a while could hardly recover.
- **Wrong guess:** that the admission window prolongs a burst. A build whose window never shrinks had a p99 of 5.4 s, against 5.2 s. The wait only moved from the largest firms to all.
- **Counting every failed row against its firm.** A valid block can repeat committed batches, so one faulty proposer could have made all firms failing. Review found this. Repeated and unauthorized batches no longer count.

## Built and not kept: the backlog for a new child

When a third of the relays fall silent together, the trees take several commits to heal. Bundles that were relayed meanwhile are missing at most proposers, and the others pull them once a block names them.
In the traces, some stayed outside blocks for 13 to 19 s. So a parent sent each new child the relayed bundles that no slice had named, charged like a pull; about 40 lines.

| Pairs of 60 s, without and with it | Pull requests a height | p99, s |
|---|---|---|
| `mixed-attacks`, seed 1 | 1,229; 534 | 20.0; 18.5 |
| `mixed-attacks`, seed 2 | 918; 500 | 17.5; 10.2 |
| `withholding` | 1,525; 1,393 | 52; 39 |

Those runs waited for the host for 17 to 52% of the processor time that they used, which overloaded the machine, so the p99s say little. Simulations of 56 to 100 validators showed no gain. Under overload parents change for harmless reasons,
and it doubled the busiest uplink's traffic. It is the next thing to try, with the child asking for it only after it has had to pull.

## What remains

- **A burst needs more processors.** The machine executes 35,000 to 45,000 rows a second. In order of arrival, 5 s at 60,000 then leave the last row waiting 3 to 5 s; a p99 of 3 s needs about 50,000.
- **`mixed-attacks` loses whole seconds.** Two faulty proposers in a row make a height last 3.8 to 5.2 s on this machine, which alone exceeds the target. The backlog then drains at little more than the load.
- **Faulty relays shrink the block budget,** because the wait for pulls counts as check time: 20,000 to 50,000 after lost rounds, with validators checking for a fifth of the time.
- **A flood's first block** can hold 130,000 failing rows, since no firm has a record yet.
- **An attacker whose rows settle** still gets its power's share and all that is free. No scenario measures that.
- **Partial forwarding** is still [open](silent-relays.md). Rationing by an entry firm's history reached only 1.9 s. Rationing by the pulls that a proposer sees was rejected on paper: a faulty root could request an honest firm's bundles.

## Results

200 validators on 32 EPYC cores without AVX-512, at `45a4393e`, without the trace. One run each, not alternated with an older build. The model check passed in all.

| Load | p99, s | Slowest, s | Earlier p99, s | Time waiting for the host, of processor time used |
|---|---|---|---|---|
| `resource-exhaustion`, 120 s | 1.8 | 2.6 | 45, 52 | 0% |
| `withholding` | 2.8 | 3.8 | 3.5 | 3% |
| `transfer-censorship` | 2.9 | 3.9 | 2.1 | 0% |
| `mixed-attacks` | **4.5** | **5.9** | 7.8 | 0% |
| 50 validators are killed at second 5 of 60, and restarted at 20 | **6.2** | 8.0 | | 8% |
| 60,000 a second from second 20 to 25 of 60 | **17.7** | 20.6 | | 16% |

The last two depend on the host more than on the build. Traced runs of 32 to 40 s with some of these changes had 2.6 s for the catch-up and 5.2 and 5.4 s for the burst while the host took under 1%,
and 11.6 s for the burst with 3%. That run also had the wider window, so a cost of that change in a burst is not ruled out. Why censorship was slower than in its earlier run is unknown; its p99 comes from two stalls of 3 s.
