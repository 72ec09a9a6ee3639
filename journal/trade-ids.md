# Trade ids, ends and payees

**Problem.** In 0.4.0, when both firms posted one trade and approved each other's post, it settled twice: each firm's references are its own, so nothing connected the two posts.
An earlier attempt (`4c0dabd`) matched sides by the firms' own references. A review found that nothing there remembered a settled trade, so two corrected files under new
references would settle every trade again. The pair (counterparty, trade id) has to be used up for ever, by the same machinery that already makes a reference pay once: the window,
the attesters, the logs and tables, the shards of a wiped node, and a successor's files. Each is a place in which a second mechanism could be forgotten.

## Where a trade id lives

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A set in the state | It grows for ever on every validator, and in every snapshot: the reason that references left the state |
| The trade id is the side's reference | A refused side could not be corrected, and two counterparties could not use one id. The firm loses its own retry key |
| A second key space, with its own entry kind | A new field in window keys, log entries, table probes, attestation requests, `CheckReferences` and reference files, and a new version of each |
| **An ordinary reference, `trade/COUNTERPARTY/ID`, with an outcome of its own** | It shares the firm's name space, and limits an id to 52 bytes |

A table confirms a hit by reading the outcome at the entry's position, so the trade reference needs a leaf: the `reference` outcome. With it, the tables, the shards and the
attesters' protocol did not change at all. The attesters' check is one more query in `AppendRowQueries`. The leaf also gives a receipt under the trade id, and lets both verifiers prove
that a trade settled twice on two branches, although its sides had other references.

The price, measured on 500 trades in one block: a side with one leg takes 53 bytes of its firm's log, and one with two legs 64, against 9.1 for a plain row. These are five or six entries, of which the trade
id causes two, its use and its end. A trade of two legs has nine leaves. A mix of waiting rows of which half had ended took 14.7 bytes a row. `GetTradeReference` takes 0.36 µs.

## What the simple form got wrong

| Mistake | Effect | Now |
|---|---|---|
| Plain concatenation | Folding strips zeros and text markers only from a *whole* reference. `trade/7/000123` and `trade/7/123` were unrelated, so two files that went through a spreadsheet would settle again | The id is trimmed alone first. A fuzz test compares both foldings |
| Always folding the id (considered) | The plain fold drops `´`, which the extended form reads as an apostrophe, so `O´Brien` would lose its lookalike. Receipts would show an id that nobody typed | Markers are cut from the typed text, and only a number is folded |
| New action kinds decoded by every caller | In a protocol 3 block, kind 16 was `invalid_action` and needed the admin role. With the new table, a replay would give `duplicate_reference` for its rows, or authorize a submit key | Roles and posted keys depend on the protocol |
| A successor's export forgot a post's rows once the post had an end, because the legs replace them | A trade's legs are under the *first* side's reference. The second side's rows would lose their lookalike keys, and could be paid as plain rows | They are exported with the trade's end |
| The export kept the first use of a key unless a later one settled | An expired row would read `waiting` for ever | A waiting outcome is never exported; its end repeats the row |
| The hash of the affirming firm's own post in its trade's end | A receipt would say `settled` for terms that did not settle | It has the hash of the affirmed post |
| The verifiers took all credits and debits of a block under one reference for one execution | Two cycles of one reference in one block were no double payment | A position counts from its cycle's first leaf |

All were found by reading or by review, before they ran on a node.

A trade id has the terms of an action, so any lookalike is refused, whatever its legs. Two genuine trades `0123` and `123` with one counterparty therefore collide. With the legs as terms, a corrected
file with a respelled id would settle again, which is the worse error.

## Ends

A log is immutable and points to the first outcome, which can be `waiting`. So each reference of an instruction gets a second entry at its end, as posted groups had. The state keeps no ended row.
Looking up the ends of 9,936 references, half of them open, took 15 to 21 ms in one call and 820 to 860 ms in separate calls (three runs, an in-memory disk, a machine at load 20), because a call reads each page and block once.

## Who assigns a BIC

The first plan was an action of the firm, with a uniqueness check. That repeats the flaw that it should fix: a firm could claim the BIC of a member that has not registered yet, and receive its payments.
A BIC is identity, like a firm's name, so a proposal assigns it. A default account concerns only its owner, and is an action. Both are in the accounts file of a founding or a successor, and not in the genesis,
so the chain id's format and both verifiers stayed the same. Mandates do not carry over: an authority to debit should be granted on the chain on which it is used.

A revoked mandate stays in the state for the rest of a day on which it was charged. Otherwise revoking and granting it again would reset the daily cap.

## The reserved amount

It takes the last 8 bytes of the account leaf, which were zero. Every earlier proof stays valid, and a leaf is still one 64-byte block. The differential test of the two verifiers found
one disagreement: `"reserved": "0"` in a file of another chain was `invalid` in Go and `untrusted` in TypeScript, which checked it in a later step.

## On real nodes

Four validators on two shared cores, 200 ms blocks, a window of 50 heights. Two firms posted 1,000 sides each, of which 10 differed and were affirmed, and one was unfunded. A cycle had 4,096 positions.
About 250 heights later, after both firms' nodes had been wiped and had installed snapshots:

| Step | Result |
|---|---|
| Both files again | 999 trades repeat as `settled`, or as `superseded` for the 10 corrected sides, and one as `pending` |
| Both with new references, and ids without their leading zeros | All 2,000 are refused, each with the status of its trade. The balance is unchanged |
| A member reads the cycle | One leg. Both verifiers accept its receipt |
| `archive verify` | Valid. It counted 3 transfers, because legs are no rows of batches, so it now also counts instructions |

The roofline does not apply: plain rows pass through none of this code. Decoding a cycle of 4,096 positions, 90 kB, takes 1.3 ms, with sums of unbounded width.
