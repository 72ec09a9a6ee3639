# A key that is restored before protocol 5 revives its approvals

- **Found by** reading the rule for [mandates](revoked-cycle-settles-after-new-mandate.md). **It is narrowed, and still open.**
- **Symptom.** A key queues a row, and is revoked and restored in protocol 4. The row settles once it is funded, before or after the upgrade.
- **Cause.** Protocol 4 counts an approval whenever its key has a role, and records no revocation.

| Attempt | Result |
|---|---|
| Void these approvals at the upgrade | Impossible. One reference window later, the ledger has the same roots as that of a chain whose key was never revoked, which the test asserts. So any rule ends the row on both chains, or on neither |
| Derive them from the blocks | A node that has installed a snapshot or pruned lacks those, so nodes would disagree |
| Void all approvals at the upgrade | Built, and removed. It ends this row, but also every other firm's queued instructions, as `revoked`, and uses up their references. Two tests of rows and trades that cross the upgrade failed |
| Void those of keys that a change has moved to the end of the firm's list | Not sound: changing every key in order restores the order. It would also end the rows of every key that was added after the genesis |
| Refuse the restoration in the client | Built. A preview names an instruction that the change would revive, and the SDK and `firm set-keys` then send nothing |
| Refuse it in the entry node | Built. The same preview runs at admission, so plain HTTP and clients of 0.5.0 get `INVALID_REQUEST` |
| Refuse it in execution, or in the vote | Execution must equal that of 0.5.0. A refusal by vote would cost each proposer on 0.5.0 its round, for as long as it holds the batch |

- **What remains.** A restoration that a node of 0.5.0 admits, or one that reaches a node before that node has committed the revocation. In protocol 5, revoking and restoring the key voids all its approvals.
- **Cost.** On a chain that started before protocol 5, the client previews each change that gives a key `submit` or `approve`. Before the stop, the entry node previews each change of keys. A preview reads the firm's open instructions if a key gains such a role.
- **Test.** `TestPreviewNamesTheInstructionThatARestoredKeyWouldRevive`, `TestKeyThatWouldReviveAnApprovalIsNotAdmitted` and `.ci/upgrade-protocol-5.sh`. `TestKeyThatIsRestoredBeforeTheUpgradeRevivesNoApproval` is the expected failure.
