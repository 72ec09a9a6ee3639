# A censor after a slow height got no complaint

- **Found by** simulator seed 50,523.
- **Symptom.** A faulty proposer followed a slow decision, proposed at once, and omitted a bundle that had waited 1.6 s. It kept its turns.
- **Cause.** Both offer passes of a round took only what had arrived by the first. A later bundle was first offered in the next height, too late to bind a block that was due at once.
- **Fix.** While the decision on a proposed block lasts, the second pass continues every 500 ms, with all that is overdue by then. It offers each firm at most once, so the bounds on a round's offers are unchanged.
  Such an offer follows the proposal, so it binds only later proposers. A validator that is short of processor time makes none.
- **Cost.** One more offer from each validator in a height whose decision comes over 650 ms after its due time. `simulate-load --network global`, seeds 1 to 3:

  | Load | Without late passes | With them |
  |---|---|---|
  | 16 validators on 4 cores, 15,000 a second: p99, s | 1.38, 1.38, 1.37 | 1.39, 1.38, 1.37 |
  | The same at 100,000: thousands committed a second | 24.3, 24.3, 22.1 | 23.8, 21.9, 24.3 |
  | The same: the quiet firm's p99, s; lost rounds | 2.1, 1.8, 2.5; 1 | 2.4, 3.5, 1.9; 3 |
  | 40 validators, 30% censors, 500 a second: reports | 245, 227, 235 | 245, 287, 283 |
  | The same: p99, s | 2.25, 2.20, 2.31 | 2.27, 2.24, 2.99 |

  No run without censors had a report.
- **Test.** `TestCensorOfABatchThatArrivedAfterTheOfferPassLosesItsTurns`.
