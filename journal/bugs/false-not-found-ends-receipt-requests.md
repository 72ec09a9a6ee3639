# One firm's false NOT_FOUND made paid rows unknown

- **Found by** a model tester of reads.
- **Symptom.** 3 of 24 reruns of a paid file, and 18 of 72 repeats at a gateway, ended as `unknown` beside a healthy own node.
- **Cause.** Each request demoted refusals by itself. That for receipts missed the epoch proofs which their verification fetches, and `runPass` took any node's `ErrNotFound` as the answer.
- **Fix.** `runPass` demotes every refusal, whichever call got it. Only `RunRead` and `RunAuthorizedRead`, which promise one node's claim, opt out.
- **Test.** `TestRefusalOfOneNodeEndsOnlyARequestThatTrustsIt`.
