# A lying node's response could decode to gigabytes in the SDK

- **Found by** a model tester, by reading.
- **Cause.** Only the 64 MiB of a response were bounded. They hold 33 million empty list elements, each of which becomes a struct.
- **Fix.** The SDK counts nested messages and list elements before it decodes, and refuses more than 1,048,576.
- **Cost.** One further pass over a response above 2 MiB.
- **Test.** `TestResponseWithTooManyNestedElementsIsNotDecoded`.
