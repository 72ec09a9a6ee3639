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

A request can differ from the payment in nothing but `OrgnlMsgId`, no outcome has a `MsgId`, and the gateway has no state.

The first design recorded only rare facts, as actions: a rejection, a creditor behind the payee, and, from a queue in memory, a missing result. A request was applied unless a record spoke against it.
So every lost record was a wrong answer, and a message that never arrives has none. Three fixes added records, and each left a gap. The rule is now the reverse: a request is applied only with proof, and a lost record costs a refusal.

Without any record that is impossible, unless requests are refused: the request for a lost message and that for the payment differ only in a value that the chain lacks.

| Where the proof comes from | Verdict |
|---|---|
| The request alone: require the amount and the payee | Always right, and one of the two ways. By itself it refuses the documented camt.056, and most pacs.028 |
| A new optional field | Rejected: payees and verifiers of 0.5.0 could not read the outcomes of an upgraded chain |
| A part of `message_hash` or `end_to_end_id` | Rejected: payees compare those with the message |
| The low bits of the deadline | Rejected: a waiting row has ten to spare |
| The gateway's memory | Rejected: a pacs.028 is sent just when a gateway has failed |
| An action for each message | Rejected: its own signature and 72 times the work of a row, so 10,000 messages a second would take 60% of each block |
| A failing row for each transaction, queued just before it | Chosen. It shares the payment's batch, signature and block |

The row's reference is a hash of the chain id, the accounts, the amount, the payment's reference and the `MsgId`. It says what the message would pay, so it is true whether or not that executes,
and a cover or a rebuilt message has its own. Its asset is one that no account holds. Such rows are half of a gateway's, so as many as it has accepted rows do not count towards a [failing firm](weighted-shares.md).

A rejection keeps a record too, because a corrected message often has the first one's `MsgId`. The queue had also covered such a message while it had no result and its gateway lived; [a smaller set in memory](bugs/reused-message-id-gets-other-status.md) does that again.
A predecessor's reference file has only a hash of a payment's terms, so no record can be derived on a successor, and a request there states both.

Each transaction now takes two rows and two entries of the index. Messages of one payment, 2,000 a second for 13 s, with four validators on three cores of a machine with a load of 100, old and new alternately:

| | Before | After |
|---|---|---|
| The gateway's CPU, seconds | 6.9, 5.5, 7.1 | 6.0, 6.8, 7.5 |
| Added to the p99, ms | 11, -6, 13 | -10, 6, 4 |
