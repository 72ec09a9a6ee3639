# A date reference paid again as a serial number or in another format

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `2027-03-15` paid again as `46461` or with a time of midnight, `12:30` as `0.520833333`, and `6-15` as `June 15` or `15-JUN`.

**Cause.** No original was derived from a number of days, a fraction of a second, a zone, or a month in another position or letter case.

**Fix.** A number of days is converted back. A known month name counts in any case, on either side of the day and with any separator.

**Cost.** One further lookup for a number from 30000 to 59999, and about 60 for the 730 numbers that are dates within a year of today. An older serial number is compared only with the ISO 8601 form. `12E3` as `12000`, `(123)` as `-123` and `12348` as `1234800%` are found too, for two lookups for each trailing zero of a number. Only the unit test shows those three.

**Test.** `TestConvertedReferenceHasItsOriginal`.
