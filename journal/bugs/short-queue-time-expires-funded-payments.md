# `--queue-time 1s` rejected every funded payment

- **Found by** a model tester of the gateway.
- **Cause.** The flag sets a deadline, and a row expires unless that is two block intervals after the previous block.
- **Fix.** The gateway does not start with less than two intervals of the genesis.
- **Test.** `TestGatewayRefusesAShortQueueTimeAndHonoursAPastExpiry`.
