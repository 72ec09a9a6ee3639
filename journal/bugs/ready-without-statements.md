# A replaced follower was ready without its statements

- **Found by** a model tester of storage, on real processes.
- **Symptom.** `/readyz` and `zuvaro status` passed while about 1,000 heights had no statements.
- **Cause.** Only a gauge counted the pending heights.
- **Fix.** `/readyz/history` fails while statements are pending. On a validator only its own firm's count, so a newly assigned firm does not make it unready.
- **Cost.** A replaced follower is ready only after it has read its whole archive.
- **Test.** `TestNodeServesButIsNotReadyUntilItsStatementsAreComplete`.
