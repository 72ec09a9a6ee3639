# Defaults that a warning covered

## Problem

Several hazards were documented instead of removed. A model that had written none of the code reread the warnings and
limits in the docs, and changed each default that could pay twice, give a wrong answer or expose data.

| Hazard | Options | Choice, and what remains |
|---|---|---|
| An old payment file paid again on a successor chain. The runbook said to resolve unknown rows against the old chain, which has no quorum to answer | Import the old index into each node: it scales, but each node needs the index of the chosen branch, and the API a new answer. Require a reference prefix: it changes every later identifier. A file for each firm, named in the genesis | The file, which the SDK requires. It takes 29 bytes of memory a reference, so a long history needs `--references-from`. Clients without the SDK must read it themselves |
| A feed cursor of the old chain skipped the successor's first heights | | The cursor file names its chain |
| The first block after a stall settled a group or proposal whose deadline had long passed | A validity rule on the block's time: a faulty proposer can backdate its block anyway, and a late honest one would lose its round. No action in any late block: a slow chain could never vote on a remedy. Leave out only the actions whose deadline the block passes | The last. A faulty proposer, or one that pauses while it builds, can still settle late in one block |
| `devnet init` on a replaced machine gave a used key a new signer record | No record without a flag: a first start stalls for whoever forgets it. Let a node drop an unused record: that defeats `recreate-signer-record`. Ask the other hosts at the first start | The last. It fails if no other host is reachable. `validator init` always makes a new key |
| `IsRepeat` was false when a lagging index made a client sign identical bytes again | A nonce in each batch, or a comparison with the height verified at signing | The comparison. Submissions that overlap in time can both have it unset |
| The SDK accepted `http://` for any host, where a forged reference check pays twice | | Only on loopback |
| The verifiers called a signed time above 2^53-1, or a balance above 2^63-1, valid | | `invalid` alone, and still evidence in a pair |
| The operator listener served profiles to anyone who could reach it | TLS and credentials, as for the API | Profiles only to loopback. The rest has no account, transfer or figure by paying firm, and Prometheus needs it. `metrics.enable_profiling` stays off, because a local user could slow the node |
| `transfer submit --out` was readable by every local user, and its error advised a new reference for any row that did not settle | | Mode 0600, and advice that warns of a second payment |
| A successor chain dropped approval thresholds and made removed firms active | Add both to the genesis, or withhold keys | A firm with a threshold loses the `submit` role until its admin grants it, and a removed firm has no key. It can be paid again |
| `founding export` failed if any key had the `follow` role | | It drops the role, with a note |

## Left as it is

`recreate-signer-record` and pruning can do harm, and are off until someone asks for them.
