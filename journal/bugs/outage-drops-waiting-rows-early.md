# After an outage, the SDK gave up waiting rows at a quarter of their timeout

- **Found by** a model tester of the recovery. Release 0.5.0 did not show it.
- **Symptom.** After 80 s without a quorum, 145,000 of 475,000 rows ended as not sent, just as the chain returned and with up to 135 s of their timeout left.
- **Cause.** A waiting row is given up twice the mean receipt delay before its deadline. The first receipts after the outage raised that mean to the outage's length.
- **Fix.** A receipt's delay starts no earlier than the end of the chain's last stall.
- **Test.** `TestStallOfTheChainDoesNotShortenTheTimeoutOfWaitingRows`.
