# Protocol 5

## Problem

Eight bugs of release 0.5.0 lie in what blocks do. A review advised substitutes in the clients instead of a new protocol, but those leave wrong payments open to any other client,
and nothing outside execution keeps a quorum from convicting an honest validator. Every upgrade costs a vote and a round of restarts, so all changes of the rules share one.

## What needs a new rule or format

| Bug | Rule |
|---|---|
| [Invalid evidence takes an honest bond](bugs/invalid-evidence-takes-honest-bond.md) | Execution verifies each entry |
| [A revoked cycle settles after a new mandate](bugs/revoked-cycle-settles-after-new-mandate.md) | A mandate covers the cycles since it became valid, and a key the approvals since it got its role |
| [A matched trade admits a mirrored post](bugs/matched-trade-admits-mirrored-post.md) | A matched trade counts for both firms |
| [Regrouped results hide feed entries](bugs/regrouped-results-hide-feed-entries.md) | The root covers the division |
| [A raised threshold leaves a row unapproved](bugs/raised-threshold-leaves-row-unapproved.md) | The closing step examines such rows again |
| [Trade ids with strokes never match](bugs/stroke-lookalike-trade-never-matches.md) | Sides match by either folded form |
| [A new row overtakes funded rows](bugs/new-row-overtakes-funded-rows.md) | It joins the queue, [if they need its funds](bugs/funded-rows-stay-queued-and-expire.md) |
| [Offsetting misses rows in long queues](bugs/offsetting-misses-rows-in-long-queues.md) | It follows credits |
| [A block of waiting rows takes ten seconds](bugs/block-of-waiting-rows-takes-ten-seconds.md) | A block opens a bounded number of legs |
| [A queued row fails above its threshold](bugs/queued-row-fails-instead-of-awaiting-approval.md) | It awaits a second key |
| [A previewed cancellation reveals trades](bugs/cancel-preview-reveals-trades.md) | `not_found` for a firm that is no party |
| [A house's cycles use a member's share](bugs/house-cycles-use-member-share.md) | A cycle is queued under its house |
| [Fork reports crowd out offenses](bugs/fork-reports-crowd-out-offenses.md) | A first offense ranks before them |

These other open bugs were examined for a need of a rule. Protocol 5 can still take one until release 0.6.0.

| Bug | Needs a rule? |
|---|---|
| A retired set that backdates a field is never convicted | Only if no pair in the proof is admissible today; otherwise the node chooses another pair |
| Adjacent commits name nobody | No: `parent` is a member of a proof file |
| A backdated block uses an expired mandate | No: a rule for prevotes, like that for deadlines |
| Censorship and false demotions | No: complaints and offers are not executed. A change of the penalties would be one |
| Complaints beyond the limit of a third still double a firm's penalty (a lead, without a case) | Yes: penalties are replicated |
| A revoked key's unapproved rows keep their reservations until they are cancelled or expire (a lead) | Yes, to end them unasked; the review could |
| A copied version 1 batch reads as a repeat | Yes, to refuse version 1. That would break every program that still signs it, so it stays |
| The mirror of a settled post settles again | Yes, but no rule can tell it from an honest repeat of the same legs. Trade ids do |
| One key pays twice the daily threshold around midnight | Yes, a sliding window. The documented rule is the UTC day |
| Account proofs reveal whether neighbours changed; a small post's legs can be guessed | Yes: new salts for each change, and a salted action hash. Both change the verifiers |
| A counterparty swaps terms before an affirmation | No: an approval already names the id of the terms |
| A large cancellation cancels nothing | No: one action for each reference, sent in bulk |
| Flow control, repair budgets, signer marks, health | No: local rules and peer messages |

## The switch

The method is that of [protocol 3](protocol-3-switch.md): a voted stop, a marker in its block, and the version in the directory. The context keeps version 4, so SDKs and verifiers of 0.5.0
follow an upgraded chain; only a new genesis has version 5. The data path does not change at the stop, so one binary votes on both sides, and the marked block has batches.

Release 0.5.0 advises an entry in `completed_upgrades` at the stop, with which it proposes and prevotes unmarked blocks. At the stop for protocol 4 that stalled the chain.

| Option for unmarked blocks | Assessment |
|---|---|
| Never vote for one, as at the stop for protocol 4 | Between a third and two thirds on 0.5.0 stall the chain, and a validator that has locked one signs nothing |
| Always vote for one | One late or faulty proposer cancels the upgrade |
| The upgrade stays due at every later height | No second vote, but each marked proposal loses its round while a third runs 0.5.0, and a stop that was passed long ago would start the protocol unasked |
| Vote for one with a polka, or from round 8 on | Built first. In 2 of 333 simulated seeds, faults ended eight rounds, and a faulty proposer then cancelled the upgrade |
| The same, once firms with a third of the power have proposed one | It needs a turn of nearly each such firm, so the stall could last minutes |
| **Vote for one with a polka, or while a third of the power says that it votes with 0.5.0** | Chosen. No marked block can commit then, so the chain continues in protocol 4, and the firms vote again |

A name that starts with `protocol-5` is refused only in protocol 5. Release 0.5.0 accepts that proposal, so a refusal in protocol 4 would not replay.

The poll needs no new message: it is the question of the restart fence with a fixed nonce, which 0.5.0 answers and this release ignores. So no delay or loss makes an upgraded validator count.
A node of 0.5.0 that waits at the stop answers too, so only the signers of that height's certificates are asked, and a new link clears both facts. The price is one case that round 8 used to end:
validators on 0.5.0 below a third, with others down that make up the third. Nothing tells that from a faulty minority and a slow network, so the chain waits, and `zuvaro status` names both groups.

## Measurements

`.ci/upgrade-protocol-5.sh` runs seven validators with blocks of 200 ms, on a busy machine. A client of 0.5.0 submits files of 500 rows, one after another. The table has the longest time between two settled files, in ms.

| Step | Three runs |
|---|---|
| Two validators are replaced, and both releases are needed for each block | 407, 772, 473 |
| The stop, with 43% upgraded and the rest following the advice of 0.5.0 | 431, 742, 431 |
| Two more are replaced | 457, 669, 594 |
| The stop, with 87% upgraded | 525, 554, 602 |

With the poll, one run of each form of the check, on two cores:

| Form | The stop with 43% upgraded | The stop for protocol 5 |
|---|---|---|
| Plain | 406 | 594 |
| `crash`: a third is late, and all nodes are killed at the stop | 390 | 3,222 |
| `power-loss`: the same, with a shutdown of their ext4 without a flush | 402 | 3,063 |

The first run of the first table later hung in `trade affirm`, which was not fixed yet. `BenchmarkQueues` ran alternately on 0.5.0 and on protocol 5, while other tests used the same cores. Medians for a block of 15,000 rows, in ms:

| Rows | Slices, 0.5.0 | Slices, protocol 5 | Finish, 0.5.0 | Finish, protocol 5 |
|---|---|---|---|---|
| Plain | 10.6, 11.4, 11.0 | 10.8, 11.6, 11.4 | 7.7, 7.6, 12.2 | 7.1, 8.8, 20.6 |
| 30% wait | 33.1, 37.1, 37.2 | 32.8, 37.2, 36.6 | 40.0, 42.3, 47.8 | 38.1, 48.2, 56.3 |

The slices cost 2 to 4% more at most. The finish varied more between runs than between releases, and was slower in protocol 5 in two of three; repeat that on an idle machine.

## What remains

- Not measured: the upgrade with 200 validators, and a replay of blocks that are full of evidence, which now verifies it.
- CI has no real power loss, because that form of the check needs root. `TestOpenInstructionsCrossTheUpgradeToProtocol5UnderRandomFaults` simulates them, without 0.5.0 or an archive.
- A key that is restored before the stop through a node of 0.5.0 [revives its approvals](bugs/restored-key-revives-approvals.md), and the state does not show it.
- The rules in the second table that say "Yes". Rules may be added to protocol 5 until it is released; each needs its branch in the ledger model.
