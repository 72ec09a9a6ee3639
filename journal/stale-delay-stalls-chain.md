# A round keeps its long timeouts after the network has recovered (open)

- **Found by** a model tester of the [fix for long delays](long-delay-stops-chain.md), which caused it.
- **Symptom.** After 25 s with a one-way delay of 4 s, one paused validator of four stopped commits for 42 s, in two of four runs.
- **Cause.** By reading, `startRoundTimers` fixes the round's timeouts from the measured delay, and nothing shortens them.
- **Fix.** None was tried yet. The fix that caused it stays, because without it such a network commits nothing.
- **Test.** None yet: two simulations did not show it.
