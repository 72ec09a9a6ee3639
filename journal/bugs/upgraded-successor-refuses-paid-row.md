# An upgraded successor reported a row that it had paid as refused

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A row failed on the first chain, and a lookalike that 0.2.0 or 0.3.0 did not detect settled on the successor. After the upgrade, the lookalike's rerun said `refused ... insufficient_funds on an earlier chain`.
- **Cause.** The SDK consulted the reference file first, under today's wider rule, and then skipped the check of the current chain.
- **Fix.** It checks the current chain too. A row that settled there is a repeat, and any other refusal names both uses.
  A second model tester found the same order in `GetTransfer` of the SDK and in a node's reference check. Both now give the use on this chain.
- **Cost.** See [the related fix](successor-group-hides-paid-row.md).
- **Tests.** `TestRowThatSettledOnThisChainIsARepeatDespiteAnEarlierUse`, `TestRowThatSettledOnThisChainIsARepeatDespiteThePredecessor`.
