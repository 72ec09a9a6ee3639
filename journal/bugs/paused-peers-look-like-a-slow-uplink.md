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
| After: 4.4; 3.6, and with later changes 5.6; 1.9 | In neither of the first two; the others were not read |
| 0.5.0, alternating: 3.3; 17.1; 12.0; 7.9 | |

The two earlier suspects did not show. During the pause, the voters received 0.7 to 1.1 times the blocks' bytes down the trees with either release, and 0.3 to 0.5 times from entry nodes, against 0.4 to 0.7 with 0.5.0.
Nodes of 0.5.0 with the new SDK had 3.5 s in one run. The runs vary widely, and 200 validators were not run again, so this may not be the whole cause there.

**Tests.** `TestPausedPeersAreNoEvidenceOfASlowUplink`, `TestOnlyASocketThatSendsNothingIsStalled` and `TestQueueTimeCountsTheWaitForTheLinkAndNotForTheWriter`.
