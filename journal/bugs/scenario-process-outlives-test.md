# A scenario's process outlived an interrupted test

- **Found by** a model's review of `TestScenariosKeepThePromises`.
- **Cause.** The child had its own session and no parent death signal, so no signal to the test reached it or its validators.
- **Fix.** It gets the parent death signal that the validators have.
- **Check.** No automated test. After SIGTERM to the test binary during `equivocation`, none of its 7 processes remained.
