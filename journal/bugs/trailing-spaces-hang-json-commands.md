# Trailing spaces made a refused JSON file take an hour

**Found by** a model tester of codecs.

**Symptom.** `archive verify` and `governance show` hung on a file of 4 MB that ended in 2,000,000 spaces.

**Cause.** The search for the line of an error trimmed both ends of the remaining text for each token. It also copied a string as long as the nesting depth for each opening bracket.

**Fix.** It trims only the start, and keeps only the 16 closing delimiters that it can use.

**Cost.** None.

**Test.** `TestTrailingSpacesDoNotDelayTheErrorOfAFile`.
