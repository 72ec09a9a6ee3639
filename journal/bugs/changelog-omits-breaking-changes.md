# Ten breaking changes had no upgrade step

- **Found by** a model tester of the upgrade, which ran the examples and about 190 documented commands and calls of 0.5.0 against both releases.
- **Symptom.** Ten calls that worked with 0.5.0 were refused or answered otherwise. The changelog had them only under "Fixed", or not at all, and three pages described the old behaviour.
- **Cause.** Each was a deliberate refusal, and its author listed it as a fix without asking which honest program meets it.
- **Fix.** Each has a row with its step, and the pages are corrected. The behaviour is unchanged.
- **Test.** None in the repository. The tester's script, which compares both releases and looks for a row, passes.
