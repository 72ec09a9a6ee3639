# Block dissemination

[data-path.md](data-path.md) replaced this design in 0.3.0. The commands below need commit `2ffb498`.

**Chosen:** one relay tree for each part, with pulls for losses. `direct` and `erasure` stay behind
`peer.broadcast_mode`. Spreading batches ahead of time, with only digests in the slices, is commit `b290e7f`.

## The problem

A 1 MB block sent to 199 peers takes 1.6 s of a 1 Gbit/s uplink. Slices are streamed during the interval, so what
a transfer waits for is the time from the last slice to its arrival at a quorum. On the reference cluster a message
costs 88 to 446 us of CPU and a MB 6.1 ms, so the number of messages matters as much as their bytes.

## Simulated comparison

    go test ./internal/network/broadcast -run '^$' -bench . -benchtime 1x -timeout 1h

The production code runs on simulated time. Each validator has one FIFO uplink of 1 Gbit/s that also spends 100 us
a message. One-way latency is 0.85 ms, or 20 ms between sites. **Receiving is free in this model**, which flatters
the modes with many messages. A block is published in 10 bursts, 100 ms apart, in parts of at most 250 kB. Rows cover
10 blocks (5 at 1,000 validators, 3 at 15 MB) of one seed. Times are milliseconds from the last publication;
"quorum" is two thirds of the validators by count. Messages and MB are averages for one validator and block; the
uplink column is the largest upload of one validator in one block. `erasure 32x2` is 32 relays at expansion 2.

### No faults

| Validators, block | Mode | Messages | MB | Worst uplink, MB | Quorum, median | Everyone, worst |
|---|---|---|---|---|---|---|
| 200, 1 MB | direct | 71 | 1.12 | 199 | 808 | 894 |
| | **tree** | 10 | 1.00 | 12 | 17 | 26 |
| | erasure 32x2 | 318 | 2.10 | 6.5 | 24 | 34 |
| | erasure 32x1.5 | 318 | 1.56 | 4.8 | 23 | 32 |
| | erasure 8x2 | 81 | 2.05 | 16 | 43 | 63 |
| | entry nodes, 40 | 398 | 0.99 | 20 | 25 | 36 |
| | entry nodes, 200 | 1,990 | 0.99 | 20 | 25 | 36 |
| 200, 1 MB, 4 sites | direct | 63 | 1.13 | 199 | 850 | 913 |
| | **tree** | 10 | 1.02 | 12 | 51 | 63 |
| | erasure 32x2 | 320 | 2.14 | 7.2 | 50 | 72 |
| 200, 15 MB | direct | 2,995 | 42.8 | 8,181 | 24,049 | 24,189 |
| | **tree** | 69 | 15.2 | 74 | 76 | 92 |
| | erasure 32x2 | 1,918 | 31.0 | 52 | 129 | 153 |
| | entry nodes, 40 | 398 | 14.9 | 299 | 1,605 | 1,687 |
| 1,000, 1 MB | direct | 380 | 2.91 | 2,535 | 7,711 | 8,107 |
| | **tree** | 10 | 1.00 | 9.0 | 19 | 29 |
| | erasure 32x2 | 325 | 2.23 | 30 | 85 | 263 |
| | entry nodes, 40 | 400 | 1.00 | 100 | 839 | 899 |

The messages of `direct` above 10 are pull requests by validators that still wait for the proposer's uplink.

"Entry nodes" is the design in which batches are spread ahead of time and the proposal lists digests. These rows
model only its traffic ([the implementation](#batches-ahead-of-time-digests-in-the-slices) is below):
every 100 ms each entry node sends its new batches to everyone, and one
firm's five nodes carry half of the traffic. That firm's uplinks become the limit, so it would need relay trees as
well. It would save the forwarding hop, which these times leave out. In the three implemented modes the skew between
firms changes nothing, because only the proposer publishes.

### Faulty relays

"Disconnected" validators are dead and known to be. "Silent" ones are dead with their links still up, and not yet
absent in the chain. "Withholding" ones relay nothing and refuse pulls. The proposer is honest.

| Validators, block | Fault | Mode | Worst uplink, MB | Quorum, median | Quorum, worst | Everyone, worst |
|---|---|---|---|---|---|---|
| 200, 1 MB | 33% disconnected | direct | 133 | 299 | 299 | 299 |
| | | tree | 12 | 22 | 22 | 22 |
| | | erasure 32x2 | 6.1 | 24 | 24 | 24 |
| | 10% silent | tree | 12 | 23 | 43 | 48 |
| | | erasure 32x2 | 6.5 | 27 | 27 | 35 |
| | 33% silent | direct | 199 | 894 | 894 | 894 |
| | | tree | 13 | 53 | 204 | 204 |
| | | erasure 32x2 | 6.5 | 35 | 36 | 36 |
| | | erasure 32x1.5 | 27 | 984 | 1,565 | 1,565 |
| | | erasure 8x2 | 16 | 63 | 1,519 | 1,519 |
| | 33% withholding | direct | 199 | 894 | 894 | 894 |
| | | tree | 13 | 76 | 78 | 78 |
| | | erasure 32x2 | 6.5 | 35 | 36 | 36 |
| | | erasure 32x1.5 | 26 | 1,426 | 1,505 | 1,505 |
| | | erasure 8x2 | 16 | 63 | 739 | 739 |
| 200, 15 MB | 10% silent | tree | 79 | 97 | 121 | 286 |
| | | erasure 32x2 | 51 | 128 | 142 | 153 |
| | 33% withholding | tree | 111 | 414 | 784 | 784 |
| | | erasure 32x2 | 54 | 144 | 188 | 188 |
| 1,000, 1 MB | 33% withholding | tree | 13 | 136 | 222 | 225 |
| | | erasure 32x2 | 44 | 211 | 1,717 | 1,720 |

Erasure coding wins while the failed relays of a part stay within its parity. Beyond that nobody can decode, and only
the proposer can serve the part. A tree degrades gradually, because the validators that a part did reach hold all of it.

## Real processes

    GOGC=200 GOMAXPROCS=1 go run ./internal/testkit/meshbench -validators 200 -heights 6 -mode MODE

200 processes with TLS on loopback, 1 MB a second in 10 parts, without consensus. The 32-core machine ran other work
(load average up to 62). Three alternating runs. Loopback has no bandwidth limit, which flatters `direct`.

| Mode | CPU, ms a validator and second | Last part to a complete block, p99, ms |
|---|---|---|
| direct | 6.2, 6.3, 5.7 | 35, 30, 24 |
| **tree** | 11.5, 6.0, 6.1 | 17, 10, 10 |
| erasure 32x2 | 26.0, 26.4, 27.9 | 20, 41, 26 |

## Batches ahead of time, digests in the slices

In commit `b290e7f` an entry node sends each new batch directly to every validator, which verifies and stores it. The
proposer streams only each slice's hash and batch IDs down the relay tree. A validator rebuilds the slice from its
mempool, pulls batches that are missing after 30 ms from the proposer, and as a last resort pulls the whole slice.
Blocks and stored formats are unchanged. It passes 1,000 simulator seeds. The baseline is `e43b544`, and
[votes.md](votes.md#method-of-the-experiments) has the method.

One run each with 200 validators on 40 machines at 15,000 transfers/s. Counts are for one validator and height.

| | Relay tree (chosen) | Digests |
|---|---|---|
| Broadcast received | 9.7 messages, 624 kB | 9.2 messages, 30 kB |
| Batches received from entry nodes and pulls | 0.6 messages, 6 kB | 66.5 messages, 627 kB |
| Upload of the busiest validator | At most 1.6 MB | 18.9 MB |
| Batches pulled, of 913 | | 3.6 |
| Cores | **0.105** | 0.121 |
| Block checked after | 22 ms | 21 ms |
| Confirmed after | **85 ms** | 96 ms |
| p50, p99 | 639 ms, 1,112 ms | 622 ms, 1,128 ms |

Three alternating local runs, with 24 validators unless stated:

| Case | Relay tree, p99, ms | Digests, p99, ms | Relay tree, cores | Digests, cores |
|---|---|---|---|---|
| Steady | 1,304; 1,220; 1,295 | 1,326; 1,236; 1,303 | 0.052; 0.042; 0.055 | 0.058; 0.049; 0.056 |
| One firm sends half | 1,263; 1,419; 1,234 | 1,213; 1,230; 1,288 | 0.050; 0.037; 0.046 | 0.045; 0.048; 0.052 |
| A third killed | 1,201; 1,532; 1,211 | 1,197; 1,221; 1,484 | 0.061; 0.060; 0.064 | 0.060; 0.068; 0.065 |
| A third paused | 1,264; 1,386; 1,280 | 1,573; 1,284; 1,319 | 0.050; 0.051; 0.048 | 0.059; 0.052; 0.054 |
| 100 validators | 5,114; 4,831; 4,817 | 4,963; 5,125; 4,663 | 0.017; 0.014; 0.014 | 0.018; 0.017; 0.015 |

Digests shrink the proposer's stream twentyfold, yet the block is checked only 1 ms sooner: streaming already leaves
just the last 25 ms of batches on the critical path. They cost 15% more CPU on the cluster, with seven times as many
messages for the same bytes. Locally the latencies are within the noise, with or without faults.

The busiest entry node uploads 150 Mbit/s while the largest firm sends 23% of the traffic. By extrapolation it fills
1 Gbit/s at 100,000 transfers/s, or at 45,000 if that firm sends half. Relay trees for the batches would remove this
limit, but not the extra messages; they were not built. Validators that vote but withhold were not run against this design.

## Why the tree

It has the minimum of messages and bytes, a quarter of the CPU of erasure coding in two runs of three, and is the
fastest without faults, apart from a tie between sites. Its cost is repair time while failed relays are undetected.
Dead validators leave the relay role once the proposer's link closes or the chain marks them absent. A validator that
votes and withholds stays a relay; at 15 MB/s with a third of them, `erasure` is the better mode.

## Wrong guesses and failures

| Guess | Result | Change |
|---|---|---|
| Asking the proposer last is enough to protect it | At 15 MB with 33% withholding it uploaded 448 MB, and the quorum took 1,370 ms (parts evenly spaced) | It serves 4 peers for each part in the first second: 103 MB and 157 ms. The cost: erasure 32x1.5 with 33% silent, where only the proposer has the part, went from 221 to 984 ms |
| A proposer should answer every pull | In `direct`, answers queued behind the pushed copies: 318 MB instead of 199 MB | It refuses a peer that it has just sent the part to |
| Striping makes 1 MB parts as good as small ones | With 10% silent, the quorum took 2,775 ms, or 168 ms with the proposer's limit above: one lost stripe costs a pull of the whole part, and a tree could have a single root | Trees have at least two roots, and the proposer cuts slices at 256 KiB. In bursts, 750 kB parts take 141 ms and 250 kB parts 97 ms. Stripes remain for large batches and evidence |
| An answer to an ended pull is useless | One run (erasure 32x1.5, 15 MB, 33% withholding) never completed. Such answers were discarded, yet used up the server's allowance | They are matched to pulls by hash; the run completes in 2.9 s |

Not built: pulls of single stripes, and removing a withholding validator from the relay role.
