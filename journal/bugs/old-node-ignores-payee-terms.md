# A row to a changed default account paid twice through a node of 0.5.0

- **Found by** a model tester of the upgrade.
- **Symptom.** The payee changed its default account, and a file was run again with `123` for `000123`. It paid again while the payer's node still ran 0.5.0.
- **Cause.** The lookup sent [payee terms](../rerun-and-truncation.md#reruns-after-names-have-changed) in an existing field, and no answer showed whether the node knew them.
- **Fix.** The response has `compares_payee_terms`. Without it, "unused" is no answer, and other nodes are asked.
- **Cost.** The new commands pay no new row to `default`, and no new message, until an own node or a quorum of others runs this release. The gateway asks such a query only for a return.
- **Test.** `TestAnswerWithoutPayeeTermsIsNoAnswer`.
