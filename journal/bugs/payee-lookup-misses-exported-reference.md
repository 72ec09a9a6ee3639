# A payee did not find a reference that it had copied from an export

**Found by** a model tester of the API, by reading; a test on real processes then showed it.

**Cause.** `transfer get` tries the spelling without an export's apostrophe after "not found". Another firm gets a denial instead, so that it cannot probe references.

**Fix.** A denial also leads to the next spelling. Each takes the denial's fixed 200 ms.

**Test.** `TestQueryCommands`.
