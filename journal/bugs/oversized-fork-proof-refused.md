# A forger could make its receipt too large for any node

**Found by.** A model tester of accountability.

**How it showed.** A forged receipt of 13 MB verified offline, but every node refused the request, so nobody was convicted.

**Cause.** The verifiers accept 64 MiB and the API 8 MiB, and the client sent each file as it was.

**Fix.** For a request that is too large, the SDK compares the files with each other and with the chain, and submits the evidence, which is
small. A client that finds a fork itself sends the evidence in a request of its own.

**Cost.** The client verifies the file. One that is too large and above the chain's tip is refused with an error until the chain reaches it.

**Test.** `TestForgedProofBeyondTheLimitOfARequestGivesEvidence`.
