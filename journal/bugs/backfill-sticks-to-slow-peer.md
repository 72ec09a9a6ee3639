# After one pause of the fast peers, backfill used a slow one almost alone

- **Found by** a model tester of the storage fixes, on real processes.
- **Symptom.** After two of three peers had paused for 4 s, backfill fell from 120 to 10 heights a second, and stayed there.
- **Cause.** [The earlier fix](slow-source-blocks-catch-up.md) summed each peer's time above 250 ms a block for ever. A peer just below that limit beat every peer with one timeout.
- **Fix.** A peer is avoided only for its excess times the number of peers. Otherwise sources share time by their weights.
- **Cost.** A slow peer is tried again after that time.
- **Test.** `TestBackfillReturnsToFastPeersAfterTheirTimeouts`: 126 simulated seconds before, 16 after.
