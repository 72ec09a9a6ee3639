# Matching posts and debit limits

All options were judged by reasoning.

## Matching

Two firms that posted one trade got two groups, and it settled twice when each approved the other's.

| Option | Why not |
|---|---|
| Match under the old action kind | Stored blocks would replay to other results |
| Refuse the second post | It uses that firm's reference, and its id could not be approved |
| Repeat the settled rows under each poster | Statements and audits would count the money twice |
| **A new kind, a record for each post, one set of rows, and a notice for each further post** | Chosen. The notice is a leaf, so results from a peer cannot hide which firms a trade resolves |

Deadline and flags are not part of the match, or a small difference would give two trades again. The trade takes what every post consents to.

A post can come after the settlement, when the group's record is evicted. So settled trades are remembered apart. The first draft counted them against the first
poster, who could then push one out with trades of its own and approve the late post. They count against each debited firm, which approves every trade that enters its list.

## Debit limits

With a two-person threshold of 50,000, one key moved 50 million as 1,000 rows.

| Option | Why not |
|---|---|
| Fixed periods | Twice the limit passes around a boundary |
| A token bucket | A full bucket and its refill are twice the limit in one period |
| **A sliding period of 32 slots** | Chosen. It errs by at most one slot, on the safe side |

Debits are dated by their own block. Dated by the parent, those of the first block after a stall would stop counting a second later.

A rule that a key cannot change its own limit would not do: with the admin role it adds a new key. So an admin key has no limit, and a limited key no admin role.

At first a new key inherited a limit only from a key that the same action revoked. But the documented rotation adds the new key first, which left it unlimited.
It now starts with the firm's lowest limit, which an admin can raise.
