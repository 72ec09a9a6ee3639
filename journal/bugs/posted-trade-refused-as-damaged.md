# A trade file, or any file in an outage, was refused for a damaged reference that was used

- **Found by** a review of [the fix for payment files](paid-reference-refused-after-upgrade.md).
- **Symptom.** The rerun of a posted trade with the id `16-Mar` exited with 2, and advised restoring the original, which is a new trade. So did a paid row while no node answered.
- **Cause.** In those two cases the reader still refused the form before any lookup.
- **Fix.** The reader always defers it. A trade is refused only if its reference and its trade reference are unused. Without a node, the command exits with 1, names the line, and says to change nothing yet.
- **Test.** `TestRerunOfADamagedTradeThatIsPostedReportsItsOutcome`, `TestRerunOfADamagedReferenceThatIsPaidReportsItsOutcome`.
