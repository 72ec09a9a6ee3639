# Whose index a client believes

## Problem

In 0.2.0 the client asked a second firm about unused references, but went on with one answer after four hedge delays, or at
once if no second firm was listed. With the own node 150 ms slow, one lying index made a client pay twice in 40 of 40 trials.

One node's credential error also ended a row as `refused` if no other index answered in that pass. Honest nodes send that
error when they are wiped and have not yet replayed a key rotation, or when their clock is 7 minutes ahead. In one run
38,690 rows were refused, of which 5,723 had executed and 207 executed later.

## Options

They were judged by reasoning; only the last was built.

| Option | For | Against |
|---|---|---|
| Only the own firm's nodes | No other firm matters | The firm stops with its nodes. It remains available: trust no other firm |
| A proof of absence | No trust at all | Every reference in consensus state, [over 20 GB a day](exactly-once.md) |
| Two answers, and "used" if either says so | Safe against a hidden use | One firm blocks any row by naming a position that has no receipt |
| Two equal answers for the whole request | Simple | One false claim delays up to 10,000 references, and one honest index cannot report a use |
| **For each reference: a receipt, or the own firm, or two other firms that agree** | One firm can neither falsify nor block | Two colluders win while the own nodes are silent; a firm with one reachable foreign index waits |

The own node's answer still ends a check after one request. Receipts for a disputed claim are requested only after the
hedge delay, because a third index usually decides sooner.

## Other ways in which one firm could interfere

Going through every path to `refused`, and every answer that stops a delivery, found these.

| One firm's act | Effect in 0.2.0 | Now |
|---|---|---|
| Three of its nodes return a permanent error | The pass ended, and the row was `refused` | Errors count by firm, end no pass, and give at most `unknown` |
| Its index names the position of another outcome | The honest nodes that proved that outcome were marked faulty, and the row timed out | The proof refutes the index |
| It includes a copy of the rows under a foreign key, and returns that `unauthorized` or `repeated_batch` leaf | The client stopped sending, and waited for the window | The leaf is that node's claim, and the batch goes elsewhere |
| It answers `reference_used` to an unchecked batch or a draft | The same; a draft expired | Unchecked rows are checked and signed again at once. A draft goes elsewhere |
| It serves an old commit to a new client | A draft began with a stale checked height | The latest commits of a quorum |

## What it costs

- A key of the wrong firm now gives `unknown` with `permission_denied`, not `refused`: the client cannot tell it from a
  rotated key whose rows were paid.
- A row that was declared `IsNew` and conflicts with an older use is `unknown`, because its unchecked batch is still valid.
- A faulty entry node can still delay a batch, by at most the 5 s that it may ask for, or by three blocks.
