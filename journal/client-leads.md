# Leads in the gateway, the commands and the SDK

Model testers of release 0.5.0 left these leads, and the release's documents these limits. Those that were bugs have files in [bugs](bugs). The verdicts below are by reading, unless they give a test or a figure.

| Lead | Verdict |
|---|---|
| The gateway resolves default accounts as of up to 10 s ago | No bug: the payment reaches the named firm, and `credit_firm` checks that. A read after each request's arrival was built. It added 70, 99 and 98 ms to the p99 at 2,000 messages a second, against 12, 8 and -5 ms, and makes payments wait behind reads in an overload. It closes nothing: an account is chosen a block before it is credited, or hours for a waiting row |
| A return is not compared with the original payment | No bug: it is the returning firm's own order, and `ACCC` is true. The original may have settled elsewhere, and charges or compensation change the amount |
| A draft that a key in an HSM submits always reports `IsRepeat` | The page was out of date. It takes the entry node's word, as one without a key does (`TestDraftOfAnExternalKeyIsARepeatOnlyWhenItIsSentAgain`) |
| `StatementLine.Balance` wraps between rows that settled net | Its type is unsigned, and its comment says so. Every command prints `FormatBalance`, and the gateway no running balance. Another type would break programs |
| A mistyped credit account pays another firm | It has the bytes of a payment to that firm, and accounts have no check digit. `credit_firm` and `default` state the payee |
| `founding lookalikes --allow-missing` lets a predecessor's rows pay again | The flag says that their blocks are lost. [What is still on disk](bugs/allow-missing-drops-lookalike-files.md) is kept |
| A copied version 1 batch reads as a repeat | It has no nonce, so the copy has the original's bytes, and another call did submit them first. The rows execute once. Refusing version 1 would stop the programs that send it; version 2 has the nonce |
| A file that is cut between ungrouped rows is accepted | It has the bytes of a shorter file, changes no payment, and a rerun of the whole pays the rest. Required totals would refuse every file that pays today |
| Changed references are not looked up by the gateway's JSON and the SDK | Programs send them, and no desk or spreadsheet. The commands look them up for rows, posts, trades, cycles and returns |
| 100,000 references of five words take 6.5 to 7.8 s instead of about 3 | [The cost of the lookup](bugs/long-references-slow-payment-files.md), which is linear. A query without terms for each distinct text would save only the runs of words that rows share |
| A payment that never arrived cannot be made final | A resend with a past `XpryDtTm` does that (`TestGatewayRefusesAShortQueueTimeAndHonoursAPastExpiry`). The page now says so |
| HTTP 204 of the notifications does not mean "caught up" | It is documented as a page without entries, and none is lost. A mark for the tip is a feature; a statement has a whole period |
| A past `IntrBkSttlmDt` settles today | [Decided](gateway-answers.md#unknown-elements): public samples have one, and entries have the time of their block |
| A statement of pruned heights is 503 for good | The gateway cannot know whether an archive or a follower returns, and the answer has the node's cause |
| A lookup in a large block takes 7 to 25 ms of a node's CPU | A cost. A pacs.028 of many transactions shares one lookup |
| A JSON reference of 16 digits that ends in 0 gets 409 | It has the bytes of a rounded one. The answer names the apostrophe that declares it |
| A JSON payment from an account to itself settles | The ledger allows it, and it changes no balance |
| `transfer get` says "has not used" for a lookalike | True, and the same payment under that spelling is refused |
| `transfer get` drops the error of its list of instructions | The list adds only details. The exit status is that of the receipt, 3 while it is open |
| After `copytruncate`, a CSV feed gets its header in mid-file | A header is written wherever the file lacks it, which a change of columns needs. `copytruncate` also loses what is written meanwhile; rotate by a restart, or use `--exec` |
| A height far above the chain waits for the whole timeout | A node cannot tell it from its own lag. The error names both heights |
| A damaged `--reference` of a cycle exits with 1, not 2 | It is refused after its lookup, because a used one is a repeat |
| `pay.mjs` overwrites its receipt path, and ends in a stack trace for bad input | An example, which writes where it is told to, and pays nothing wrongly |
| An unreadable block holds a slot of the receipt queue for a whole timeout | No longer: the slot is released after the first pass |
| The repeat of a waiting row can exceed `Options.Timeout` | Its end has a timeout of its own, so that a paid row does not read as open. The comment now says so. The gateway's own timeout bounds its requests |
| A draft that meets a full queue is refused in the end | Its batch has executed without an effect, and only its firms can sign another. Its references stay unused |
| One `WatchEnd` took 7.9 s with two nodes out of reach | A cost of adding one node for each hedge delay. The answer was right |

Not tried: a hardware token, a real spreadsheet, and a gateway on a wide-area network.
