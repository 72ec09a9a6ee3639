# The refusal of a compressed gRPC call had an invalid header

- **Found by** a model that read the code.
- **Symptom.** A call with `grpc-encoding: gzip` got a response with an empty `grpc-encoding` and an empty list of accepted encodings.
- **Cause.** The library writes the negotiated encoding even if the negotiation has failed.
- **Fix.** The node refuses such a call itself, with `unimplemented` and `grpc-accept-encoding: identity`.
- **Cost.** None. Calls are still not compressed, so that a share counts real memory.
- **Test.** `TestCompressedGRPCCallIsRefusedWithValidHeaders`.
