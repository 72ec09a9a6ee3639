# A faulty proposer cancelled the upgrade to protocol 5

- **Found by** the simulator, in 2 of 333 seeds. The test was at first changed to accept it.
- **Symptom.** All honest validators had upgraded. Faults ended eight rounds at the stop, a faulty proposer's unmarked block committed, and the chain stayed in protocol 4.
- **Cause.** Lost rounds were taken as proof that a third of the power ran release 0.5.0.
- **Fix.** Only the validators' [own answers](../protocol-5.md#the-switch) count. In a stall at that stop, `zuvaro status` names the voters of 0.5.0.
- **Cost.** From the stop's second round on, one question to each voter, at most twice a second.
- **Test.** `TestRandomFaultsAcrossTheUpgradeToProtocol5`, strict again; `TestLostRoundsAndAFaultyMinorityDoNotCancelTheUpgradeToProtocol5`; and `.ci/upgrade-protocol-5.sh` with the real 0.5.0.
