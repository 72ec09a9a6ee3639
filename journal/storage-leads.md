# Leads of storage, evidence and the runbooks that were no bug

Model testers and reviews left these leads. Each was checked against the current code; the others have a file in [bugs/](bugs).

| Lead | Verdict |
|---|---|
| Damaged evidence that no block or peer holds is lost | Its only copy is damaged. The node syncs it before it answers, tells its peers at once, and reports the loss. The submitter has the evidence file |
| The upgrade stalls on a locked block of protocol 3 | That lock needs a polka of over two thirds who listed the stop's name, against the runbook, `node check` and the supervisor. If a third is locked, the block may have committed, so voting for another could fork the chain. Nothing is lost, and the status names the way out (`TestValidatorWithAnUnmarkedLockAtTheStopSignsNothing`) |
| At the stop, 0.4.0 advises that name | A released program cannot be changed. The supervisor removes the name, and [the status names the firms](bugs/split-upgrade-stall-names-nobody.md) |
| With 1,000 validators, a fork's proof took 4.9 s instead of 1.0 s | The node that is shown the fork answers at once. The figure ends when every node has the proof and has executed the evidence. It was 5.0 s in a new simulated run, and `TestLargeSetNamesOffendersInTimeOverFewLinks` asserts 10 s. The difference is still not traced |
| An audit counts receipts between the start of a fork and its lowest proof | The files are those of a chain that forks at that proof, so no verifier can tell. With a checkpoint, its history decides each receipt |
| `founding lookalikes --allow-missing` lets old rows pay again | The blocks that had those references are lost, and it [merges every file that remains](bugs/allow-missing-drops-lookalike-files.md). Without the flag nothing pays twice, because no new row pays |
| No link forms above a round trip of 15 s | A stated timeout, 75 times the longest round trip that was benchmarked |
| A directory archive prunes nothing by default | It may share the node's disk, so that default would keep the only copy there. A forecast and an alarm precede a full disk, which stops signing, loses nothing and [is pruned](bugs/replaced-disk-cannot-be-pruned-when-full.md) once a retention is set |
| An index that every node has lost is rebuilt from all blocks, and a year's archive repair takes 6 to 8 days | Both cost only time, and the docs state it. Archived shards shorten the first; [the second](firm-archive.md#a-faster-repair) is within about twice what a link of 1 Gbit/s allows |
| A proof file of 64 MB takes 1.4 GiB | [Fixed before](bugs/empty-json-objects-exhaust-node.md): 673 MiB, against 491 MiB for an honest file of that size |
| A second restart forgets a resync | [Fixed before](bugs/restart-in-partition-loses-conflict.md) (`TestRestartBetweenTheCatchUpAndItsResyncForgetsNoGap`) |
| Evidence under a forged set of real keys stays `reported` | It needs a current quorum, which also decides what commits. The alarm is raised, the evidence names the keys offline, and the forged cutoff convicts them at the first real handover or at its height |
| One key can have about 22 harmless statements stored for each unexpired height | That is the bound, and they expire. Each is validly signed, and dropping one could hide its conflict. Not measured |
| A node that is over 8 changes of the set behind refuses a fork's proofs | Fixed with [a later find](bugs/padded-handover-hides-fork.md) |
| A damaged archived snapshot is dropped, and a day's end in an outage gets none | The blocks give its state again, so a proof takes longer and is the same |
| The scrub reads neither index tables nor statements | They are derived, checked at each read, and rebuilt after damage |
| A killed writer leaves the parts of its upload | They are no object and affect no read. A lifecycle rule of the bucket removes them |
| A command of 0.4.0 deletes newer block files from a shared `state_directory` | A bug of that release, which the runbook replaces before the first such file exists |

Still not run on real processes: forks of running nodes in a set above 256, followers as witnesses of a fork, the runbooks under systemd or with more than 16 validators, and read errors of single files under load.
