# Fault injection, diagnosis and payment files

All figures are single runs on a 32-core machine that other jobs shared.

## Partitions without fault code in the node

The product may hold no code that drops messages, and firewall rules need root. So the launcher points the peer
address overrides at TCP relays, for those links only that a planned partition cuts. A blocked relay keeps its
connections open and silent, because closing them would tell the nodes what a real partition does not.

| Option | Result |
|---|---|
| One relay for each ordered pair | Not built: 16,800 listeners to cut 60 of 200 validators off |
| One relay for each (side, target), in the launcher | 200 listeners, but at least 16,800 sockets against a limit of 20,000 open files. 3 of 200 nodes were still not ready after 3 minutes. The likely cause: a relay stopped accepting after its first failure |
| The same, in processes of about 1,500 pairs each (chosen) | Ready in 7 s; kills, a wipe and that partition at 5,000 transfers/s passed the model check |

## Telling a node's stall from the network's

Two sources looked sufficient and are not. The last block's participation data is from before the stall, so it
lists the missing firms as present. Open links mislead too: they carry no heartbeat, and a paused or cut-off peer
keeps its link for minutes. `zuvaro status` therefore sends one small probe to each validator, on demand, and the
metrics do so only during a stall. The same answer carries the peer's height and clock. Heights count only with the
backing of a third of the power, so that one liar cannot make a healthy node look behind.

## Ambiguous amounts

`1,234` could be decided by the asset, since USD has no third decimal place. That would pay 1234.00 for a value
that a spreadsheet merely failed to round, so only another amount in the file, or a flag, decides it.

Rewriting sample files in 189 ways found one silent difference: a reference saved with decomposed accents was
another reference, and would have paid twice. The reader now normalizes references to NFC. Dropped leading zeros
have the same effect and cannot be detected; the manual warns of them.

A million rows on 4 validators took 3.0 s to validate, 6.8 s to settle (1.0 GB resident) and 8.1 s to run again
(2.2 GB).
