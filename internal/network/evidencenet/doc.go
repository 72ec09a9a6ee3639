// Package evidencenet runs the evidence life cycle on a node: it compares the statements that the node sees, keeps them on
// disk, verifies, stores and gossips evidence, and answers the questions that consensus and the API ask about it.
// docs/architecture.md gives an overview, and package evidence has the replicated rules.
//
// The Service is deterministic. Its work runs on its own loop, and at most one signature job runs in the background, so no
// input can take more than two cores or delay a vote.
//
// # Detection
//
// An unverified vote is dropped if a verified aggregate covers it, verified at once if it would complete new evidence, and
// stored unverified if it agrees with a certificate. Any other is verified after lazyDelay, in one sum with the others of its
// statement. A verified vote that differs from what its height certified is forwarded to all validators, because only a
// few collectors hold its counterpart.
//
// Four rules keep a flood of invalid or surplus votes from masking an offense:
//
//   - Each validator has two reserved slots in each live step for the votes that it sends in its own name.
//   - Other votes wait in queues of their sender, which are served from both ends and overflow in the middle.
//   - A signer's latest valid statements beyond its allowances stay in memory, and are compared too.
//   - Consensus ignores a peer after an invalid signature, but detection then verifies all that it sends in its own name.
//
// Each submission has its own queues. Callers with a credential share two budgets, and anonymous ones two more, so one
// caller alone does not use up the budget of another.
//
// # Gossip and storage
//
// Nodes announce identities and pull what they lack. Whatever their source, both signatures of evidence are verified before it
// enters the pool, and it is synced before it is announced.
//
// The list of committed cases is a copy of what the blocks hold, which a node completes in the background after a state sync.
// Each node removes expired cases at its own heights, so the lists of honest nodes differ.
package evidencenet
