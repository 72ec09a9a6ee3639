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
| Peers' blocks | The command refuses if any node that answers or dials is ahead |
| Peers' knowledge | Built. A peer that had lost its blocks and kept its mark answered only its tip, so the others could discard what it knew to be committed. It now also answers the highest height of its mark, its archive and the certificates that it has seen |
| The firm's archive | Built. It outlasts the machine, and was not asked. The command refuses below its last segment [or snapshot](signer-record-ignores-archived-snapshot.md), and while it is unreadable |
| The clients' saved blocks | Not built. They are on the firms' machines, like the receipts, and would be one more optional input. A client that has one above the agreed height signs nothing for the new branch |
| Refuse whenever a validator is declared lost | Not built. The same loss needs no such flag if that validator's disk is gone too, and the flag is the only way to resume without it |
| Resume only through a successor chain | Not built. Its founders choose a height from the same inputs, so the payment is lost there too |

- **What remains, and why no rule closes it.** Take two histories. In one, the chain ends at height H, and then the machines are lost. In the other, it acknowledges H + 1, and every mark, witness, disk and receipt
  that shows this is lost or switched off, before an archive has it. The command reads the same bytes in both, and so does every node afterwards. A rule that refuses in the second also refuses in the first, for good.
  Every further source only changes which copies must be missing, so no fix is left to try. A switched-off node that returns with the block raises the fork alarm.
- **Cost.** One read of the archive's manifest. Only the command's question gets the longer answer, and release 0.5.0 answers it as before, without that height.
- **Test.** `TestSignerMarkOfAnotherValidatorRefusesALowAgreedHeight` and `TestArchiveRefusesALowAgreedHeight`. `TestAgreedHeightIsNotBelowAnAcknowledgedPayment` asserts the other refusals, and ends in the expected failure.
