# One archive for each firm

**Problem.** In 0.4.0 only a node that wrote its own archive could prune. At 15,000 transfers a second an archive grows by about 19 TB a year, so 200 pruning validators
needed 200 of them, each with a scrub that downloaded up to 265 TB a year. Archiving was off by default, and a projection from 15 million transfers filled a third of the power's
3.84 TB disks on day 23. A wiped node stored the whole log before it pruned. [archive.md](archive.md) has the design that this extends.

## Who writes

| Option | Outcome |
|---|---|
| The config names one writer; the others read | **Chosen.** Readers need no key that can write, and nothing has to be elected |
| A lease object, with failover | Not built. It needs clocks and a compare-and-swap, and a missing writer costs only disk space, at 80 GB a day |
| Every node writes | Not built. Nodes hold different certificates for the same blocks, so each would find the others' bytes different |

A reader authenticates the segment and compares its contexts with its own log. It ignores which quorum signed, and accepts the next height's commit in place of a confirm certificate.

**A name is not a lock.** A copied config gives two writers. The old code checked the manifest and then wrote, so a late writer replaced a segment that another node had verified and pruned.
Two tests run the other writer between that check and the write, at each write. Without the fix one reset the manifest to height 0 under a pruned node, and one left a corrupt only copy.
The rule is now: create an object only if it is absent, and replace one only after reading it as invalid, with entries that were authenticated first.

- The S3 client's streaming upload drops `If-None-Match` from the request that completes it (`completeUploadOpts` in minio-go 7.4.1), so the upload is our own. SeaweedFS honours the header for single and multipart uploads. Amazon S3 was not tried.
- A directory has a lock file. Locking the temporary file itself was rejected by reasoning: on SMB a lock blocks the other descriptors.
- The manifest was at first replaced without a compare-and-swap, so [a late writer could lower](bugs/late-writer-replaces-archived-objects.md) `last_height`.

**Missed at first.** A reader whose writer was retired made no failing request, so it stopped pruning without a word. A model tester found that on 16 validators. A stall now counts as a failure.

## What a wiped node checks

It must not read the history, and must not skip on the manifest's word.

| Option | Read for a year | Outcome |
|---|---|---|
| Verify every segment | 19 TB | The problem itself |
| The listing and the last segment | 3 MB | Rejected: an empty, truncated or foreign object passes |
| The frame table of each segment | 1.3 GB | Finds truncation, but not another branch |
| **The table, and a frame of all headers** | 1.3 GB and about 7 GB | **Chosen** |

The headers chain by their parent hashes, so one certificate and one lookup in the node's tree of block hashes cover a segment. Damage inside a body is not found this way, but [by a later check](bugs/wiped-node-trusts-archived-bodies.md). The node deletes
nothing by skipping, and a segment of which it holds any block is still verified in full.

**Wrong guess:** that skipping ended the reads of old blocks. The evidence service scans every height that it has not covered, and read each archived frame to see one header. That hidden pass over
the whole archive decided for the headers. It now reads only them, and the blocks that have evidence.

[An earlier attempt](bugs/pruning-node-backfills-whole-history.md) stopped backfill during an archive outage. Here the archiver only raises the store's pruned height. Backfill waits above the expected height while
that rises, and otherwise fetches everything.

## The scrub

Only the writer scrubs. The old pass read the whole archive at 8 MiB/s, so from the age of a few days it never paused. A pass now ends after 16 GiB: at most 23 TB a year, whatever the size.
The cost is coverage: a full cycle takes about as long as the archive is old. Each pass still lists all segments, so a lost object shows within six hours. Because the cycle is long, a reader that meets damage
requests that height from the writer, whose failed read starts the repair.

## Defaults

Pruning is on with an S3 endpoint that is not loopback. A directory may be a network mount, but `statfs` can hang on one, and shows the local disk before the mount; so a directory needs `retain_heights`.
A 0.4.0 config has `retain_heights = 0` written out, and keeps everything. `validator init` refuses an address beyond loopback without `--archive` or `--archive none`.

## Repairing a whole archive

The writer could already refill an empty archive from peers, one block at a time. It now fetches eight at once, but that traffic crosses the validators' links. `archive repair` reads other firms' archives directly.
It works height by height, not object by object, so sources can have other segment lengths and different damage. Segments are written in order, because each must follow the previous one before it becomes visible.
Parallel segments that wait for their predecessor would deadlock on the directory's single write slot. The genesis and the manifest come last, so a running writer keeps waiting.

## Reference shards

The writer stores each sealed MiB of the logs that it indexes. A year of the largest firm is a million objects, so nothing lists them: a start finds the count by a binary search, and the scrub compares random runs with the node's own log.

**Missed at first.** `archive repair` ignored shards, and reported success beside a damaged one; `archive verify` overlooked a missing one. A model tester found both. The repair now follows each log's chain from its last shard.
Only a replay authenticates that one, so the repair fails if a source has another.

## Thirty minutes with a short retention

Four validators of one firm, of which one wrote the archive, with the client and SeaweedFS on the same four cores of a shared Xeon (load 33 to 86 on 32 cores). 15,000 transfers a second, UUID references, a million accounts,
120 retained heights and segments of 50. One run: all 27 million rows were answered, and the ledger model agreed. Sizes are the largest of any node, sampled every 10 s.

| Minutes | p99, ms | Writer, MB resident | Readers | Log, MiB | Statements | Reference index |
|---|---|---|---|---|---|---|
| 0 to 5 | 1,809 | 424 | 352 | 178 | 14 | 37 |
| 5 to 10 | 1,831 | 456 | 347 | 185 | 15 | 80 |
| 10 to 15 | 1,851 | 393 | 341 | 186 | 15 | 123 |
| 15 to 20 | 1,822 | 395 | 354 | 181 | 14 | 166 |
| 20 to 25 | 1,827 | 463 | 355 | 182 | 14 | 231 |
| 25 to 30 | 1,821 | 439 | 344 | 186 | 15 | 264 |

Only the index grows. The p99 is that of the three firms without a validator; the fourth had 1,257 ms. A run of three minutes on a later build, with less load on the machine, had 1,052 ms for all.
The writer used 0.21 cores, and a reader 0.16. Segments took 39.3 bytes a transfer.

Receipts of 100 random pruned rows with `zuvaro transfer get`, process start and verification included, after a restart of the nodes:

| p50 / maximum, ms | By position | By reference |
|---|---|---|
| 2.7 million transfers (load 20) | 42 / 65 | 44 / 66 |
| 27 million (load 92 to 99) | 63 / 104 | 57 / 104 |

The server is on loopback. A remote one adds three round trips and the transfer of a 0.6 MB frame.

`archive repair` copied the larger archive between two prefixes in 72 s: 375,000 transfers a second, on 1.2 of four cores. That is 15 days for a year of history, and far from the roofline: one
goroutine compressed and uploaded, and the read-back then authenticated every height a second time.

## A faster repair

A full block is a frame of its own, whatever the segment length, so its compressed bytes can be copied once it is authenticated. And an object whose SHA-256 is that of the bytes
just written needs no second authentication. CPU seconds for 2.7 million transfers and one snapshot, S3 to S3, in alternating runs on a shared Xeon:

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 9.9 | 11.4 | 8.6 |
| Only the copy of frames | 6.6 | 7.5 | 6.7 |
| Only the read-back by hash | 7.3 | 8.9 | 8.3 |
| **Both** | **5.5** | **5.6** | **5.6** |

The last three also read 32 heights ahead instead of 8, to cover the upload of a part; that was not timed alone. A frame that is larger than its content is compressed again, so a source cannot pad the copy.
If the hash differs, as when a running writer has created the object first, the full check decides.

On four cores of an idle EPYC, 18 million transfers in segments of 100 heights took 19.8, 20.0 and 25.2 s: 710,000 to 900,000 a second, or **6 to 8 days for a year**. It uses 1.3 cores, because the upload of a part, the read-back and
the snapshots still run in turn. A link of 1 Gbit/s would allow 1.6 million a second, since each byte is downloaded twice. Overlapping the segments could approach that, and was not built: each must follow its predecessor before it becomes visible.

## The same with settlement

Two more runs of 30 minutes, with four firms and an archive each, and 1% of the rows waiting in queues. All 27 million rows of each were answered, and the ledger model agreed. Memory is the mean resident size of the four nodes.

| Minutes | Default cache: p99, ms | MB | Log, MiB | `index.cache_bytes` of 12 MiB: p99, ms | MB | Log, MiB |
|---|---|---|---|---|---|---|
| 0 to 5 | 1,068 | 330 | 145 | 1,078 | 315 | 139 |
| 5 to 10 | 1,092 | 356 | 140 | **3,724** | 328 | 148 |
| 10 to 15 | 1,134 | 384 | 145 | 1,079 | 327 | 142 |
| 15 to 20 | 1,110 | 390 | 146 | 1,085 | 329 | 145 |
| 20 to 25 | 1,081 | 387 | 141 | 1,078 | 332 | 146 |
| 25 to 30 | 1,079 | 401 | 143 | 1,076 | 330 | 145 |

The first run grew by 70 MB, which could have been a leak. The index's filters take a byte a reference until they fill their limit, which by default is at 64 million. The second run lowered that limit, and was flat; so was its live heap, at 185 to 206 MB.
Its bold figure includes a stall of several seconds, during which the machine's load average was over 120 and an unrelated cluster on it stalled too. The index took 13.7 bytes a transfer.

Reads of the first run's chain, and of one of three minutes, with everything on four cores of that machine at a load average of 60 to 140. The follower was restarted before each read. Three runs each:

| | 2.7 million transfers | 27 million |
|---|---|---|
| A pruned receipt by its reference, slowest of 20, ms | 78, 76, 71 | 76, 94, 72 |
| A statement's first page, s | 1.25, 1.69, 1.27 | 0.94, 1.11, 1.06 |
| A past balance with its proof, after a replay of 161 and of 119 blocks, s | 2.5, 4.5, 3.8 | 1.9, 2.1, 1.9 |
| The feed of a firm with 0.95 entries a transfer, thousands a second | 355, 281, 372 | 501, 515, 587 |
| The same with 0.47 | 174, 248, 233 | 364, 317, 405 |
| A wiped validator votes after, s | 1.9, 1.8, 2.3 | 2.2, 2.0, 2.1 |
| It attests for its firm, which has 48% of the references, after, s | 2.1, 2.1, 2.3 | 3.0, 3.6, 3.1 |
| It has downloaded those of all firms after, s | 2.2, 2.1, 2.3 | 3.4, 4.5, 3.4 |

The download of 27 million references from three peers took 1.7 to 2.6 s of that, over loopback.

## One chain through every repair

A script took four pruned validators of 0.4.0, with S3 archives and 402,000 rows, through these steps under a load of payment files:

1. All restart at the stop of protocol 4, and convert their index. An old file and its lookalikes are submitted over and over until step 2 ends.
2. Each disk is wiped in turn. All files are then submitted again through each node alone.
3. One firm's bucket is deleted, and `archive repair` fills it from two others. All files are submitted again through that firm's node.

Each of 164 reruns of the old file, 23 of them during the conversion, had its first positions, and its lookalikes were refused each time. In steps 2 and 3 all 661,000 and 704,000 rows had their first positions, every receipt verified, and the payee's balance was exact.
