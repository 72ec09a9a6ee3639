# A node dropped a forged proof that it had called kept

**Found by** a model tester of forks.

**Symptom.** After 256 distant prevotes of the forgers, a node answered that it keeps a commit proof above its tip. It raised no alarm at that height.

**Cause.** A signer had one room of 256 statements above the tip, and only a vote that found it full was reported to the submitter, not a certificate.

**Fix.** A certificate without room makes the call fail, or counts as unexamined. Commit and confirm certificates have their own room, and statements more than 1,024 heights ahead cannot take the room of nearer ones. So a quorum that
fills the room of near certificates is convicted within those heights. A restart restores every stored statement, in any order. A node now also syncs submitted votes of committed heights before it answers; a kill within a second lost those.

**Not taken.** Evicting the most distant statement for a nearer one would drop a proof that an earlier answer had called kept.

**Cost.** Up to 1,024 statements for each signer instead of 256, and a sync for each call with votes.

**Tests.** `TestDistantStatementsLeaveRoomForACommitNearTheTip`, `TestAnsweredVoteSurvivesAPowerLoss`.
