# What the gateway may claim about a message

Model testers of release 0.5.0 got acceptances for payments that never executed, and settlements that the message had forbidden. Both came from reading a part of a message, and answering as if that were all.
The options were decided by argument.

## Unknown elements

| Option | Verdict |
|---|---|
| Read `XpryDtTm`, and keep skipping the rest | Rejected: the next version's element has the same effect |
| Refuse versions above the last one reviewed | Rejected: it refuses harmless messages, and misses an element in a version that does not have it |
| Validate against the schemas | Rejected: they are not ours to ship, and a valid element can still be one that the ledger cannot honour |
| List the allowed children of the root, `GrpHdr`, `SttlmInf`, a transaction, `SttlmTmReq`, `AddtlDtTm` and `PmtSgntr` | Chosen. Parties, remittance data and `SplmtryData` are not searched, because nothing in them instructs the interbank settlement |

The list is the union of the published elements of pacs.008, pacs.009 and pacs.004, except that each type has only its own amount and total. `SttlmAcct` names an account, so it must be one of the two that move.
`ClrSys`, `SttlmPrty`, `BrnchId` and a past `IntrBkSttlmDt` stay accepted: public samples have the first and last, and the ledger has no priorities or branches. Requests are not checked, because they move no money.

## Which payment a transaction means

The ledger records a payment's accounts, amount, `EndToEndId` and message hash, but no `MsgId`. So a comparison has three results, and the third needs an answer that claims nothing.

| The transaction | pacs.002 | camt.029 |
|---|---|---|
| States nothing that differs | The payment's status | It is cancelled |
| States another amount or currency | `RJCT` `AM05`, as its resend would get | `RJCR` `other_payment` |
| States another `EndToEndId` or only other firms, or another amount for a return | `PDNG` | `RJCR` `other_payment` |
| Is a return without `RtrId` with other bytes, or asks about such a return | `PDNG` | It is cancelled, or nothing could cancel it |

The first idea was `AM05` for every difference. But a cover repeats its payment under another `EndToEndId` and is paid, and a rebuilt return is paid too: a back office that books their rejection may pay again.
Refusing every return without `RtrId` would refuse the public CBPR+ sample.

## Records

A request can differ from the payment in nothing but `OrgnlMsgId` or the creditor, and the gateway has no state.

| Option | Verdict |
|---|---|
| A new optional field with a digest of both | Rejected: verifiers of 0.5.0 could not read the receipts of an upgraded chain |
| Put that digest into `message_hash` or `end_to_end_id` | Rejected: payees compare those with the message |
| Require the amount and the payee in every request | Rejected: it refuses the documented example, although nearly every UETR has one message |
| Record the `MsgId` of every message | Rejected: a further signature for each ordinary payment, and older payments have no record |
| Refuse every request that names another firm as creditor | [Tried](bugs/payment-through-intermediary-cannot-be-cancelled.md): a payment through an intermediary could not be recalled |
| Record only the rare facts: a rejection, [a missing result](bugs/status-request-after-timeout-reports-other-payment.md), and a creditor behind the payee, [before its payment](bugs/lost-creditor-record-blocks-cancellation.md) | Chosen. An ordinary payment costs nothing more |

A record is a used reference: a cancellation of itself, which has the status `not_found`. It needs no new rule of the ledger, and a repeat stores nothing.
A rejection has one record with its `MsgId`, so that a request for the first message still works, and one without, for a request that names no message.
