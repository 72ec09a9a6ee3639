# A build with musl crashed on a certificate of many signers

**Found by** a model that read the source of blst; a later run of the tests of `crypto` with `CC=musl-gcc` showed it.

**Symptom.** A segmentation fault in the verification of an aggregate of 766 keys. A validator set may have 4,096; the 200 of the usual set were too few to show it.

**Cause.** The bulk addition of blst takes 288 bytes of the thread's stack for each public key, up to 144 KiB. musl gives a thread 128 KiB.

**Fix.** Keys and signatures are added 256 at a time, which takes at most 72 KiB. With musl, the tests of `crypto`, `types` and `verify` and `zuvaro demo` now pass.

**Cost.** One more point addition for each 256 signers, which was not timed.

**Test.** `TestBLSAggregationFitsAThreadStackOf128KiB` lowers the stack limit, so it needs no musl.

The product has since [left blst](../bls-library.md), and that test with it.
