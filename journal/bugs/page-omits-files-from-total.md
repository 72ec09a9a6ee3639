# The verifier page left files out of a green total

**Found by** a model tester of the pages, in Chromium.

**Symptom.** Two damaged files that were added before 200 good receipts gave "All 200 files are valid". So did a damaged `.y.json` in a chosen directory.

**Cause.** A file that resembled a trust anchor got a row only after another file had one, and the next selection erased its notice. Every hidden file was skipped.

**Fix.** Such a file gets a row unless it is the page's only file, and then its notice stays until the page is cleared. Hidden `.json` and `.receipts` files are listed, as in the Go command.

**Tests.** "files that only resemble a trust anchor stay reported when proofs follow them" and "a hidden JSON file of a directory is checked".
