# A message paid again a UETR that had paid in upper case

- **Found by** a model tester of the gateway and of payment files.
- **Symptom.** JSON or a file paid under a UETR in upper case. The payee changed its default account, and the pacs.009 with that UETR paid again.
- **Cause.** The ledger refuses a lookalike only for the same accounts, and the gateway looked up nothing before a payment message.
- **Fix.** It looks up the upper-case spelling, without the round trips that make a read current. Only a transaction with a hit waits for that receipt. At first its whole message did, which a model tester showed in an outage of the archive.

Messages of one payment, 2,000 a second for 11 s, with four validators on four cores of a busy machine. Each option alternated with the code without a lookup, which added -9 to 7 ms and took 5.7 to 6.3 s:

| Option | Added to the p99, ms | The gateway's CPU, s |
|---|---|---|
| The full lookup before each message | 53, 41, 51 | Not measured |
| The upper-case spelling, for each message | 22, 6, 2 | 10.8, 10.4, 10.7 |
| The same, shared by the messages of 10 ms. Chosen | 15, 14, 1 | 6.1, 7.3, 6.6 |

- **Cost.** At 6,000 a second, which nearly fills those cores, the p99 was 1.16, 1.15 and 1.14 s instead of 1.12, 1.07 and 1.07 s. A distant own node adds a round trip. If no index answers, a message gets 503 instead of `PDNG`.
- **Later.** A model tester of the fix paid again on a successor chain. There the gateway and a file now refuse a transaction whose UETR has settled in another spelling (`TestSuccessorKnowsAMessageThatPaidAnEarlierDefaultAccount`).
- **Still open,** as `other-uetr-spelling-pays-twice`: a UETR in mixed case, and a payment in a block that the answering node lacks. A model tester of the fix showed the second by pausing the firm's node.
  A current read was built, and closes that case. But while the chain stalls, each message then gets 503 and is not queued, so `TestRequestForAMessageThatTimedOutGetsNoOtherPayment` failed. The full lookup, which finds mixed case, makes the same read.
  Left to try: a current read with a short timeout, and the present one after it.
- **Test.** `TestMessageDoesNotPayItsUpperCaseUETRAgainToAnotherAccount`. Its expected failure shows mixed case; the lag has no test.
