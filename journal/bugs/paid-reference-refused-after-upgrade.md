# The rerun of a file that 0.5.0 had paid was refused, and the printed remedy paid it again

- **Found by** a model tester of the upgrade, on real processes.
- **Symptom.** Release 0.5.0 paid `M?ller-1001`. The new command refused the unchanged file, and advised restoring the original, which settled a second time.
- **Cause.** The reader refused damaged references before any lookup, and this release knows more forms than 0.5.0.
- **Fix.** If a node answers, `transfer submit` refuses only the unused ones, and names the rows that must stay unchanged. Each refusal also says not to restore what was already sent.
- **Limit.** A used reference that is rounded is [still refused, with other advice](rounded-reference-reported-as-paid.md).
- **Cost.** One lookup for the damaged rows of a file.
- **Test.** `TestRerunOfADamagedReferenceThatIsPaidReportsItsOutcome`.
