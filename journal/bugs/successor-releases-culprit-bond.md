# A convicted firm withdrew its bond on the successor

- **Found by** a model tester of the known bugs.
- **Symptom.** After an export from before or after its conviction, the firm's `bond withdraw` settled.
- **Cause.** The export copied only the amount, and on the successor the firm had no freeze, no past key and no power.
- **Fix.** The genesis carries the freeze. The bonds of all firms that are no founders, and of the culprits of a fork proof, start frozen. An export cannot
  discard a block with evidence.
- **Cost.** An innocent firm that is no founder waits for one proposal. A founder's bond is not frozen without a cause, because a sole founder could never release it.
- **Test.** `TestSuccessorFreezesTheBondsOfCulpritsAndOfFirmsThatAreNoFounders`.
