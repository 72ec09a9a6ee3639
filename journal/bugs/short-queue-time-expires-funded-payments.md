# `--queue-time 1s` rejected every funded payment

- **Found by** a model tester of the gateway.
- **Cause.** The flag sets a deadline, and a row expires unless that is two block intervals after the previous block.
- **Fix.** The gateway does not start with less than three intervals of the genesis. A first limit of two left no time to reach a block, and a model tester saw 1 to 17% expire in bursts. A longer delay than the third interval still expires a row.
- **Test.** `TestGatewayRefusesAShortQueueTimeAndHonoursAPastExpiry`.
