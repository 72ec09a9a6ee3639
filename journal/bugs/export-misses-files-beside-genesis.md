# An export missed the lookalike files beside the genesis

- **Found by** a model tester of the successor fixes, by reading. Reproduced on real processes.
- **Symptom.** A successor without reference files had its `genesis_file` outside the home directory. Its export demanded no lookalike files, and two rows of
  the first chain settled again on the third. If the home lacked only one firm's lookalike file, that firm's row did.
- **Cause.** Nodes read these files beside the genesis, and the export read them from the home directory. It also decided for each firm whether the chain is a successor.
  Reference files had the same directory, but a missing one failed the export.
- **Fix.** The export reads both kinds from both directories. The lookalike file of any firm marks every firm of the genesis.
- **Cost.** None measured.
- **Tests.** `TestOneLookalikeFileBesideTheGenesisMarksEveryFirmOfAnExport`, `TestExportReadsAReferenceFileBesideTheGenesisOrInTheHomeDirectory`.
