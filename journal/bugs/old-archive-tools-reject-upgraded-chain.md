# The archive commands of 0.5.0 called an upgraded chain's archive invalid

- **Found by** a model tester of the upgrade, on real processes.
- **Symptom.** After the stop for protocol 5, `archive verify` of 0.5.0 gave the verdict `invalid` for an intact archive. Its `archive repair` reported success, and unlisted every later snapshot.
- **Cause.** Nothing in the archive said that it needs a later release, so 0.5.0 took the marked block and the new snapshots for damage.
- **Fix.** Once its chain has passed the stop, the writer gives `archive.json` version 2, which 0.5.0 refuses before it reads anything else. A repair keeps the highest version of its sources.
- **Limit.** Release 0.5.0 still prints `invalid`, now with the format version as its reason. No archive can make it verify protocol 5.
- **Cost.** A node of 0.5.0 that waits at the stop cannot read its firm's shared archive until its binary is replaced. An archive whose manifest is lost has no such guard.
- **Test.** The last step of `.ci/upgrade-protocol-5.sh`.
