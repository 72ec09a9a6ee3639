# A client that followed the integration guide paid a lookalike twice

**Found by** a model tester of the JSON API, on real processes.

**Symptom.** `inv-1001` paid after `INV-1001`. In the example, a batch of a lookalike and a new row never ended.

**Cause.** The guide's check sent no terms, and the guide then allowed `references_checked`, which switched off the node's own check.

**Fix.** `references_checked` skips no lookup any more. Its successor `checked_rule` names the rule of the check, and the guide no longer uses it. `CheckReferences` takes the accounts
and the amount, so that no client needs XXH64, and the guide and the example send them. Correcting only the guide would have left existing programs unsafe.

**Cost.** A program that sets the old flag gets the node's check, which is a round trip on a node without the index.

**Tests.** `TestWithoutAnyIndexOnlyCheckedReferencesAreAdmitted`, `examples/nodejs/run.sh`.
