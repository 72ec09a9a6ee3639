# A rounded account number paid another firm

**Found by.** A model tester of the desk's commands.

**How it showed.** 4000123400005671 was saved as 4000123400005670, which received 250,000.00 USD.

**Cause.** Only references and trade ids were checked for rounding.

**Fix.** The table reader applies that column rule to accounts too, in every file format. Amounts are not checked: a round amount of 16 digits is ordinary, and `--expect-total` finds a changed one.

**Cost.** A column whose long accounts all look rounded needs apostrophes.

**Test.** `TestRoundedAccountOrReferenceIsRefused`.
