# The feed replaced a link to its cursor file

- **Found by** a model tester of the desk's commands.
- **Symptom.** A run from a new link started at the stale cursor of the real file.
- **Cause.** The file was renamed onto the given path, and locked beside it.
- **Fix.** The path is resolved first. `outputfile.ResolveLinks` now follows a link whose target does not exist yet, which fixes that for receipt sets and results too.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
