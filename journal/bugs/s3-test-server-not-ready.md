# The S3 tests could start on a taken port, or before their server was ready

- **Found by** a model reviewer of the CI scripts.
- **Symptom.** With another process on the S3 port, the tests ran against that process and failed; on one of the other seven ports, the server exited.
  With free ports, the master refused the first write to each further bucket for about 20 s with "master is warming up", so the tests depended on the server's retries.
- **Cause.** `.ci/s3.sh` drew its ports without a check, and took an open port for a ready server.
- **Fix.** It selects eight ports without a listener, and waits until the S3 gateway answers and the master assigns file IDs in two new collections.
  `.ci/upgrade.sh` still exits with 0 in a shallow clone, but prints `SKIPPED`, and `.ci/run` repeats each skip in its last lines.
- **Test.** By command, not in CI: with a listener on the third or the seventh port, the old script fails and the new one passes. Right after the start, the old one's server refuses two of three new
  collections, and the new one's none.
- **Cost.** None; the wait has moved from the tests to the script. A process that takes a port between the check and the server's start still fails the run.
- **Failed attempt.** One probe passes at once, because a master without volumes does not count as warming up.
