# A successor on an export of 0.2.0 paid a lookalike again

- **Found by** a model tester of the known bugs.
- **Symptom.** `Müller-7` was paid on the old chain, and `Muller-7` paid again on the successor.
- **Cause.** A reference file of version 1 has hashes of exact spellings. A hash cannot be folded, and the genesis fixes the file.
- **Fix.** `founding lookalikes` reads the old chain's blocks, and writes the missing keys to a second file. It fails unless
  it has found all references of the fixed file, so a wrong node or height is noticed. Without that file the SDK signs nothing for the firm, and a node vouches for none of its references.
- **Not chosen.** A proposal that replaces the hash in the genesis needs the same old blocks, and also protocol 3, a vote, and a way for each client to verify the new hash.
  The second file is trusted as an index is: each firm writes its own, and a checksum binds it to the first.
- **Cost.** Such a successor's firms cannot pay with this release until they have run the command. The file takes 58 bytes a reference. If every copy of the old blocks is lost,
  nothing can recover the spellings; `--allow-missing` then restores the earlier behaviour.
- **The same on an export of 0.3.0,** found by a model tester of the upgrade, on real processes: `Lodz-1` paid again after `Łódź-1`. The keys of extended spellings had been added without a new
  file version, so a file of 0.3.0 counted as complete. Complete files now have version 3, and one of version 2 needs a lookalike file, at the same cost.
- **The same with a lagging node,** found by a model tester of the upgrade, on real processes: a node that had a group's post but not its approval explained every entry of a file of version 1, so the command
  passed, and a lookalike of the group's row paid again. It now [requires the exported block](successor-pays-again.md#a-successor-that-already-runs-on-such-an-export) of each earlier chain.
- **Tests.** `TestNodeWithoutTheExportedBlockIsRefusedAlthoughItExplainsEveryEntry`, `TestFileOfVersion2FindsExtendedLookalikesAlsoInASecondSuccessor`, `TestFilesOfEveryReleaseStillOpen`, `TestFileOfVersion1FindsEveryLookalike`, `TestDamagedOrForeignLookalikeFileIsRefused`, `TestSuccessorOnReferenceFilesOfVersion1PaysNoLookalike`.
