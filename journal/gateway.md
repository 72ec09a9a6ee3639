# The gateway and external keys

A firm's systems speak ISO 20022 from Java or Python, and its security officer accepts no seed file. Without a gateway it must write signing, failover and BLS receipt checks itself.
The options in the first table were decided by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a payment's identity? | On the ledger: the reference is the UETR | A store of seen messages must be shared between copies and survive a lost disk. `MsgId` changes when a sender rebuilds a message |
| Which accounts does a message move? | Those of `InstgAgt` and `InstdAgt`, from a file | `DbtrAcct` and `CdtrAcct` are customers' numbers in the public samples, and could equal a stranger's ledger account. Agents now come from the ledger first |
| An advice (`COVE`) | Refused | Settling the first message with a UETR pays once, but to the wrong party: an advice names the last agent, and its cover the next one |
| A message that is refused as a whole | An HTTP error | A pacs.002 with `RJCT` speaks about the UETR. A paid message that is sent again after the agents file has changed would be booked as rejected |
| Another firm's debit account | Refused before signing | The ledger's `not_account_owner` uses up the UETR, which an intermediary needs for its own leg |
| A return's reference | `UETR/RtrId`, hashed above 27 bytes | Both take up to 72 bytes, and a reference has 64. Truncation merges two returns. `MsgId` as the default id pays a rebuilt message twice |
| Parsing | A tree from the tokens of `encoding/xml` | `xml.Unmarshal` takes the last of two amounts, and has no limit on elements. JSON is read by tokens for the first reason |
| An external key in the SDK | The same key type, with `TrySign` | An interface changes every signature that takes a key. A signer that panics, as `Sign` would, ends a gateway at each restart of its HSM |
| PKCS #11 in the SDK | A package that registers itself on import | A direct import gives every SDK program cgo |

An HSM signs deterministically. The SDK tells its own execution from another's by the row salts, which come from the signatures, so such a key signs only batches with a nonce.

## Deadlines, cancellations and payees

| Question | Chosen | Rejected, and why |
|---|---|---|
| `RjctTm`, `TillTm` and `CLSTm` | The earliest is the deadline of a waiting row. Each needs a date and an offset from UTC | Settling after `TillTm` is late money. The gateway's own zone or day would make a resend mean something else |
| A cancellation's reference | Random, and sent only if a lookup finds the payment open. The answer is the payment's own verified end | With a reference from the UETR, one early or refused attempt would be the answer to every later one |
| A camt.056 before its payment | Pending | Using up the UETR would answer the payment with a conflict, which reads as "may have paid" |
| The payee changes its default account between two sendings | A repeat, if the first use paid that firm that amount | A row's content is its accounts, so the SDK alone reports a paid message as refused |
| The ledger's BICs and default accounts | Cached, read again in the background after 2 s, unused after 10 s | A read for each message costs a round trip and a read barrier |

## Measurements

Four validators with a block a second, the gateway and the caller shared two Xeon cores, at a load average of about 30.

| Input | Result |
|---|---|
| Three runs of 30,000 messages of one payment, over 3,000 plain HTTP connections in a closed loop | 153, 136 and 128 µs of the gateway's CPU for each message, and at most 203 MB resident. Every payment settled once |
| One message of 10,000 payments, 5 MB, over TLS; then the same again | 0.83 s and 0.67 s, in one run |
| Three such messages, each sent again after SIGKILL of the gateway; once also after that of the firm's node | The balance changed by exactly their sum. One kill came after the answer |
| 19 public sample messages | 8 payments and returns were read, 4 of them after RON or CAD was changed to USD. 1 advice, 1 payment without a UETR and 9 messages of other types were refused with the cause |
| 28 outputs of all three types | Valid by `xmllint --schema`. CI does not repeat this, because the schemas are not ours to ship; tests fix the order of the elements instead |

## The latency that it adds

`zuvaro-testkit gateway-load` sends messages of one payment in an open loop, and as many payments through the SDK into the same blocks. The difference of the two p99s is the gateway's share.
The target is 10,000 a second on 8 cores, and under 50 ms. Here the gateway, the driver and four validators shared **three** cores, on which other programs compiled (load average 11 to 45). Each run measured 12 s.

The first guess was that XML parsing sets the latency: it is 31% of the CPU, the largest item. It does not, because it is spread over the second. The answers are not: a block ends a second's requests at once,
and encoding and writing each takes about 30 µs, so 4,000 take 120 ms of CPU. Go ran them in no useful order, ahead of the SDK's goroutines that still verified receipts of the same block.
The burst cannot go below one `write` for each answer (11 µs). But the p99 is set by the requests that just missed the previous block, so they can go first: `answerQueue` wakes requests by age, a few at a time.

| pacs.009 at 4,000 a second, HTTP/1.1, alternating runs | Added to the p99 | Added to the p50 | CPU for each message |
|---|---|---|---|
| Each result wakes its request | 86, 152, 158 ms | 77, 104, 85 ms | 250, 243, 237 µs |
| Oldest first (and two fewer string concatenations for each element) | -1, 10, 6 ms | 94, 96, 83 ms | 238, 250, 237 µs |

| Oldest first, one run each | Added to the p99 | CPU for each message | Resident |
|---|---|---|---|
| JSON, 10,000 a second, HTTP/1.1 | 56 ms | 110 µs | 604 MB |
| pacs.009, 7,000 a second, HTTP/1.1 | 118 ms | 211 µs | 515 MB |
| pacs.009, 4,000 and 6,000 a second, HTTP/2 | 60 and 218 ms | 338 and 303 µs | 191 and 246 MB |
| JSON, 8,000 a second, HTTP/2 | 212 ms | 189 µs | 327 MB |
| pacs.009, 10,000 a second | The three cores were saturated, and payments timed out | | |

By CPU time, 10,000 pacs.009 a second need 2.1 to 3.4 of the 8 cores, so `encoding/xml` stays. The saturated runs found two faults:

- Go's HTTP/2 server allows 250 streams on a connection. Go's client then dials once for each further request, and thousands of TLS handshakes took the CPU. The limit is now 32,768.
- Callers' connections used up the file descriptors, so the SDK could not write its state and accepted no payment. The listener now leaves it 512.

## A token that hangs

PKCS #11 cannot cancel a call, so a caller gives up after 20 s while the call keeps its thread. Opening a new session instead would recover from a hang that never ends,
but would leak a thread for each attempt, and a library may hold a global lock in such a call.

## A token that another process is rewriting

SoftHSM reads its tokens only at `C_Initialize`, and each login rewrites the token's file. Of 4,000 starts, eight at a time, 109 found no token and 3 no PIN. Initializing again, up to five times, left 1 and 2;
with ten, 12 of 8,000 starts still failed, because only the search for the token was repeated: 5 lost it in a second search, 6 found no PIN, and 1 got `CKR_GENERAL_ERROR` from the login.
Repeating the login too after the first two left 5 of 8,000, all of the third kind, and after all three 0 of 16,000. A wrong PIN is never sent again.
The guess that the race cannot be forced was wrong: the PIN file is opened after `C_Initialize`, so a FIFO there holds the key while the test replaces the token's file. That covers the missing PIN only.
A file lock around the login would also work, but would serialize the logins of a real HSM, and let any local user block them.
