# Protocol 3

Blocks of protocols 1 and 2 must replay, so a fix cannot change their validity, results or state roots. The fixes that need such a change form protocol 3.
[The switch](protocol-3-switch.md) has its own entry, and each linked entry has its tests. Contexts and proofs are unchanged, so verifiers of 0.3.0 still read an upgraded chain.

## What changed

| Bug | Rule | Cost |
|---|---|---|
| [An unchecked row paid twice](bugs/unchecked-client-double-payment.md) | A batch needs attestations that its references are unused | [CPU and latency](figures-0.4.0.md#cost-of-the-fixes-in-040). An own follower no longer suffices for paying |
| Lookalikes paid twice [through a post](bugs/pending-group-lookalike-pays-twice.md) or [with a stroke](bugs/lookalike-table-gaps.md) | The window has keys for posted rows and extended spellings | Batches and drafts in flight at the stop expire. [Folding](bugs/folding-demotes-honest-firms.md) precedes the prevote |
| [An older group settled after its lookalike](bugs/old-group-lookalike-pays-twice.md) | Its approval needs an attestation for the poster | A lookalike that failed blocks the group too |
| [Split payments evaded a threshold](bugs/split-payment-evades-threshold.md) | A new action bounds a day's single-key debits | An admin must set it. One key can pay twice the amount around midnight |
| [A group settled late](bugs/group-settles-after-deadline.md) | A block whose time reaches the deadline of one of its actions is invalid | A block's time can be early by its proposer's delay |
| [An expiry had no receipt](bugs/expired-group-has-no-receipt.md) | A block's results start with the rows of expired groups | The receipt comes at least one block later |
| [Two submissions were both first](bugs/overlapping-submissions-both-first.md) | A row's salt is derived from its batch's signatures | One SHA-256 a row |
| [A mistyped vote invalidated a proposal](bugs/misnamed-votes-invalidate-proposal.md) | Votes of unknown firms are ignored | |
| [A second offense froze nothing](bugs/second-offense-freezes-nothing.md) | Every committed offense freezes the bond | Any holder of a convicted key can freeze it again |
| [Old votes released a bond](bugs/stale-release-frees-bond.md) | A release or forfeiture signs the firm's offense count | `--offense-count` after a second offense |
| [One offense was forfeited twice](bugs/resolved-offense-forfeited-again.md) | A resolved offense count is refused | 8 bytes for each firm |
| [A release of protocol 2 applied again](bugs/expired-tenure-resets-offense-count.md) | The switch resolves count 1 of every unfrozen bond | `--offense-count` after any offense on an upgraded chain |
| [A removed firm's bond was stuck](bugs/removed-firm-cannot-withdraw-bond.md) | It can withdraw to an active firm's account | A mistyped account pays another firm |
| [An offense committed twice](bugs/readmitted-key-repeats-offense.md) | A key with an unexpired offense is not registered | Its validator needs a new key |
| [A firm registered another's key](bugs/consensus-key-claimed-by-another-firm.md) | A new key needs an ownership proof | A pairing. Commands of 0.3.0 register no key |
| [A rotation failed across the stop](bugs/rotation-rerun-refused.md) | A registration without a proof expires if its checked height is below the stop | It is signed again |
| [A stop cancelled another](bugs/upgrade-stop-replaced.md), or [a snapshot hid one](bugs/state-sync-skips-upgrade-stop.md) | The ledger refuses a second stop, and lists the passed ones | A name serves once, and a new node needs all names |

Three rules of the data path also start with protocol 3, because they rely on peers of this release. A proposal [counts from its parent's commit certificate](bugs/block-omits-timely-batch.md#the-remaining-causes),
a proposer that its parent has changed waits for offers, and a root [marks the batches that it has not verified](bugs/faulty-relays-waste-bandwidth.md).

A chain that never votes for the stop keeps the rules of protocol 2, and their bugs.

## What was rejected

These were judged by reasoning, and not built.

| Rule | Why not |
|---|---|
| Each voter checks references in its own index | Every validator would look up every row, and a lagging index would cost an honest proposer its round |
| The client attaches the attestations | Every program would break, and nothing could be signed offline |
| All pending groups end at the stop | They would be posted again under new references, which no check relates to a paid row |
| Stored thresholds become daily ones | Rows that 0.3.0 allowed would fail, and use their references |
| A nonce in batches and outcomes | It changes both formats, and a client would have to know the protocol before it signs |
| Only offenses above the last release freeze a bond | The offender chooses the height that it signs |
| The ownership proof is part of a validator | Earlier verifiers read validator sets |
| A proposal [replaces a successor's reference file](bugs/old-successor-misses-lookalikes.md) | A second file does the same without a vote |
| A [higher minimum block interval](bugs/short-blocks-outrun-evidence.md) | It leaves existing chains as they are. The pace follows the distance instead |
| An [invalid vote is evidence](bugs/invalid-votes-hide-equivocation.md) | It adds a signature to every vote, and the hidden equivocation stays uncommitted |

## Not ended by any rule

| Known issue | Why |
|---|---|
| [`unmarked-successor-pays-again`](bugs/successor-pays-again.md) | Its genesis is what a first chain could have |
| [`recreated-record-signs-again`](bugs/recreate-record-loses-acknowledged.md) | A height whose every copy is lost looks like one that was never reached |
| [`stale-agreed-height`](bugs/recreate-record-misses-joined-validator.md) | No running node has a trace of the later blocks |
| [`signer-lies-about-its-disk`](bugs/signer-lies-about-its-disk.md) | A validator without a disk can send all that an honest one sends |
| [`isolated-old-backup-signs-again`](bugs/old-backup-signs-again.md) | A restored quorum that hears nobody else sees what it would see after a long outage |
| [`retired-set-forges-receipt`](bugs/retired-set-forges-receipt.md) | The forged file is what an honest chain without the retirement could have produced |
| [`adjacent-commits-name-nobody`](bugs/fork-verdicts.md) | An honest validator can sign both after amnesia, and the forger chooses the format of its proof |
| [`invalid-votes-hide-equivocation`](bugs/invalid-votes-hide-equivocation.md) | A peer can send more invalid votes than any node can check in 20 heights |
| [`readmitted-key-repeats-offense`](bugs/readmitted-key-repeats-offense.md) | The state has no trace of the offenses of a key that protocol 2 forgot and readmitted |
| [`slow-witness-misses-twenty-heights`](bugs/short-blocks-outrun-evidence.md) | A quorum that waits for the slowest link also waits for a faulty validator |
| [`flood-fails-long-evidence-call`](bugs/flood-fails-long-evidence-call.md) | Callers that a node cannot tell apart can send more votes than it checks in 8 s |
| [`split-vote-demotes-nobody`](bugs/split-vote-demotes-nobody.md) | Voters see the same when the proposer is honest and a fifth of the power is slow |
| [`saturation-demotes-honest-firms`](bugs/saturation-demotes-honest-firms.md) | A faulty proposer can send exactly what a slow one sends |
| [`unbounded-statements-of-one-key`](bugs/surplus-votes-mask-offense.md) | A key can sign more than any node can store or any chain can commit |
| [`archive-rollback-passes-verify`](bugs/pruned-history-rots-unnoticed.md) | An older copy has the bytes that a valid archive had |
| [`feed-repeats-page-into-pipe`](bugs/four-wrong-answers.md) | The command cannot learn how much its consumer has processed |
| [`reattested-batch-marks-repeat`](bugs/reordered-attestations-mark-repeat.md) | A faulty node that submits the bytes which it saw sends what a second client would send |

The other [known issues](../README.md#known-issues) have no fix yet, and no argument that none exists.
