# A trade that has not settled is not `settled`

## Problem

Every accepted action had the status `settled`. So the receipt of a group that was only posted, partly approved or even
withdrawn passed the documented test for a payment, under the trade's own reference. So did that of any other action, such
as a key change, to which a firm can give the reference of an invoice.

## Options

All were judged by reasoning.

| Option | Why not |
|---|---|
| Tell readers to check the outcome's kind | Programs that copied the documented test stay wrong |
| A new status for every action in the ledger | Breaks each program that compares the result of a mint or a key change with `settled`, and old receipts stay as they are |
| Give a posted group no outcome until it ends | The poster gets no receipt, and its reference is in limbo |
| **Own statuses for groups, and verifiers report any settled action as `applied`** | Chosen. The second rule also covers receipts of protocol 1, whose leaf holds only a hash of the action |

## Interim outcomes and resolutions

`pending` uses the reference, and a later outcome under the same firm and reference supersedes it. A partial approval has
the separate, final status `approved`, because nothing ever follows under the approver's reference.

The reference index keeps the first use, on which duplicate detection and the agreement between nodes rely. Resolutions are
in a table of their own, which costs nothing for plain transfers. The state answers first, since it has each poster's
latest 512 groups.

An expired group has no resolution: expiry follows from the time, and every outcome belongs to a batch. `transfer get` adds
the state from `ListGroups`.
