# An empty `--reference` became a random one

**Found by.** A model tester of the desk's commands.

**How it showed.** A cycle, a post, a group and a mint each executed twice with `--reference "$UNSET"`.

**Cause.** An empty value satisfied the required flag, and then counted as absent. So did an empty `--layout`, `--out` or `--cursor-file`.

**Fix.** Every command refuses an empty value of a text flag whose default is empty.

**Cost.** A script must omit a flag that it has no value for.

**Test.** `TestDeskCommandsReportEveryEnd`.
