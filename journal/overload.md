# Overload and the strict rounds

## Problem

Strict rounds assume that an honest block can be in hand within about half a second. Above the cluster's capacity it cannot. Each height then lost
its three strict rounds, and in each of them every validator verified and offered the backlog and fetched another block. The first version
of the new data path collapsed where 0.2.0 had only slowed down.

## Options

| Option | Result |
|---|---|
| Bound the offers of a round | Kept: scanning the pool took a third of the CPU. It does not stop the lost rounds |
| No strict rounds after a height that needed round 3 | Not built: three faulty proposers in a row could switch them off |
| No strict rounds after a slow decision | Not built: one faulty proposer, or three faulty collectors, cause that for free |
| **No strict rounds for 4 heights after a block that was both large and slow** | Chosen. A firm can still cause it, but only with megabytes of valid batches |

200 validators on 40 machines, local network, one run of 30 s each. The second column has only the chosen change.

| Load | Before | After |
|---|---|---|
| 250,000 transfers a second | 81% unknown, a block every 7 s | All answered; 198,000 a second executed; 1 lost round; p99 14.0 s |
| 35,000 a second, one signature each | 83% unknown; 3,500 a second executed | 58% unknown; 9,100 a second executed |

One such block [no longer suffices](bugs/firm-suspends-strict-rounds.md).
