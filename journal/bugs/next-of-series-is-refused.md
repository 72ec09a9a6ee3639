# The next payment of a series was refused as a changed reference

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `LOAN-8-X`, `ДОГ-7-Б`, `27.001.1`, `ALQ-7 febrero` and `CTR-7 pago 2` were refused after their first parts had paid. No release has this.

**Cause.** Status words had precedence over every serial, a letter was one byte, only three languages had full month names, and a number format could drop any fraction.

**Fix.** One letter of any alphabet that is joined to the reference is a serial, also X. Every language with abbreviations has its full month names. A status that is also a noun continues a series with exactly one number or month. Only a fraction of zeros can be dropped, and its separator differs from that of the groups.

**Cost.** `INV-1-x` and `INV-1 pago 10` now pay after `INV-1`, as in 0.5.0. A month of a language without a table still reads as a note, so that payment needs another reference.

**Test.** `TestNextReferenceOfASeriesIsNotRefused`.
