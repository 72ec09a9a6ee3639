# While a third of the power is paused, fast links count as slow

**Found by** a model fixer, who reproduced [the regression of F1](../time-table.md#after-the-work-on-recovery-and-saturation) on one machine.

**Steps.** 16 validators on four emulated hosts with one core and 1 Gbit/s each, 40 ms apart, carry 35,000 transfers a second. That takes 60 to 85% of each core, and a busy loop shares the second one.
Six validators with 32.7% of the power are paused at second 8, and restarted at 23.

**Symptom.** For about 8 s of the pause, validators claimed slow uplinks, at a tenth of the link's rate or less. So proposers gave bundles a lead of up to 1 s, roots stopped their early pulls, and windows fell to the credit for slow links.

**Cause.** An entry node took its uplink for slow if over half of its links to remote roots were busy. The link to a paused peer is busy until it times out, and validators with a third of the power can be most of the peers:
118 of 200 in F1. In 0.5.0 only roots made that claim.

**Fix.** A link whose socket has sent nothing for 500 ms is no evidence either way, unless no link is free. A closed receive window would show it sooner, but so does a slow proxy, which is a slow uplink.

| p99 of each run, s | Claims of slow links |
|---|---|
| Before: 7.5, and 3.0 with the SDK of 0.5.0 | In both |
| After: 4.4; 3.6 | In neither |
| 0.5.0: 3.3; 17.1 | |

**Tests.** `TestPausedPeersAreNoEvidenceOfASlowUplink`, `TestOnlyASocketThatSendsNothingIsStalled` and `TestQueueTimeCountsTheWaitForTheLinkAndNotForTheWriter`.
