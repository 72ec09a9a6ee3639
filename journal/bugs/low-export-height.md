# Too low an export height discarded acknowledged payments

- **Found by** a model tester of the known bugs.
- **Symptom.** `founding export --height H-1` succeeded on a node that held a payment at H, and the successor lacked it.
- **Cause.** The export refused only a height above the node's last.
- **Fix.** It discards only blocks without batches and evidence, or blocks from a verified fork on. `--other-branch` finds the first differing commit of two
  nodes, and `--fork-proof` takes proof files. An export at or above the fork has chosen its branch, and must take all of it.
- **Cost.** An export from before a fork needs the other branch's data or an early proof.
- **Rejected.** Requiring the old home at `founding register`: a founder can have lost its disk. Each founder's own export applies the rule.
- **Test.** `TestExportDiscardsOnlyEmptyOrDisputedBlocks`, `TestRunbookRestartAfterAFork`.
