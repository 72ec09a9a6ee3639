# Further conversions of a spreadsheet paid again

- **Found by** a model tester of payment files. No spreadsheet was run.
- **Symptom.** `1-2-3` as `2003-01-02`, `1 1/2` as `1.5`, `77%` as `0.77`, `5 PM` as `5:00 PM`, `20270110.001` as `20270110`, and `1234567.1234567` as `1234567.123` each settled again, as a payment and as a trade.
- **Cause.** No original was derived for them.
- **Fix.** The first five have theirs. A date with three decimal places has at most ten candidates.
- **Still open** for any other decimal number that the format General rounds to 11 characters. Each lost digit multiplies the candidates by ten, 10,000 in the example, and the index finds only a whole reference.
  The rounded text is an ordinary reference, and so is the original, so refusing either form would refuse files that pay today.
- **Test.** `TestConvertedReferenceHasItsOriginal`, and the expected failure `TestRoundedDecimalNumberHasItsOriginal`.
