# `feed` put a second header into a file of over 16 MiB

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** An appended run wrote the CSV header after the data.
- **Cause.** It looked for the header only in the last 16 MiB.
- **Fix.** It reads the first line too.
- **Test.** `TestLargeFeedOutputGetsNoSecondHeader`.
