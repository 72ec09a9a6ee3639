# How a client learns the final outcome of a waiting row

## Problem

A row can wait for hours, and 4,500 rows a second may begin to. Its submitter needs the final receipt promptly, also after a restart
and if one firm's node omits it, and other rows must not slow down.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| Keep the submission's stream open until the end | A waiting row would hold `MaxPending` and a node's memory, and a file whose last row funds the others could deadlock |
| Poll each waiting reference in every block | The cost grows with the rows that wait, up to 65,536 lookups a second for each firm while nothing happens |
| Read the feed | It has no failures or expiries, needs the `read` role, and scans every outcome of each block |
| **One long poll for each firm over the resolutions of new blocks, and one lookup for a row older than its cursor** | Chosen. A row costs nothing while it waits |

A resolution proves itself, because a firm uses a reference once. So a node can only omit one, and the client joins the pages of its own node
or of two other firms. A reader that is 16 heights behind skips ahead and looks up every row, which bounds what a slow node can do.

## Deadlines

A batch has one deadline, so "now plus a minute" would give each row its own signature. The SDK rounds down to whole seconds. A file of 200,000 rows
took 1.8 s with one deadline and 5.2 s with a different second in every row.

The chain gives a late row `expired`, which uses its reference. A mistyped date would so use up a whole file's UETRs. The SDK refuses instead when a
verified block that its reference check covers is already past the deadline.

## Measurements

Four validators with two threads each and one client, on a shared and busy 32-core machine; 15,000 rows a second, open loop. 30% of the rows
have the condition, and waiting rows are funded 3 s later. The modes ran alternately, and every row settled. Times are those of the other rows, in ms.

| Mode | Runs | p50 | p99 |
|---|---|---|---|
| No condition | 5 | 536 to 556 | 1,024 to 1,045 |
| A deadline | 2 | 544, 545 | 1,029, 1,031 |
| Waiting, not watched | 2 | 573, 581 | 1,064, 1,070 |
| Waiting and watched | 5 | 573 to 627 | 1,058 to 1,119 |

Most of the added time remains without a watch, so it is the validators'. A final receipt followed that of its funding by 9 to 23 ms at the median.
A rerun of 200,000 rows that had waited took 4.9 s, against 3.2 s for plain rows, because it verifies two receipts for each.

## Keys outside the process

`FirmKey.Signer` is a second field, so that programs which set or read `PrivateKey` still compile. Every external signature is verified,
because a wrong one would otherwise look like a refusal by the nodes and take a reference window to end. The example uses `miekg/pkcs11` directly:
`crypto.Signer` over it takes 40 lines, and only the example links it.
