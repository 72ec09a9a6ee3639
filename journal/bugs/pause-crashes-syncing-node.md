# A pause of half a second crashed a node that synchronized

**Found by.** A model tester of the core.

**How it showed.** A node that was paused during catch-up exited with a nil dereference in `stopDownload`.

**Cause.** If the deadline of a download passed between two readings of the clock in `startDownload`, it ended before its timer existed.

**Fix.** `startDownload` always sets a timer, so a download never ends within its start.

**Cost.** None.

**Test.** `TestPauseAtTheStartOfADownloadEndsItOnlyInALaterTask`.
