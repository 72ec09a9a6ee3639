# A node's own directory of fork proofs was reported as free of forks

**Found by.** A model tester of the verifiers.

**How it showed.** `zuvaro verify` on `evidence/forks` printed no `FORK` line and exited with 0.

**Cause.** The report sought forks only among the certificates of proofs.

**Fix.** Both verifiers list each evidence file with `is_fork` under `forks`.

**Cost.** Such a directory now gives exit status 1.

**Test.** The audit vector with `fork_unattributed/amnesia.json`.
