# The entry node checks references too

## Problem

A client that skipped `CheckReferences` paid twice through any node that does not index its firm, once the first use had
left the reference window. With 40 firms of 5 validators, 10 nodes index a firm and 190 do not. On a successor chain no
node knew the predecessor's references.

## Options

All were judged by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| Refuse unchecked batches on nodes without the index | Breaks clients that check on one node and submit to another, as the guide told them |
| Every node indexes every firm | Every validator pays the [index's cost](reference-index.md) for every transfer |
| Forward the batch to one indexing node | One other firm could then make a client pay twice, or block it |
| Ask the indexing nodes' public API | Nodes know only peer addresses, and hold no credential of the firm |
| Require a receipt for "used" | Makes a peer read old blocks for any caller, and pruned nodes have none. Agreement costs an index lookup |
| **Ask over the peer network: the firm's own node, or equal answers of two other firms** | Chosen. It costs a round trip, which `references_checked` avoids |

## Details

- **Answers are cut at the checked height**, so honest nodes at different heights send the same bytes, and agreement is a
  comparison of whole answers. Execution detects later uses.
- **Two other firms decide only after the own firm's nodes have declined, or been silent for 1 s.** Taking whichever came
  first would let two colluding firms beat an own node that is merely slow.
- **A node with the index also asks while that index has a gap**, or lacks the predecessor's file. Before, a rebuilding
  node admitted what it had not indexed yet.
- **The lookup runs beside the call**, so a firm whose indexes are down delays no other firm's batch in that call.
- **A missing reference file does not stop the node.** Homes of release 0.2.0 have none, and consensus does not need it.
- **Only a batch with valid signatures of authorized keys starts a lookup**, so an outsider cannot probe references.
- A refused row whose first outcome this node cannot read used to be reported as `duplicate_reference`, which reads as a
  rejection although the row may be paid. That would have become common with remote positions; it is now `REFERENCE_USED`.
