# The gateway and external keys

A firm's systems speak ISO 20022 from Java or Python, and its security officer accepts no seed file. Without a gateway it must write signing, failover and BLS receipt checks itself.
The options below were decided by argument; only the last section is measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a payment's identity? | On the ledger: the reference is the UETR | A store of seen messages must be shared between copies and survive a lost disk. `MsgId` changes when a sender rebuilds a message |
| Which accounts does a message move? | Those of `InstgAgt` and `InstdAgt`, from a file | `DbtrAcct` and `CdtrAcct` are customers' numbers in the public samples, and could equal a stranger's ledger account. The ledger has no BIC directory |
| An advice (`COVE`) | Refused | Settling the first message with a UETR pays once, but to the wrong party: an advice names the last agent, and its cover the next one |
| A message that is refused as a whole | An HTTP error | A pacs.002 with `RJCT` speaks about the UETR. A paid message that is sent again after the agents file has changed would be booked as rejected |
| Another firm's debit account | Refused before signing | The ledger's `not_account_owner` uses up the UETR, which an intermediary needs for its own leg |
| A return's reference | `UETR/RtrId`, hashed above 27 bytes | Both take up to 72 bytes, and a reference has 64. Truncation merges two returns. `MsgId` as the default id pays a rebuilt message twice |
| Parsing | A tree from the tokens of `encoding/xml` | `xml.Unmarshal` takes the last of two amounts, and has no limit on elements. JSON is read by tokens for the first reason |
| An external key in the SDK | The same key type, with `TrySign` | An interface changes every signature that takes a key. A signer that panics, as `Sign` would, ends a gateway at each restart of its HSM |
| PKCS #11 in the SDK | A package that registers itself on import | A direct import gives every SDK program cgo |

An HSM signs deterministically. The SDK tells its own execution from another's by the row salts, which come from the signatures, so such a key signs only batches with a nonce.

## Measurements

Four validators with a block a second, the gateway and the caller shared two Xeon cores, at a load average of about 30.

| Input | Result |
|---|---|
| Three runs of 30,000 messages of one payment, over 3,000 plain HTTP connections in a closed loop | 153, 136 and 128 µs of the gateway's CPU for each message, and at most 203 MB resident. Every payment settled once |
| One message of 10,000 payments, 5 MB, over TLS; then the same again | 0.83 s and 0.67 s, in one run |
| Three such messages, each sent again after SIGKILL of the gateway; once also after that of the firm's node | The balance changed by exactly their sum. One kill came after the answer |
| 19 public sample messages | 8 payments and returns were read, 4 of them after RON or CAD was changed to USD. 1 advice, 1 payment without a UETR and 9 messages of other types were refused with the cause |
| 28 outputs of all three types | Valid by `xmllint --schema`. CI does not repeat this, because the schemas are not ours to ship; tests fix the order of the elements instead |

A connection of HTTP/1.1 carries one message for each block, so the first row ran at 3,000 a second. By CPU time, the target of 10,000 a second needs about 1.5 cores, but
that rate and the latency that the gateway adds were not measured.
