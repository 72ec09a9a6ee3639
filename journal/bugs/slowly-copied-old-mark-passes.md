# A slow copy of a mark of 0.5.0 passed as the original

- **Found by** a model tester of these fixes.
- **Symptom.** Three homes that were restored with 30 ms between the creation and the write of a file decided acknowledged heights again, and were named.
- **Cause.** Such a file has no id, and counted as the original if it was modified 20 ms or more after its birth.
- **Fix.** With two slots, it is also a copy if it was born over 2 s after the parent of its marked height. An original is born before that, except in its first heights. A copy that is made within 2 s of its last signature is not detected by this rule.
- **Cost.** A validator whose mark of 0.5.0 was created during a long height, and has marked no later one, starts as on an empty disk. That [halted a chain](original-old-mark-is-taken-for-copy.md), and the rule is now narrower.
- **Test.** `TestSlowCopyOfAMarkOfRelease050IsBornAfterItsHeights`.
