# Statements are lists of positions

## Problem

Statements were copies of rows in Pebble: 168 bytes and about 7 µs a transfer on a node that indexes all firms, on by default and never pruned.
At 15,000 transfers a second that alone is 80 TB a year, and more CPU than all else that a validator does for a transfer. A balance with a proof at the
end of a day replayed half a day of blocks on average, 28 minutes by extrapolation.

Measurements are from a shared 32-core Xeon at a load average of 30 to 75, pinned to two cores. The load roughly doubles CPU times, and moves them by a third between runs.

## What a list holds

| Option | Result |
|---|---|
| Rows in compressed files | Not built. A UUID does not compress below 16 bytes, so it is over 25 bytes an entry, next to the same row in the log |
| Positions only | Not built. About 40% smaller, but a past balance would read every block since, or since the start of a merged file, and fail with the archive |
| Absolute balances | Impossible: heights are indexed newest first and without a state |
| **For each account and block, the indexes and the net change** | Chosen. 4.8 bytes an entry in the benchmark, 4.4 on a real chain, 3.6 for its largest firm. A busy account pays about a byte an entry |

Each pointer of the B+ tree carries the account's sum before its page, so the change over any range costs at most two leaves a file, also for an account with gigabytes of postings.
The oldest balance of a random account took 1.1 to 2.1 ms with 13 to 21 files, the same at 15 and 152 million transfers. The files also hold each block's time, at 9 bytes a height:
a search by time would otherwise make about 28 dependent reads of the archive for each bound.

## Three rules replace a manifest, a write-ahead log and the coverage records

1. **Files may overlap.** A read takes each height from any verified file that has it. A crash during a merge leaves inputs and output, which is a valid state; a rebuild after damage
   is a second file over the same heights; and one rule removes whatever other files cover.
2. **A file lists the firms of which it left an entry out.** The first design stored the selected firms. That needs a rule for firms that join later, and makes a change in the assignment of
   unused firm ids a rebuild. A list of omissions needs neither.
3. **A file names its last block and its first block's parent.** One read of the log verifies a whole run of adjacent files, so a start needs no archive. Files that are ahead of a wiped log wait instead of being deleted.

The checksum of a page is in its parent's pointer, so a misplaced page fails too. There is no scrub: a read or a merge finds damage, and the blocks rebuild the file.
The price is that one bad page in a file of the top tier rereads months of a follower's archive. Its other accounts are served meanwhile.

| Event | What the node does |
|---|---|
| The directory is missing, as after an upgrade from 0.4.0 | Builds it from the log and the archive, newest heights first. A read that needs a later part gets `NODE_BEHIND` |
| A crash | Indexes at most 512 heights again |
| A page is damaged, or a file is lost | Logs the damage when a read or a merge finds it, and rebuilds that file. Reads that need it get `NODE_BEHIND` |
| The files are of other blocks than the log has | Never reads them, and rebuilds them |
| A firm is added to the indexed ones | Rebuilds the files that lack it, while the other firms stay available |
| Less than four times a merge's size is free | Defers the merge. The largest one writes about 30 GB |

## CPU

`BenchmarkHistory`, nanoseconds a transfer at 15 million, merges included. Each line is one run, except the last.

| Version | A quarter of the firms | All firms |
|---|---|---|
| First: radix sort from the lowest bit, a scan for the least account at each step of a merge | 298 | 549 |
| Sort from the highest bit, one minimum for each account, and no lookup of owners for all firms (measured together) | 245 | 385 |
| Execution records the credited firm, which replaces both the lookups and that special case | 143 to 164 | 370 to 417 |

At 152 million, with a second merge, it is 187 and 507. Ten years add two more merges, on followers only. On a real node that indexed all firms, the workers were 1% of a 15 s profile without a merge, 0.3 µs a transfer.
The roofline is about 40 ns: two entries of 24 bytes written, moved twice and encoded. We stopped at 4 to 10 times that, where the cost is spread evenly over reading outcomes, sorting, encoding and merging.

Wrong guess: that the sort was free. It was a fifth of the first version, although the benchmark's dense ids need only two passes; 12-digit ids would have needed four. Its passes left the L2 cache.

## What it costs

A row now comes from its block. The same data directory of 1.2 million transfers, written by 0.4.0, with 80 of its heights pruned to S3; one run each, and the outputs were identical:

| | 0.4.0 | Lists |
|---|---|---|
| Statement of 79 entries | 0.04 s | 0.31 s |
| Statement of 2,009 entries | 0.06 s | 0.60 s |
| Statement of 40,374 entries | 0.43 s | 0.90 s |
| Past balance | 0.04 s | 0.04 s |
| Past balance with a proof | 4.4 s | 1.0 s |
| Disk | 164 MB, with the references | 12 MB, without |

An archived block costs about 7 ms on two cores, so a day of an account that is active in every block takes 10 minutes from the archive. That is the real loss of this design.
A firm that wants all its entries should read the feed. A statement of old rows also needs the archive, which the copies did not.

A page must therefore be bounded by blocks. A time limit was rejected: a client without an own node compares the pages of several firms, and a lying firm could shorten them.
The limit is 64 blocks, or a tenth of `page_size`, which the SDK already adapts to the speed of the answers. Only a failed read ends a page earlier.

## Who keeps what

A new validator's config sets `index.prune_statements`. Without the key a validator keeps all, and rebuilds pruned heights from its archive, because a validator of 0.4.0
may be the only node that serves its firm's old statements. A follower always keeps all.

The client finds the follower among its own endpoints by their status. Letting validators advertise its address was rejected: the client would send credentials to a host that its config does not name.

## A proof at the end of a day

| Option | Result |
|---|---|
| Range-readable account trees in the archive | Not built. A few GETs, but the state of exactly that height must be captured, and the next block is the first to show that the day has ended |
| Balances from the lists, and only the tree rebuilt | Impossible on a follower of one firm, and the rest of the state is in the root too |
| Hourly snapshots | 2.1 TB a year at 10 million accounts, and still up to an hour of blocks |
| **Archive the last regular snapshot before each of `archive.day_ends`** | Chosen. No new kind of object, and at most 200 blocks |

The replay also applies stored results, as a restart does, instead of executing, and reads 8 archived blocks ahead: that is the 4.4 s against 1.0 s above. From S3 a day's end takes 1.6 s after 40 blocks and 3.6 to 3.9 s after 199,
with a million accounts. Loading the snapshot grows with the accounts; a restart with 10 million took 4.5 s, so those would be near 10 s. That was not measured. Any other height still replays up to a day.

## Reads and indexing in the final design

Measured on a shared Intel Xeon at a load average of 35 to 75 on 32 cores, three runs each. The chain has a million accounts, UUID references and blocks of
15,000 transfers. A newly started follower reads every block from SeaweedFS on loopback, so a distant S3 service adds its round trips: an estimated 15 for a first page.

| Read | Cores | 1.2 million transfers | 12 million |
|---|---|---|---|
| First page of a statement by time, in the SDK; an account with an entry in most blocks | 2 | 0.44 to 0.63 s | 0.53 to 0.58 s |
| The rest of that statement | 2 | | 140 to 150 blocks a second |
| Whole statement of the busiest account | 2 | 24,000 to 34,000 entries a second | 36,000 to 38,000 |
| `account get --at TIME --proof FILE` | 2 | 2.1 to 2.5 s, from genesis | 1.6 to 1.7 s, 40 blocks after the day's last snapshot |
| The same with the longest replay of a day's end, 199 blocks | 2 | | 3.6 to 3.9 s |
| `feed` from the start; the largest firm, with 0.46 entries a transfer | 8 | 275,000 to 360,000 entries a second | 330,000 to 406,000 |
| The same | 2 | 159,000 to 172,000 | 184,000, one run |
| The same for a firm with 0.02 entries a transfer | 2 | | 19,000, one run: 870,000 transfers a second |
| A new follower builds the largest firm's statements | 2 | | About 16 s, one run |

| Indexing, `go test -bench History -benchtime 1000x ./internal/storage/statements` | 15 million transfers | 152 million, one run | At 15,000 a second |
|---|---|---|---|
| A quarter of the firms | 2.4 bytes and 0.14 to 0.16 µs a transfer | 2.4 bytes, 0.19 µs | 43 GB in 14 days; 1.1 TB a year |
| All firms | 9.7 bytes and 0.37 to 0.42 µs | 9.5 bytes, 0.51 µs | 170 GB in 14 days; 4.5 TB a year |

A validator prunes whole files, which can hold up to half as many heights again.
