# A removed validator gets a wrong diagnosis (open)

- **Found by** a model tester of the operator's tools.
- **Symptom.** A validator that was convicted and removed while it was stopped raises no alarm after its restart, and `status` blames its links and firewall.
- **Cause.** Inferred: its peers no longer admit it, and `isNamed` reads only local state.
- **Fix.** None was tried yet.
- **Test.** None yet.
