# The validator of a firm that joined later indexed no firm

- **Found by** a model tester of the known bugs.
- **Symptom.** Until its first restart it answered no reference check and no statement of its own firm, and reported itself healthy.
- **Cause.** That of [a lost disk](lost-disk-no-index.md): the scope was that of the genesis.
- **Fix.** The same. The node starts to index once it is on the roster, before its first epoch.
- **Cost.** None.
- **Test.** `TestIndexFollowsTheValidatorSetWithoutARestart`.
