# A hung archive mount raised no alert and blocked SIGTERM

**Found by** a model tester of the history.

**Symptom.** With the file server stopped, no failure was counted, and the node had not exited 40 s after SIGTERM.

**Cause.** File operations cannot be interrupted, and the node waited for the archiver.

**Fix.** They run on goroutines that the caller abandons when its context ends, or after a minute without progress. At most 64 reads and one write are
pending.

**Cost.** One more copy of the bytes.

**Tests.** `TestCallsOfAHungMountEndWithTheirContextOrATimeout`.
