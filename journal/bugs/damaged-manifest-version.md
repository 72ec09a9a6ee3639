# A manifest with a damaged version number was never rebuilt

**Found by** a model tester of the operator's tools, from reading; then reproduced in a test.

**Symptom.** With one changed digit in `version`, archiving stopped.

**Cause.** Every higher version counted as a later format, which must not be replaced.

**Fix.** A manifest whose checksum is right for version 1 is a damaged one.

**Test.** `TestManifestWithADamagedVersionNumberIsRebuilt`.
