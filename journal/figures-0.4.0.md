# Figures of 0.3.0 and 0.4.0

Latency runs from a transfer's scheduled time to its verified receipt, open loop, with [`zuvaro bench`](../docs/benchmarks.md). Every status and
final balance is checked against an independent ledger model. A workload has a million skewed accounts, 40 skewed firms, unequal power,
and at most 50 transfers under one signature. Settings are the defaults, with fsync, TLS, signature checks and reference checks on.
Clients start with open connections; a new client's first two seconds are slower. Figures are from commit `7e78082`, shortly before 0.3.0, unless stated.
Only [the comparisons below](#cost-of-the-fixes-in-040) were measured after the fixes of 0.4.0, which [enlarge the index](index-assignment.md#cost) and change the data path.

The cluster has 200 validators, 5 on each of 40 virtual machines with 4 cores, in four sites of ten machines. `devnet init --hosts` sets
`index.skip_own_firm` on all but two of a firm's validators on one machine.

| Network | Round trips between the sites | Packets |
|---|---|---|
| Global | 80, 160 and 200 ms | Stock Linux: MTU 1500, CUBIC, slow start after idle; 0.01% loss |
| Regional | 40 ms | The same |
| Local | About 2 ms | MTU 60,000, BBR |

## Stock networks

15,000 transfers a second and 1 s blocks, unless stated. Each row has three runs of 60 s, on three clusters and with three seeds.

| Network and clients | p99 of each run, ms | Target, ms | Cores a validator |
|---|---|---|---|
| Global, all clients at one site | 1,457, 1,470, 1,441 | 2,000 | 0.10 |
| Global, each client at its firm's site | 1,363, 1,358, 1,390 | 1,600 | 0.10 |
| The same with 100 ms blocks | 681, 727, 672 | 1,000 | 0.20 |
| The same with 1 s blocks, and 10% of the pairs of validators unlinked; no lost round | 1,638, 1,659, 1,673 (+20.2 to 22.2%) | +20%, **missed** | 0.11 |
| Global, each firm's validators spread over the sites | 1,546, 1,519†, 1,496 | 1,900 | 0.09 |
| The same, one site silently cut off; slowest transfer 3,328 ms | **2,775**, 1,806, 1,825 | 2,500, **missed** | 0.09 |
| Regional | 1,185, 1,195, 1,194 | 1,300 | 0.10 |
| Regional, 10% of the pairs unlinked; no lost round | 1,388, 1,376, 1,333 (+12 to 17%) | +20% | 0.11 |
| Regional, 100,000 a second | 1,353, 1,488, 1,395 | 2,000 | 0.32 |

† This run's receipts were verified, but not its final balances.

A transfer waits up to 0.99 s for its block. On the global network, the mean times from the block's time are 64 ms to the proposal, 70 ms
until it is checked, 130 ms to the polka, 184 ms to the commit certificate and 240 ms to the confirm certificate.

### CometBFT

Version 0.40.0, tuned for each network, on machines of the same kind; one run of 30 s each. Its application is empty, and its load is flat and
created inside the validators. It checks no signature, keeps no state and gives no receipt, so it does less than Zuvaro, at 0.32 to 0.39 cores.
[journal/wide-area-causes.md](wide-area-causes.md) has its settings.

| Network | CometBFT, 1 s blocks | CometBFT, its shortest blocks | Zuvaro, 1 s blocks, clients at one site |
|---|---|---|---|
| Global | 1,741 ms | 1,665 ms (0.67 s blocks) | 1,470 ms |
| Regional | 1,567 ms | 1,150 ms (0.54 s blocks) | 1,195 ms |

## Local network

| 15,000 a second | p99 of each run, ms | Target, ms | Cores a validator |
|---|---|---|---|
| 1 s blocks | 1,107, 1,105, 1,110 | 1,110 | 0.097 to 0.100 |
| 100 ms blocks | 255, **477**, **270** | 260, **missed** | 0.32 |

The capacity runs are single runs of 30 s, on builds shortly before `7e78082`. The targets of 250,000 transfers and 35,000 signatures a second are **missed**.

| Load | Result |
|---|---|
| 150,000 a second | p99 5.0 s, from one load machine's first 6 s; then 1.2 to 1.4 s |
| 200,000 a second | p99 2.8 s; after the first 3 s, 1.25 to 1.85 s |
| 250,000 a second | 198,000 a second executed; p99 14 s |
| One signature a transfer: 20,000 and 27,000 a second | p99 1.4 and 3.3 s |
| The same, 35,000 a second | [Overload](overload.md): 14,900 a second executed, and 41% of the rows timed out |

## Cost of the fixes in 0.4.0

200 validators on one otherwise idle machine with 32 AMD EPYC cores, at 15,000 transfers a second: `bench generate --duration 40s`, then
`bench run --keep-devnet` with the two commits in turn. Every row was answered, and every run passed the model check.

| Three runs each | 0.3.0 (`52c5fe7`) | `85efd59` |
|---|---|---|
| p99, ms | 1,451, 1,279, 1,273 | 1,713, 1,569, 1,715 |
| p99.9, ms | 1,850, 1,318, 1,302 | 2,110, 1,840, 2,110 |
| Cores a validator | 0.087, 0.076, 0.075 | 0.109, 0.108, 0.111 |
| Largest resident size, MB | 226, 225, 225 | 260, 251, 259 |
| Output directory with all nodes' data, MiB | 8,248, 8,326, 8,874 | 9,374, 9,299, 8,994 |

The fixes raise the median p99 by 34%, the CPU by 43%, the memory by 15% and the disk use by 12%. The p99 varies: such series gave a rise of 24% for `1231d72`, and of 43% for `4a157cd`. The runs are too short to show the growth of the index.

[Attestations](../docs/architecture.md#attestations) alone raise the median p99 by 18% and the CPU by 27%. They were measured neither between distant sites nor with one signature a transfer. These runs take 30 s on such a machine; every row was answered, and every run passed the model check.
In the last two rows, `faults.csv` kills `v000` to `v004` at offset 0, so witnesses attest the batches of `firm00`.

| Three runs each | Without (`6173fb2`) | With (`fbe7c62`) |
|---|---|---|
| p99, ms | 1,467, 1,300, 1,291 | 1,675, 1,533, 1,491 |
| Cores a validator | 0.093, 0.078, 0.078 | 0.105, 0.099, 0.099 |
| One firm down: p99, ms | 1,307, 1,293, 1,275 | 2,072, 1,951, 1,654 |
| One firm down: cores a validator | 0.082, 0.081, 0.077 | 0.124, 0.121, 0.118 |

## Faulty firms

[Scenarios](../docs/testing.md#scenarios) with 200 validator processes on one machine with 32 cores, at 15,000 transfers a second for 120 s. Firms with 33.3% of the power
attack. One run each; the targets are a p99 of 2.0 s and a slowest transfer of 3.5 s.

| Scenario | p99, s | Slowest, s |
|---|---|---|
| `proposer-capture` | 1.37 | 1.55 |
| `transfer-censorship` | 1.75 | 2.49 |
| `invalid-votes` | 1.88 | 2.26 |
| `withholding` | **3.57** | **5.59** |
| `resource-exhaustion` | **17.0** | **20.1** |

[journal/demotion.md](demotion.md#why-withholding-misses-its-target) explains the first miss. The second attack adds five failing rows for each honest one, which
saturated the machine; honest firms with 15% of the power were passed over, and the run failed when its disk was full.

Beside each of 42 kinds of noisy caller on the same node, a quiet firm's p99 was 1.0 to 1.7 s in runs of 6 s on a busy machine, and 3.05 s in one of two runs with
130 s of full batches. The target of 1.3 s is **missed** by some. [journal/api-shares.md](api-shares.md) has every run.

## Recovery

| Case | Result |
|---|---|
| A wiped validator votes again; global network, under load | 3.3, 5.0, 3.6 s (target 30 s) |
| The same on an idle chain of 3,650 epochs, on loopback (one run) | 18 s |
| A restarted or wiped validator votes again; regional network, two recorded fault runs | At most 8.8 s (target 10 s) and 9.1 s |
| Clients see a commit after a power loss on all machines; the same runs | 7.6 and 5.5 s (target 5 s, **missed**) |
| Clients see a commit after a partition without a quorum heals; the same runs | 2.0 and 5.3 s (target 5 s, **missed**) |
| A node finds a fork; 200 validators on one machine with the global delays, 500 transfers a second | Within 0.4 s, and in a block within 1 height |

[journal/fault-runs.md](fault-runs.md) describes the recorded runs. A restart applies the stored results of the blocks since its
last snapshot: under load a quarter of `consensus.snapshot_interval`, and up to all of it on a slow disk.

## An old chain

3,650 epochs, 200 validators in the set and 120 changes, on one busy machine. Four validators ran. [journal/old-chains.md](old-chains.md) has the method.

| Path | Result |
|---|---|
| A new process, to its first receipt | Up to 1.87 s the first time, and 1.20 s afterwards |
| A receipt that verifies with the genesis alone | 265 kB; 5.7 kB if the set never changed |
| Verifying it | 0.5 s with `zuvaro verify`; 5.7 to 7.2 s in Chromium |
| A set of 500,000 receipts | 39 MB; written in 5.1 s and verified in 4.6 s |

[storage.md](../docs/storage.md) sizes disks. [journal/figures-0.2.0.md](figures-0.2.0.md) has the paths that were last measured on 0.2.0, such as 1,000 validators.
