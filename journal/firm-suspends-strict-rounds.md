# A firm can switch off inclusion and demotion for 4 heights

**Found by** a model's review of the [overload rule](overload.md). **Open.**

**Cause.** A block counts as overload if it is large and its decision is slow. A faulty proposer supplies the size, and delays its parts or the certificates.

**Why it is not fixed.** Measuring the node's own execution time instead would miss congested links, on which the strict rounds made the chain collapse. Requiring two such blocks in a row does not help, since faulty turns often follow each other. Nothing was built, because only an overloaded cluster of many machines could show that a change is safe.

**Test.** `TestDelayedCertificateOfALargeBlockSuspendsNoStrictRound`, expected to fail.
