# Every firm indexes every firm

## Problem

An answer of other firms counts only with over a third of the power. Five other firms kept each index, and held 7 to 20% of
it. The scope was also fixed at a node's start, and any change of it rebuilt the index of a statement node.

## Options

They were judged by reasoning; only the last was built.

| Option | Against |
|---|---|
| The largest firms, with just over two thirds of the power | Every change of power or conviction adds a firm that must read the whole history first. Until then the margin is gone |
| Random firms with over two thirds, for each firm | The same, and it saves at most a third |
| Every node indexes every firm | Five times the cost for a firm with five validators |
| **One node of every firm, by rendezvous hashing of the validators' names** | A firm with one validator indexes everything |

The last depends on no power, covers firms without a node, and moves only the share of a validator that joins or leaves.
A firm counts as down for an index while its one node with that index is down.

Coverage is stored for each group of firms that have the same heights, so a change of the scope only splits and joins groups.
Statement entries are summed, so a second pass over a height skips the accounts that already have their key.

## Cost

20 validators of 20 firms on one busy machine, 90,000 transfers in 30 s (`bench generate --validators 20 --accounts 100000 --rate 3000
--duration 30s`), with `index.all_firms = false`. The figures are sums over all nodes, from three alternating runs.

| | Before: CPU seconds | After | Before: index | After |
|---|---|---|---|---|
| References only | 39.4, 39.6, 36.0 | 40.1, 42.5, 40.4 | 21 MiB | 69 MiB |
| With statements | 39.9, 45.0, 45.4 | 52.0, 53.8, 55.1 | 76 MiB | 262 MiB |

The logs took 160 MiB. With 40 firms the index grows 40/6-fold instead of 20/6-fold.

## Upgrade under load

Ten validators of nine firms, with statements, settled 180,000 transfers at 2,000 a second. Meanwhile each was restarted with
the new binary, one validator was removed, and another's power was halved. No row was refused or unknown, the ledger model
agreed, no index was rebuilt, and the nine remaining nodes gave identical statements for 14 accounts.
