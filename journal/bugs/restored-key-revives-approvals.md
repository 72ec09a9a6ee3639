# A key that is restored before protocol 5 revives its approvals

- **Found by** reading the rule for [mandates](revoked-cycle-settles-after-new-mandate.md). **It is narrowed, and still open.**
- **Symptom.** A key queues a row, and is revoked and restored in protocol 4. The row settles once it is funded, before or after the upgrade.
- **Cause.** Protocol 4 counts an approval whenever its key has a role, and records no revocation.

| Attempt | Result |
|---|---|
| Void these approvals at the upgrade | Impossible. The directory then has the same bytes as one whose key was never revoked, which the test asserts, and a revocation changes no instruction |
| Derive them from the blocks | A node that has installed a snapshot or pruned lacks those, so nodes would disagree |
| Void all approvals at the upgrade | It would end every firm's queued instructions as `revoked`, and use up their references |
| Refuse the restoration | Built. A preview names an instruction that the change would revive, and the SDK and `firm set-keys` then send nothing. Execution cannot refuse it, because 0.5.0 does not |

- **What remains.** A restoration through a client or a node of 0.5.0, or by plain HTTP. In protocol 5, revoking and restoring the key voids all its approvals.
- **Cost.** On a chain that started before protocol 5, one preview for each change that gives a key `submit` or `approve`. Before the stop, that preview reads the firm's open instructions if a key gains such a role.
- **Test.** `TestPreviewNamesTheInstructionThatARestoredKeyWouldRevive` and `.ci/upgrade-protocol-5.sh`. `TestKeyThatIsRestoredBeforeTheUpgradeRevivesNoApproval` is the expected failure.
