# A restart forgot known damage to the archive

**Found by** a model tester of the operator's tools, from reading; then reproduced in a test.

**Symptom.** A node that lacked a pruned segment was ready after a restart, and did not repair it until a read or the scrub reached it.

**Cause.** The list of damaged segments was only in memory.

**Fix.** The node keeps it in `data/archive-damage`. After a start, those segments count as lost until they verify.

**Test.** `TestKnownDamageOutlastsARestartUntilItIsRepaired`.
