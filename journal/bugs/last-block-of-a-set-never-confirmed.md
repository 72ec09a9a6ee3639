# A crash at a validator set's last height left paid rows `unknown` and stopped the feed

**Found by** a model tester of governance, on real processes.

**Symptom.** Validators with 47% of the power were removed, and one was killed between its precommit and its confirm of the set's last block. The
payment of that block had moved its amount, but every rerun ended as `unknown`, and the payee's feed never passed the height.

**Cause.** A receipt needed confirms of the height's own set. Nothing makes the next set wait for them, and retired validators lose their links.
Chains that earlier releases wrote have the same gaps wherever a third of the power has dropped its keys.

**Fix.** A receipt, account proof or receipt set can hold the next height's commit in place of the confirm certificate. That commit's context holds the
results root, and its signers have synced the block. Both verifiers read it and compare it in fork claims. A node gives this form only after it has
waited for the confirm certificate: 10 s from the next commit, or 2 s of requests for a height from before its start.

**Why it is as durable.** An acknowledgement means that a quorum has block H, its results and its commit certificate on disk. Take the first moment at which a
quorum has precommitted one block of H+1. Each honest one of them entered H+1 in one of two ways:

- It executed H. Entering H+1 then synced all three before it sent anything; that is the same sync that precedes a confirm.
- It installed a snapshot of H, and lacks the block. State sync accepts that only with a confirm certificate of H or a commit certificate of H+1. The first
  already implies durability, and the second did not exist before this moment.

At an epoch's boundary the quorum is one of the next epoch's validators, who keep the chain from then on. The read barrier asks that set too. The simulator
checks this at the first commit of each sampled height, against copies of the disks without their unsynced data, with state syncs and changes of the set.
A new payment gets this form [only after a change of the set](successor-receipt-given-too-early.md), or once the chain is a whole reference window further.

**Not chosen.** Making the next set wait for the confirm certificate: removed validators could then halt the chain. Keeping links to former
validators: they may never start again.

**Cost.** Such a file has version 3, which earlier verifiers and SDKs refuse; they had no receipt for these heights either. The results of an epoch's last
height then rest on the next epoch's quorum.

**Tests.** `TestLostConfirmCertificateStopsNeitherAResendNorTheFeed`, `TestPaymentInAnEpochsLastBlockIsProvenByItsSuccessor`,
`TestNextCommitStandsInOnlyAfterTheConfirmWasAwaited`, and the `successor-` vectors.
