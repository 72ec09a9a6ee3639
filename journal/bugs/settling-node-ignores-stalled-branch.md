# A settling node overlooked a peer that was stalled on another branch

- **Found by** a model tester of recorded runs, on real processes.
- **Symptom.** A validator that was stalled on one branch raised the fork alarm. One that settled on the other, where the evidence had expired, had none after 30 s.
- **Cause.** A node compares a lower tip only in the answer to its status request, and one that commits at the normal pace sends none. Gossip takes no expired claim.
- **Fix.** A stalled node keeps asking its peers for their status. A node that commits now asks back, at most every 30 s for each peer. The tester's run then had both alarms.
- **Test.** `TestSettlingNodeRaisesTheAlarmForAPeerThatIsStalledOnAnotherBranch`.
