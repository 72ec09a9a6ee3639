# An old receipt decodes 256 rows

**Problem.** A receipt's path needs the hashes of all other rows of its block, so a node decoded and hashed 15,000 rows for one. [Caching the trees](bugs/old-repeats-decode-whole-blocks.md) did not help old rows.
Reference tables and statements now hold only positions, so every probable duplicate and every statement entry pays this cost too.

| Option | Outcome |
|---|---|
| A side file of trees on each node | Rejected: the archive needs its own, and a wiped node has neither |
| Offsets and tree nodes in new records of the log and the archive | Rejected: two formats, and block sync would have to carry or recompute them |
| **The tree's nodes over each 256 outcomes, inside the encoded results** | **Chosen.** The log, block sync and the archive carry results as bytes, so none of them changed. 0.125 bytes a row |

No offsets are stored. The length prefixes lead to each batch, and its first fields give its row count, without decoding a row. The node then decodes the batches under one subtree, hashes 256 leaves, and compares the root of
all subtrees with the certified results root. That authenticates the row, so nothing else of the block is checked. The nodes are only a hint: a faulty peer can omit or falsify them in a backfilled height,
and the read then falls back to the whole block. It also does for blocks before protocol 4, and if the rows span over half of the subtrees.

`BenchmarkFullBlocks`, 1,000 random rows of blocks of 15,000, one core of a busy Xeon (load 58 on 32 cores), one run:

| p50 / p99, ms | Whole block | 256 rows |
|---|---|---|
| From the log | 6.4 / 13.0 | 0.81 / 7.3 |
| From an archive in a directory | 13.1 / 36.8 | 5.6 / 9.0 |

From the log, what remains is reading and checksumming the block's 0.8 MB; reading one slice would need a row count for each in the block record. From the archive it is about half certificates, and half
checksum and decompression of a whole frame. Smaller frames would trade that for a further request, which costs more on S3.

A receipt from S3 takes three requests: the object's size, its frame table and the frame. The last table is kept, and a frame's certificates are verified once instead of three times.

**Wrong first rule.** Results with a wrong number of subtree roots, or none, were refused. A catch-up test then failed, in which a source pads results and its certified block must still count. Only a wrong number is refused now.

**Almost a bug.** To save two pairings, an archived block whose context matched the node's own was returned without its certificate. A repeated submission builds its receipt from exactly that field. The shortcut now applies only to blocks without outcomes.
