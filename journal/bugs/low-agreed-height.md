# With the signer marks lost, a low `--agreed-height` discards acknowledged blocks

- **Found by** a model tester of the runbooks, on real processes. **It is narrowed, and still open.**
- **Symptom.** Three of four validators lost `data/` and `mark/`, and the fourth was declared lost. The operators took the height from a backup. A payment was discarded, and a validator whose operator had passed no flag was named.
- **Cause.** Without a mark, the height only had to equal the node's own tip.

| Attempt | Result |
|---|---|
| [A witness beside the home](../signer-mark.md#a-mark-that-knows-its-copies) | Built. The command refuses in the case as it was found, but not in a copy of it that deletes the witnesses too, as the loss of a machine does |
| No record without its mark | Built. The restored validator signs only once its own operator has run the command |
| The firms' receipts | Built: `--receipts DIR` refuses a height below any proof or receipt set there |
| Requiring `--receipts` | Not built. Old receipts pass, and a firm may have none, so it would not close the gap |
| Peers | The command already refuses if any node that answers or dials is ahead. The only one that knows is switched off |

- **What remains.** If no mark, witness, peer or offered receipt shows the block, every input equals that of a chain that did end at the agreed height, where the command must succeed.
- **Test.** `TestAgreedHeightIsNotBelowAnAcknowledgedPayment` asserts the refusals, and ends in the expected failure.
