# Many simultaneous posts exceeded the limit of a reference check

- **Found by** a model's reading of the code, and reproduced in a test.
- **Symptom.** 589 posts of 16 rows in one linger period all got `unknown`, with `limit_exceeded`.
- **Cause.** A job takes up to 8,192 rows, so that its check stays below 10,000 references. A post counted as one row, but its check has one more reference for each of its rows.
- **Fix.** The rows of posted groups count towards that limit.
- **Cost.** None.
- **Test.** `TestRowsOfAPostKeepAReferenceCheckWithinItsLimit`.
