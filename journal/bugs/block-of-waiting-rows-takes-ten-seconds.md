# A valid block of waiting rows took ten seconds

- **Found by** a new shape of `BenchmarkFullBlock`, while the [block limits](../block-limits.md) were measured again.
- **Symptom.** A block with 1.2 million unfunded waiting rows of 13 firms took 9.9 and 10.1 s on one core, against an allowance of 2.1 s. One of cycles took 2.6 s.
- **Cause.** A leg that waits counts the work 1, and costs about 8 µs. The benchmark had only one firm, whose queue was full after 131,072 rows.
- **Fix.** From protocol 5 on, a block that has opened 131,072 legs opens a further instruction only for a firm that has not used an equal share of 32,768. Others get `queue_full`, which uses no reference, and which the SDK sends again.
  The block now takes 2.1 and 2.3 s on the same busy cores, like that of one firm, and that of cycles 1.1 s.
- **Rejected, by reasoning.** A higher work for such rows: a bundle's work is part of its validity in every protocol, and funded rows with `wait` would lose most of their capacity too.
- **Cost.** At most about 164,000 legs start to wait in one block. Protocol 4 keeps the expensive block.
- **Test.** `TestBlockOpensOneFullQueueAndThenOnlyTheShareOfEachFirm`, and the shapes `waiting-firms` and `cycles-firms`. The ledger model has the rule, but is too slow to be run at that size.
