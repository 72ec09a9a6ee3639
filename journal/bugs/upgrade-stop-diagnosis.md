# During a stop for an upgrade, `status` said that all power could vote

**Found by** a model tester of upgrades, on real processes.

**Symptom.** With two of four validators upgraded, an upgraded node reported "100.0% can vote" and "No firm is missing", and blamed clocks, disks and load.

**Cause.** Consensus refuses to vote at a stop, but the probe's answer and `zuvaro_voting` each had their own, shorter condition.

**Fix.** `zuvaro_voting` uses the condition of consensus. A probe's answer gives the reason for which the validator cannot vote, and the diagnosis follows it.

**Test.** `TestStatusNamesTheValidatorsThatHaveNotUpgraded`.
