# Rolling maintenance stopped all payments while every check passed

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** Four validators changed `index.statements` in turn, each after `/readyz` and `zuvaro status` had passed on the one before. All were then rebuilding their indexes, and a payment ended as `unknown`.
- **Cause.** Those checks looked at the log and the archive, but not at the heights that the index covers.
- **Fix.** They also fail while the index is closed, is empty after a restart, starts above height 1 for any of its firms, or lags by more than 512 heights. Peers list such a node as backfilling.
- **Failed attempt.** Logging this alarm like the others made each state sync log a second error, which `.ci/upgrade.sh` refused.
- **Cost.** A node is not ready during a rebuild, or while it indexes a new firm, which every node does after an admission. An upgrade from 0.3.0 discards no indexed height, so it waits only for `/servingz`.
- **Test.** `TestNodeServesButIsNotReadyUntilItsIndexIsComplete`.
