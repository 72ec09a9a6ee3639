# A successor paid old rows again

- **Found by** a model tester of the known bugs.
- **Symptom.** After an export with `--references-from`, an old file paid twice. After an export by 0.2.0, lookalikes paid twice and a pending group was called settled.
- **Cause.** The export and all readers held every reference in memory, so the flag was the only way to export a long history. Files of 0.2.0 have exact spellings only.
- **Fix.** The flag is gone. The export sorts in runs on the disk and merges them, and readers map a file of 64 MiB or more into memory. `register` and
  `assemble` refuse an export of an earlier release. A file of version 1 no longer gives the status `settled`.
- **Cost.** The export reads the whole history, and needs twice the files' size on disk. A reader hashes its file at each start. A mapped file that is truncated or becomes
  unreadable ends the process.
- **A successor that already runs** on a file of version 1 has [its own entry](old-successor-misses-lookalikes.md).
- **Test.** `TestSpilledBuildersWriteTheSameFile`, `TestLargeFileIsSearched`, `TestExportOfAnEarlierReleaseIsRefused`, `TestFileOfVersion1CallsNoUseSettled`.

## A successor that already runs on such an export

- **Found by** a model tester of the operator's tools, and repeated on real processes with exports of 0.3.0.
- **Symptom.** After the upgrade, the omitted references still paid again. `founding lookalikes` took only references that the fixed file has, and a firm without a file needed nothing.
- **Fix.** The lookalike file also has the omitted uses, as today's export would write them, and exact lookups search it. The genesis has no predecessor or height, but its time is that of the exported
  block, and the salt seed of its accounts file depends on that block's hash. So no use above that block or of another branch is added, and the command fails unless it finds the exported block of each earlier chain.
  In a genesis of version 1 or 2 that names any reference file, the other firms need a lookalike file too, and a further export gives them a file of version 2, which passes that need on.
- **Cost.** Those firms cannot pay until they have the file. If references were omitted, the command needs the successor's accounts file. With that file it replays the exported state and reads the blocks twice.
- **Not chosen.** Taking the uses below the lowest exported height needs no accounts file, but a firm without a file has no such height, and a file mixes the heights of several chains.
- **Open: `unmarked-successor-pays-again`.** If the export omitted every reference, the genesis has no member that a first chain lacks, so no program can know that a predecessor exists. Demanding files on every
  chain of version 1 or 2 would stop all first chains. A firm without a validator is no mark either, because a founder can register none.
  SDK and nodes use the files once the operators have written them. The command [asks for the predecessor](lookalikes-skip-unmarked-predecessor.md) of such a chain only once they have.
- **Tests.** `TestLookalikeFileHasTheReferencesThatAnOldExportForgot`, `TestForgottenReferencesComeOnlyFromTheExportedBranch`, `TestFirmWithoutAReferenceFileNeedsItsOwnLookalikeFile`, and the expected
  failure `TestSuccessorWithoutAnyReferenceFilePaysNothingAgain`.

**The open part ended** with [the upgrade to protocol 4](../protocol-4-switch.md#what-a-check-beforehand-made-possible), which also replaced some of these tests.
