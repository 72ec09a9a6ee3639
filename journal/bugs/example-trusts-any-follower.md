# The Node.js example took any follower as an own node

- **Found by** a model, as a lead from reading, and reproduced on real processes.
- **Symptom.** `pay.mjs` for `firm00` used an auditor's follower without an error. The example believes a node's reference check and status, and checks no receipt.
  So another party's faulty follower could report a false status, and before protocol 3 make a row pay twice. No test runs a follower that lies.
- **Cause.** `selectOwnUrls` assigned every node outside the current validator set to the caller's firm.
- **Fix.** It refuses such a node. The API does not say who operates a follower, so the caller marks an own one as `own=URL`, as a client config does with `firm`.
  Another firm's validator is refused also with that prefix.
- **Cost.** A list with an own follower, or with an own validator that waits for its first epoch, needs the prefix.
- **Test.** Step 8 of `examples/nodejs/run.sh`.
