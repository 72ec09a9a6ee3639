# `founding lookalikes` did not ask for the predecessor of an unmarked chain

- **Found by** a model tester of the successor tools, on real processes.
- **Symptom.** The export of the first chain had omitted every reference. For the third chain, the command accepted the second chain's home alone, and an old row paid again.
- **Cause.** It took any genesis without reference files for a first chain.
- **Fix.** A chain is not the first if its node has a valid lookalike file, or if its genesis has version 1 or 2 and its successor's has version 3: that export of a first chain needs no lookalike files.
- **Cost.** If a first chain has needless lookalike files, its successor needs `--allow-missing`.
- **Test.** `TestPredecessorOfAnUnmarkedChainIsRequired`.
