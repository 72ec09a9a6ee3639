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

A mark that is lost or rolled back with the data remains an assumption. Two copies of a key on two machines have two marks, and are not stopped by them.
