# Many receipts in one file

**Problem.** Each receipt file repeats its block's certificates, its epoch proofs and most of its Merkle path. 500,000 rows took 3.9 GB on a
new chain, and that grows with the changes of the validator set.

| Option | Result |
|---|---|
| JSON with shared blocks | Not built. An outcome is about 250 bytes of JSON, which alone passes 100 MB and the 64 MiB limit of a proof file |
| Keep the range proofs that the nodes sent | Not built. A rerun gets one proof of about 800 bytes for each row |
| Binary, with one joint Merkle proof for each block (chosen) | 36.8 MB for 500,000 UETRs, from a first run and from a rerun alike. Writing adds 1.4 s, and verifying takes 1.9 s |

Those are single runs on 4 validators and a new chain, on a shared 32-core AMD EPYC: `transfer submit` took 5.4 s without receipts and 6.7 s with a set, and
`receipt export` 0.6 s. After 3,650 epochs and 120 changes among 200 validators, a set has 39.3 MB. On the same machine, overloaded, three runs wrote it in
3.6 to 5.1 s and verified it in 3.7 to 4.6 s (`go test ./verify -run - -bench AgedReceiptSet -benchtime 1x -count 3`).
Rows that are far apart in their blocks share less of their paths.

A set embeds an ordinary commit proof for each epoch instead of its own list of epoch proofs. So it follows that format, and an exported
receipt is byte for byte the one that the SDK would have written. A submission merges into an existing set, because an interrupted rerun
would otherwise replace a complete set by a partial one.
