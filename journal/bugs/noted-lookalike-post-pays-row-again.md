# An instruction paid a row again under a noted lookalike

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** After the row `Inv-7`, `instruction post` with that leg settled under `INV-7 paid`.
- **Cause.** The index finds another spelling only with its terms, and a post asked only with those of an action.
- **Fix.** A post also asks with the terms of each of its legs.
- **Cost.** One more query for each leg and original of a reference. Not timed.
- **Test.** `TestChangedReferenceOfAPostIsRefused`.
