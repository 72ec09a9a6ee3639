# Two firms with 2% of the power made an entry node admit a paid row

- **Found by** a model tester of the known bugs.
- **Symptom.** With the firm's own node slow or down, 14 of 24 paid references paid again.
- **Cause.** The node accepted the first two equal answers of other firms, whatever their power.
- **Fix.** It requires `types.WitnessRule`: at least two firms with over a third of the power, not counting convicted ones. [Every firm now has the index](../index-assignment.md).
- **Cost.** A lookup without the own firm asks about a third of the firms, and all of them after 250 ms more.
- **Test.** `TestOnlyTheOwnFirmOrOthersWithOverAThirdOfThePowerDecide`.
