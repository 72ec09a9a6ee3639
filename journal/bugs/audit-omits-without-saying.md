# The verifier page and the audit totals misled

**Found by** a model tester of the verifier page, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| Some legs of a trade, or a cycle's positions, gave "All files are valid" and a smaller total | Only the transfers at hand were summed | Both verifiers count the legs that no file has, and the positions |
| The page summed a subfolder, and the command did not | Two rules | Both skip it, and say so |
| A row that waited and settled also counted as waiting | Each position counted | An interim receipt whose end is among the files is listed in `earlier_stages` instead |
| Two proofs that the command calls `undetermined` were green | The page ignored the distance in its heading | It says so, as a warning |
| The warning about a damaged genesis stayed above valid results | Such notices were kept, because the file could be an altered proof | One that has only the marks of a genesis ends when an anchor is loaded |
| A fork showed two heights and no next step; a receipt set was "Not a proof" | The heading and the verdict chose their heights separately | One height, the documented step, and a true heading |

**Tests.** `TestVerifyAccountsForEveryFileAndLeg`, `TestRowThatWaitedIsAuditedAndExportedByItsEnd` and `web/test/verifier-page.test.ts`.
