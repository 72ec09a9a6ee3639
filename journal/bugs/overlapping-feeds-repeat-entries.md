# Overlapping runs of the feed wrote one credit several times

**Found by** a model tester of the clients, on real processes.

**Symptom.** A scheduler started `feed --cursor-file` every 2 s, appending to one file. The nodes paused for 6 s, and the file then got one credit three times.

**Cause.** Each run read the cursor and the end of the output at its start, and nothing excluded a second run.

**Fix.** A run first locks `FILE.lock`, and holds it to its end. A second run prints nothing and exits with 1. It does not wait, because the first may follow for ever.

**Test.** `TestFeedRefusesACursorFileThatAnotherRunUses`.
