# The work that did not ship

Commit `4c0dabd` holds work after `52c5fe7` that CI refused: deadlines, waiting for funds, netting, matching, debit limits, external
signers, flow control, vote groups and restructuring. The next commit restores the tree of `52c5fe7`, because only bug fixes follow
that release. The work's own commits were lost with the refusal, so `4c0dabd` is their sum.

## Its bugs

A model read its journal, its closing note, and its changes to existing Go and TypeScript files other than tests and generated code.

| Bug that it found | State |
|---|---|
| The Go verifier accepted two epoch proofs of one epoch | [Fixed](bugs/two-epoch-proofs-of-one-epoch.md) |
| A group settled after its deadline | [Fixed](bugs/group-settles-after-deadline.md) |
| An expired group had no outcome | [Fixed](bugs/expired-group-has-no-receipt.md) |
| Small rows evaded the approval threshold | [Fixed](bugs/split-payment-evades-threshold.md) |
| Hedged receipt requests saturated every node | [Fixed](bugs/old-repeats-decode-whole-blocks.md); so is [the decoding of a whole block](old-receipts.md) |
| Batches that the builder dropped hid later ones | [Fixed](bugs/dropped-batches-end-a-cut.md) |
| One firm's backlog held up, or throttled, a relay's other firms | [Fixed](bugs/backlog-starves-firms-of-one-relay.md) |
| A keep-alive had only 1 s | [Fixed](bugs/late-keep-alive-closes-link.md) |
| A signer record had two encodings | [Fixed](bugs/signer-record-not-canonical.md) |
| A proposer of a later round waited twice for a parent from the future | [Fixed](bugs/later-proposer-waits-twice.md) |
| Complaints against an honest proposer that was ahead, or behind faulty relays | [Fixed otherwise](bugs/honest-proposer-gets-complaint.md) |
| A follower installed snapshots without end | [Fixed](bugs/snapshot-never-ends-on-slow-link.md) |
| One firm could suspend the strict rounds | [Fixed otherwise](bugs/firm-suspends-strict-rounds.md) |
| Commits resumed late after an outage | [Fixed otherwise](bugs/slow-resume-after-outage.md), but not measured again on a cluster |
| Two firms with wrong clocks ended a read by refusing its credential | That now takes over a third of the power |
| Twelve failing simulator seeds | The ten that use no feature pass, though the changed code runs them differently |
| Resends doubled an overload, and a flood made voters refuse honest blocks | [Fixed in part](bugs/overload-lowers-goodput.md): `overload-lowers-goodput`, `saturation-demotes-honest-firms` |
| A block omitted a timely batch | [Fixed in part](bugs/block-omits-timely-batch.md): `timely-batch-omitted` |
| Endless pulls, false roots and invalid batches | [Fixed in part](bugs/faulty-relays-waste-bandwidth.md): `faulty-relays-waste-bandwidth` |
| A block that split the voters demoted nobody | [Open](bugs/split-vote-demotes-nobody.md): `split-vote-demotes-nobody` |
| A retry takes a silent tree; failed confirm collectors, and vanished or catching-up proposers, cost up to 2 s; a lagging root drops early batches | [Fixed later](bounded-delays.md) |
| A faulty proposer can abstain late without a complaint, lengthen the next timers by a slow decision, or be sent batches alone; silent relays are tried again after 30 s | [Fixed later](bounded-delays.md) |
| A resend tries other nodes of a failed machine; a new client asks other firms before its second own node | Fixed later; see [submit-first](submit-first.md#choice-of-the-entry-node). Its fixes were not tried: they are speed work, and a resend through another firm now needs attestations |
| A handshake flood adds 0.4 s; queues and partial messages are bounded for each peer, not each firm; `ListGroups` has no pages, and is charged afterwards | `ListGroups` is [fixed](bugs/list-groups-charged-afterwards.md). The rest is open as `resources-not-shared-by-firm`, and no fix was tried. A handshake precedes any credential |
| A snapshot's size is rounded up to a chunk | Not in this code, by reading: a download is limited to exactly the offered size |
| The black-box checker only counts unanswered reads | [Fixed](bugs/checks-pass-without-coverage.md) |
| The upgrade check exits with 0 if the git history lacks a release | [Fixed in part](bugs/checks-pass-without-coverage.md): `shallow-clone-skips-upgrade-check` |

| Not ported | Why |
|---|---|
| `WatchResults` gave up; a new key had no debit limit; settled trades could be evicted; waiting rows were too cheap; faults of the block limiter | Only in the features |
| Two posts of one trade are two groups; a post beyond 512 uses its reference; a dry run does not check credit accounts | Changing them is a feature |
| Handshakes, probes and offers overload a set of 1,000 validators | Speed work |

Its cluster runs also left these without a cause, and they were not run again: clients got a sixth of their rate for 160 s after a power loss; 13% of the rows
of a run with client faults waited until their client was replaced; five reads got no answer; some restarts took up to 16.6 s, and one wiped validator 39.3 s.
