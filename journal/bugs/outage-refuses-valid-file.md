# An outage was reported as a fault of the file

**Found by.** A model tester of the desk's commands.

**How it showed.** A file with a BIC or `default` exited with 2, and advised to ignore the payee column.

**Cause.** Without a node, the firms came from the genesis, and the network error was dropped.

**Fix.** A name that could not be resolved without a node gives exit status 1 and the outage, also in `trade` and the action commands. Other faults of the file still come first.

**Cost.** None.

**Test.** `TestOutageIsNoFaultOfAFile`.
