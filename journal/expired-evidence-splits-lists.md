# Honest nodes list different expired cases (open)

- **Found by** a model tester of the core, in one run.
- **Symptom.** After about 5,400 cases had expired, six nodes listed from 1,010 to 1,218. Without an own node, `evidence list` failed with "no quorum".
- **Cause.** By reading: `removeExpired` runs at another height on each node, and the client requires equal lists.
- **Fix.** None was tried yet.
- **Test.** None yet.
