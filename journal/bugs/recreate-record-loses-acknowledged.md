# The runbook for lost disks erased an acknowledged payment that an intact disk still held

**Found by** a model tester of the operator's procedures, on real processes.

**Symptom.** One validator had been down, two lost their disks, and the fourth, with the newest blocks, was not back yet. `status` pointed to
`recreate-signer-record`. The chain continued from the oldest node's height, without a payment that had a receipt, and forked.

**Cause.** A new record lets a wiped node count in the restart fence as if it had never been further. The runbook compared heights only among the
nodes that answered, and nothing checked even that.

**Fix.** The command takes the stopped node's place in the network and asks every validator for its height. It refuses if one is ahead or silent,
and not named with `--lost-validators`. `status` tells a lost record from a restart, and names the silent validators to bring back first.

**Not chosen.** Accepting silence once intact validators with a third of the power have answered. That protects acknowledged blocks, but a silent
validator can still hold one more committed block, and a recreated record or a restored backup looks intact.

**Cost.** Every validator must run, or be declared lost. The command needs the node key and the peer port, and waits up to 8 s.

**Test.** `TestSignerRecordIsNotRecreatedWhileAnotherValidatorMayHoldLaterBlocks`.

**Still open: `recreated-record-signs-again`.** If every disk that held a height is lost, the validators decide it again and contradict their earlier votes. Anyone
who kept a receipt can then name them. No fix is possible in the node: this state cannot be told from one in which the height was never reached, and there the
chain must resume. `TestRecreatedRecordContradictsNoEarlierVote` shows it. A successor chain avoids the risk, because its signatures have another chain id.
