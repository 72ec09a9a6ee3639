# `FindActionResult` denied an acknowledged mint

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** With the own node cut off, the reference read as unused.
- **Cause.** The check required no height, so a stale index sufficed. `PreviewAction` required one only for `unauthorized`.
- **Fix.** Both require the current height.
- **Test.** `TestOwnNodeThatIsCutOffGivesNoStaleAnswer`.
