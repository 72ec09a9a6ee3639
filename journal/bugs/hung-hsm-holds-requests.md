# A hung token held every request

- **Found by** a model tester of the gateway.
- **Symptom.** With `--timeout 10s`, 52 of 100 lookups took over 30 s, and blamed the nodes.
- **Cause.** A read credential was signed under the node's mutex, by one waiter after the other, and a failed renewal discarded a valid credential.
- **Fix.** One renewal runs in the background, outside the mutex. The old credential is sent for three more minutes; without one, a call waits 3 s and names the token. No lookup then took a second.
- **Test.** `TestHungKeyDelaysNoCallThatHasAValidToken`.
