// Package client is the Go SDK of Zuvaro. It batches and signs transfers, settles each reference exactly once, fails over
// between nodes, and verifies every receipt against the genesis. docs/sdk.md is its guide; a program needs nothing below.
//
// # Exactly once
//
// The chain remembers references only for the reference window. The client covers all earlier heights with a check, and
// signs the height that the check reached.
//
//  1. It asks the nodes' indexes about the references. A reference is used if any node shows a receipt, or a predecessor's
//     reference file has it. It is unused if a quorum of trusted nodes says so.
//  2. It signs the unused ones with a random nonce, and with the height and hash of a verified block that the answer covers.
//     That block must be on the branch of the blocks that it has saved.
//  3. It sends those same bytes, to as many nodes as needed, until it holds a receipt.
//  4. Without a receipt, it waits until a quorum finds the references unused for the batch's whole window. It then signs
//     again, or reports StatusRefused if a quorum of entry nodes refused the batch.
//
// While an own node has lately found no use, the client merges steps 1 to 3 into one round trip: it signs first, and that
// node's lookup is the check. Such a batch reaches no other firm without a check.
//
// # Flow control
//
// Each firm's rows wait in its queue, unchecked and unsigned, until two windows have space. So a backlog costs the nodes
// nothing, cannot expire, and delays no other firm. The commit window follows what the entry nodes admit, and the upload
// window what the link carries.
//
//	queue --> reference check --> signing --> submission --> first answer --> receipt
//	          [ upload window ]               [     upload window       ]
//	          [                          commit window                              ]
//
// # Failover
//
// Batches go to a near own node, because any other would have to ask one for an attestation. Resending is always safe, so a
// node that fails, stays silent or withholds a batch is replaced by the next. Probes and verified receipts tell such a node
// from a busy chain, where a resend would only add load. A slow transfer that still advances is no silence, and a stall of the
// whole chain is no fault of a node.
//
// An own node that is short of CPU commits late, or queues its requests. The firm then pays through a few nodes of other
// firms, and returns when those delays have ended.
package client
