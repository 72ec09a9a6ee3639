# Four stalled uploads stopped every message

- **Found by** a model tester of the gateway.
- **Symptom.** A pacs.009 waited 89 s behind four chunked uploads of 100 bytes.
- **Cause.** A request of unknown length reserved a quarter of the budget before its first byte.
- **Fix.** A message of up to 128 KiB needs no budget. A larger one reserves it after those bytes, at eight times its length because elements cost more than bytes, and ends after 10 s of silence. Charging bytes as they arrive was rejected: five large uploads could each hold a part, and wait for the others.
- **Cost.** Four large uploads that trickle can still delay other large ones for 90 s. They need a token.
- **Test.** `TestStalledUploadsDelayNoSmallMessage`.
