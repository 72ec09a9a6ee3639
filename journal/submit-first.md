# Submitting first

## Problem

The SDK looked every reference up before it signed, and the entry node looked it up again before it attested. A row cost its own validator two lookups and two calls.
A distant client paid a round trip to its own node for the check, and then sent the batch to a near node, which paid the same round trip for an attestation.

## Options

| Option | Result |
|---|---|
| Sign unchecked, send anywhere, and rely on the protocol's attestations | The first design. A config that trusts fewer firms than the protocol must then check first, and that includes every config with only own endpoints. The protocol also accepts one firm with two thirds, and convicted ones |
| **Make the submission to an own node the check** | Chosen. With `requires_local_check` a node admits only what its own index has decided, and says which batches passed. That is the trust of an own node's `CheckReferences`, so no config needs an exception, and an unchecked batch never leaves the firm |
| After a silent own node, check and sign again | Every false alarm would put a duplicate on the chain. Instead the signed batch is checked, its first request stays open, and the same bytes go on |
| Take first outcomes, with proofs, from the refusal | The call would wait for reads of old blocks, and the client would need a second path for repeats. A hit takes the ordinary check instead, which costs the other rows of that batch one round trip, once |

Whether to submit first is a prediction, and safety does not depend on it: the latest answer of an own node found no use, and is recent. A rerun of a paid file therefore
signs nothing, since its first check has hits. A client needs a recent verified block to sign, which a new or idle one has to fetch anyway.

## Choice of the entry node

Batches used to go to the nearest nodes, of up to eight operators, in requests that mixed firms. Since attestations, a foreign entry node only adds work and a round trip.
Now a request has one firm's batches, and goes to its own node. A resend skips the operator of a silent node, and a check tries a second own node before other firms.

The earlier reason to spread, that a large firm's machine [was the limit](block-streaming.md#above-150000s), was not measured again on many machines.
That machine does the lookups either way, and a large firm still spreads over its own validators.

A wrong guess: that any own node would do. On the reference cluster three of a firm's five validators did not index it, and refused about 600 requests a second
for a whole run. The client now follows a node's status, and remembers such a refusal for 5 s.

## Distance

Emulated global network, 12 validators on 6 shared cores, one client at the first site. Pauses of the machine dominate the p99 of a short run, so the table
also has the median of the p99s of its seconds. Every run passed the model check.

| Change | Load | p99, ms | Median of the seconds, ms |
|---|---|---|---|
| Check first | 15,000/s, 30 s | 1,660 | 1,640 |
| Submit first | The same | 1,573 | 1,530 |
| Submit first | 4,000/s, 20 s, two seeds | 1,505; 1,683 | 1,490; 1,510 |
| **And receipts from a near node** | The same | 1,485; 1,756 | **1,360; 1,390** |
| Submit first, 100 ms blocks | 4,000/s, 20 s | 809; 793 without groups | 790 |

A firm at the far site waited 275 ms longer than one beside the client: its batch, and then its receipt, crossed the distance, and the confirm certificate
reached its node late. The batch must go there, but any node can prove its outcome. So the client also sends a checked batch to a near node with `is_watch_only`.
That costs the batch's bytes again and one signature check. Sending only the ids would need another call and another rule on who may read them.

With 100 ms blocks, a height took 175 ms, which the consensus steps set. At 15,000/s those runs saturated the cores, and had a p99 of 2.1 and 2.6 s.
Groups of several firms still check first, which moved the p99 by 16 ms.

## Cost

CPU time of one validator, and of the load generator with its SDK, with UUID references, on a shared machine whose speed varies by a third.
The earlier figures are those of release 0.4.0, and include gains of other work, such as faster signing.

| Part | 0.4.0 | Now | Floor |
|---|---|---|---|
| SDK, 43 rows a signature, a row | 5.8 to 8.6 µs | 4.1 to 4.5 µs | About 1 µs: the signature 0.5, the hashes 0.3 |
| SDK, one row a signature | 55 to 72 µs | 32 to 42 µs | 20 µs for the signature |
| Entry node without its lookups, 43 rows a signature | 1.5 µs | 0.8 µs | |
| Entry node, one row a signature | 50 µs | 18 µs, of which the signature check is 4 | |

| Change | Gain by itself |
|---|---|
| One proof for the batches that follow each other in a request and a block | With one row a signature, the node's proof fell from 9 to 0.8 µs a row |
| Date patterns only for references that can match | 780 to 105 ns for a hexadecimal reference, and 1,010 to 90 ns for `2027-000123`. A UUID never reached them |
| One salt a batch to recognize the own batch | 0.17 µs a row |
| No damage check but the exponent for a reference that is declared original | 0.19 µs a row, by the profile |
| Reviews every 50 ms, not 20, while batches only wait for their block | Not measured alone; they were 0.25 µs a row |

What remains in the SDK is spread evenly: signing 1.0, the proof and its leaves 0.5, the entry of 500 bytes and its collection 0.8. So 750,000 rows a second need
about 3.3 cores. That rate was not reached: with three cores each and a load average of 90, one client and one validator sustained 425,000.

## A million rows

`transfer submit` on 2 cores, and 4 validators on 4. One run each, in seconds; the first run includes 4 s for reading the file.

| Change | First run | Rerun | Client's CPU in the rerun |
|---|---|---|---|
| Submit first, with the Pebble index | 15.5 | 45.6 | 29.3 |
| Joint proofs in `GetReceipts`, in place of 600 bytes a row | 12.5 | 28.0 | 18.0 |
| Reference tables, and a receipt queue without a quadratic scan | 10.0 | 29.9 | 17.9 |
| **Checks and receipts for 4,096 rows a request, not 1,024** | **10.5** | **15.0** | 15.3 |

The last step was a surprise. A node decodes only the rows that it needs, but it reads the block's whole record of about 10 MB for each request.

## The JSON API

`examples/nodejs/benchmark.mjs` against one of 4 validators on 4 cores, for 8 s, one run each. Each batch has a `CheckReferences` and a `SubmitBatch` call.
The CPU time is that of the whole validator.

| Rows a second | Rows a batch | p99, ms | Entry node's CPU for a row |
|---|---|---|---|
| 1,000 | 1 | 3,544 | 760 µs |
| 15,000 | 50 | 1,113 | 36 µs |
| 40,000 | 1,000 | 1,230 | 16 µs |

So a row costs several times what it does through the SDK, and one node takes under 1,000 single-row batches a second. That path was not profiled; the rerun was the larger gap.
