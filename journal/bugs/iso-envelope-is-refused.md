# ISO's own envelope was refused

- **Found by** a model tester of the gateway.
- **Symptom.** A message in `BizMsgEnvlp` got "nvlp.001.001.01 is not supported".
- **Cause.** Every ISO namespace but `head.` counted as a message.
- **Fix.** `nvlp.` and the draft forms of both are wrappers too.
- **Test.** `TestEquivalentMessagesGiveTheSameTransfer`.
