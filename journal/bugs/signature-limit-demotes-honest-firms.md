# A lower `max_block_signatures` got honest firms demoted

**Found by** a model tester of the ledger.

**Symptom.** With a limit of 1,000, a backlog lost three rounds at nearly every height.

**Cause.** The inclusion rule and the proposer's fair order counted a signature as 256 bytes, the ratio of the defaults. A block that was full by signatures looked nearly empty.

**Fix.** Both derive that cost from the two parameters.

**Other options.** Excusing any block at its signature limit would let a proposer censor with a few hundred signatures of its own.

**Test.** `TestBlockThatIsFullBySignaturesOmitsNothing`.
