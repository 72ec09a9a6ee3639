# The gateway's documented alert was silent in an outage

- **Found by** a model tester of the gateway, by reading.
- **Symptom.** From 10 s into an outage, payments got HTTP 503, and `zuvaro_gateway_payments_total{status="unknown"}` stayed flat.
- **Cause.** Only payments that reached the SDK were counted.
- **Fix.** Those of a request that fails for want of the ledger count as unknown. The examples now repeat such a request, too.
- **Test.** `TestPaymentThatGetsServiceUnavailableCountsAsUnknown`.
