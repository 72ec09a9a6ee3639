# The SDK paid a lookalike again while the firm's own node still ran 0.2.0

**Found by** a model tester of upgrades, on real processes.

**Symptom.** `123` paid after `000123`, with the same accounts and amount, while the own validator waited at the upgrade stop.

**Cause.** The old node dropped the unknown field `terms`, checked only the identical reference, and reported full coverage.

**Fix.** `CheckReferencesResponse.reference_rule` names the rule that was applied. The SDK takes an answer without it as no answer.

**Cost.** Nodes of 0.3.0 do not send the field either, so nodes must be upgraded before clients.

**Test.** `TestAnswerWithoutAReferenceRuleIsNoAnswer`.
