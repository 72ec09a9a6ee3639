# A gateway whose key could not submit said only "no answer within the timeout"

- **Found by** a model tester of the gateway.
- **Cause.** The request and the SDK had the same timeout, and the request's started first. So the SDK's result, which has the nodes' refusal, always came too late.
- **Fix.** The SDK's timeout is a tenth shorter, by at most a second. The status stays `unknown` until the batch has expired.
- **Test.** `TestGatewayNamesTheRefusalOfAKeyThatCannotSubmit`.
