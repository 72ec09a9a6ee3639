# A successor dropped thresholds, suspensions and removals

- **Found by** a model tester of the known bugs.
- **Symptom.** One `approve` key moved 900 times the firm's threshold. Suspended and removed firms were paid, a removed firm could not pay out, and a pending
  group could be neither approved nor posted again.
- **Cause.** A genesis could not state these restrictions, and the export imitated them by removing roles and keys.
- **Fix.** A genesis firm has the optional member `inherited`, which both verifiers hash into the chain id. Thresholds are private, so they are in version 2
  of the accounts file. Firms keep their keys. The reference of a pending
  group is left out of the reference file. `register` and `assemble` refuse a charter without `inherited`.
- **Cost.** Earlier releases cannot read a successor's genesis.
- **Rejected.** Carrying pending groups: an export from before a fork would revive a withdrawn group.
- **Test.** `TestSuccessorKeepsThresholdsStatusesAndAllowances`, `TestExportFreesTheReferenceOfAPendingGroupOnly`, `TestChainIDCoversAFirmsInheritedState`.
