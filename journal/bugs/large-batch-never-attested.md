# While a firm's own validator is down, its large batches are never attested on modest uplinks

**Found by** a model tester of the limits.

**Symptom.** With 40 validators on uplinks of 25 Mbit/s and the payer's own one down, batches of 500 kB failed at every entry node. The validators sent 1.5 GB of requests in 100 s.

**Cause.** Each witness gets the whole batch. After 250 ms the entry node asked all other firms too, though the first copies were still in its own queues, and it gave up after 3 s whatever the bytes.

**Fix.** The timeouts start when the copies can have left: at 512 KiB/s, or at the rate that the first responses show. A late witness is replaced by no more firms than the rule needs, and spare requests
come from the node's [repair budget](../outage-recovery.md#attestation-requests). The same file of 30,000 rows settles in 14 to 17 s with 99 to 115 MB of requests; with the own validator up it takes 12 s.

**Cost.** A first request of 500 kB waits 1.1 s instead of 0.25 s for a silent own validator. Without a repair budget, silent witnesses are replaced in several steps of 250 ms.

**Test.** `TestLargeRequestIsRepeatedOnlyForSilentWitnesses`.
