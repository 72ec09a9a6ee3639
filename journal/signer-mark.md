# A signer that remembers

## The problem

The [restart fence](restart-fence.md) assumes that only `data/` remembers, and asks the validators that `data/` names. Three tests were
expected to fail because both can be stale:

- A validator that was a quorum in an old epoch is restored while cut off. It decides old heights again, and is named.
- Three of four disks are lost, and the operators recreate the records at the fourth's height. They decide lost heights again, and are named.
- The operators agree on a stale height, because the only later copy is switched off. An acknowledged payment is discarded.

Each had an argument that no fix is possible, and each argument assumed that a node has nothing but `data/`.

## Options

| Option | Result |
|---|---|
| An external signer process | Not built. One more process, and a round trip for each signature; its own disk can be rolled back too |
| Marks at the firm's other validators | Not built. Many firms have one validator, and a node that is cut off cannot ask |
| Keys for one epoch | Not built. The backup holds the old key |
| A lease some heights ahead, to save the sync | Not built. A cluster that restarts as a whole could never reach its leases |
| A file with position and context hash; a record below it counts as a lost disk | The first design. A lost disk waits for one more commit, so a restored validator that every quorum needs would stall the chain. And if only the marks remember the rounds of a stalled height, nobody holds the certificate that admits them, and nobody may sign the timeouts below |
| **A file with the whole record except the lock; a record below it is raised to it** | Chosen. The fence already waits for a record above the tip, and the signer's rules on times, jumps and handovers apply unchanged. Recreating a record needs no rule of its own: the next start raises the empty one |

The lock is left out on purpose. Its block is only in `data/`, and a third of the power locked on a block that no disk holds would
stall the height for ever. So a rolled-back validator still counts as faulty for one height.

`recreate-signer-record` reads no other validator's mark, so a false claim of height 10^9 has no veto. It needs none: a confirm of H is
signed at position H+1, so the marks of a quorum are above every acknowledged block, and those validators refuse for themselves. A raised
record reaches the peers as an ordinary position, which counts only with its certificate.

The mark is written after the record and before the first signature of a position is sent, so catch-up before the fence writes none.
The file has two slots with checksums, overwritten in turn: one `fdatasync` and no rename. The first write of a process replaces the
file, because a killed process may have left the newer slot unsynced, and tearing the other would then lose both.

The default path is `mark/signer.mark` in the home directory, the only path that an existing systemd unit may write. A copy of the whole
home therefore includes it. The installation steps move it to another directory, and a path inside `data/` is refused.

## Cost

One more sync a height, between the commit and the confirm, and one for each lost round. `BenchmarkWrite` took 50, 52 and 53 µs, and 91 µs
on a busier machine. That is a virtual disk with a fast flush; elsewhere a receipt waits for one flush of that disk.

Four validators on three cores, 500 transfers a second for 15 s, alternately with and without the write:

| | p50, ms | p99, ms | Validator CPU, s |
|---|---|---|---|
| Without | 536, 526, 535 | 1,045, 1,027, 1,037 | 2.05, 2.01, 2.03 |
| With | 525, 525, 539 | 1,027, 1,026, 1,044 | 2.08, 2.02, 2.05 |

## Tests

The simulator gives the mark a disk of its own, which takes a quarter of the write faults and is lost with half of the wipes, rollbacks and
corruptions. Without those losses the mark would hide every bug of the fence. With the mark ignored at the start, five scripted tests fail.

The simulator found one mistake: the raised record was at first only in memory, so a node answered a position that its log did not hold.
It is now appended at the start.

Two copies of a key on two machines have two marks, and are not stopped by them.

## A mark that knows its copies

Release 0.5.0 trusted any mark, and a record without one. With the default path, [a restored home](bugs/home-backup-rolls-back-mark.md) signed again.

| Option | Result |
|---|---|
| A default path outside the home | Not enough, and not built. A unit of 0.4.0 may write only the home, a new path abandons the old marks, and a restore on a new machine has no mark at either |
| An alarm while the mark is inside the home | A warning, which prevents nothing |
| Asking peers for this validator's last vote | The fence does: a peer's position comes with its certificate, and `detectRollback` finds the own signature. In the case, the only peer that knows is down, and waiting for every peer lets a silent one block an ordinary restart |
| The file's change time against a time in the slot | Not built. `chown -R`, a clock step, or a slot torn by a power loss of all nodes would look like a restore, and halt the chain |
| A new file for each write | Not built. It doubles the syncs between a commit and its confirm |
| A restored validator counts once every other has answered | Not built. It spares the command after a move of all nodes, but signs again if all were restored, or if the others are stale |
| **The file's identity in each slot, witnesses, and no record without an original mark** | Chosen |

- A slot ends in the birth time of its file, or the inode number where there is none. A rename keeps that, and no copy does. The inode number alone
  is weak, because ext4 gives a new file the number of the one just deleted. The bytes were padding, so 0.5.0 reads the new file, and the mark stays where it is.
- A file of 0.5.0 has no identity. It is a copy if it was modified before its birth (`cp -a`, `tar`, `rsync -a`), or holds two heights that were written within 20 ms (`cp`), or [was born after its marked height](bugs/slowly-copied-old-mark-passes.md).
- `cp` over an existing file keeps the identity. So an empty **witness** file carries the height in its name. It is renamed after the mark's sync and never synced, so a power loss can only lower it.
  If the mark is inside the home, another witness lies beside the home where that is writable. That one also exposes a backup from before the first start, one of 0.4.0, and a snapshot of the home's volume.
- A record of protocol 4 above height 1 without any mark is treated alike. A validator therefore writes its mark with its first record, also if it signs nothing.

In each case consensus gets no record, with the higher of record, mark and witness as the floor of its fence. The validator neither answers position requests nor counts itself, so restored
validators form no quorum, and no message is new. The state is not stored: the cause persists until the node has recovered and written a new mark. An ordinary restart waits for nobody new.

Two witnesses cost 30, 31 and 37 µs a height, beside 740 to 870 µs for the mark's own write on the same busy machine. The main price is availability. A moved home looks like a restored one, so a moved validator waits for a commit, and one with a third of the power needs `recreate-signer-record`.
`devnet` adopts the marks of a devnet that was copied as a whole. The faulty nodes of the scenarios run copies of one home on purpose, so the check is an option of `node.Run` that the program always sets.

**What remains.** These have the bytes and the metadata of a machine that was switched off, so only the fence guards them:

- an image of every volume that holds the mark and its witnesses, or [a restore into the same files](bugs/in-place-restore-passes-as-original.md) of a backup from the last 10 s before a crash;
- on a new machine, or where nothing beside the home is writable, a home from before its first start or before the stop for protocol 4.
