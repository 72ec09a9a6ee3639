// Package store keeps a node's blocks, certificates and voting state in one checksummed append-only
// log, so that one sync makes all of them durable. Snapshots and epoch proofs are files beside it.
//
// The store checks structure and checksums, never signatures: callers append only what they verified.
// It runs nothing concurrently and reads no clock. All methods are safe for concurrent use.
//
// # The data directory
//
// The store shares a node's data directory with other packages. One process at a time can open it, and a node refuses one
// whose blocks or snapshots belong to another genesis. This is what each path holds, and what follows from its loss:
//
//   - log/: blocks, certificates, results and the signer record. Heights are fetched from peers or the archive. Without the
//     signer record, a validator rejoins as after the loss of its disk.
//   - snapshots/: the two newest regular states, and at most one for restarts. The node uses an older one, replays from the
//     genesis or syncs from peers. It removes a snapshot only if it has read it and found it invalid. One above the log's last
//     height proves a loss: the node drops its signer record, and renames the file to *.orphaned.
//   - snapshot-digests: 32 bytes for each snapshot. Without its entry, the check of a snapshot loads a second state.
//   - disk-reserve: space for pruning on a full disk, in a node with an archive.
//   - epochs/: one proof for each epoch, fetched from peers. Those of another branch are renamed to *.foreign.
//   - pruned-contexts: 36 bytes for each pruned height, which identify the node's branch. The scrub derives them again.
//   - history-tree: package historytree, at 72 bytes a height. It is rebuilt from the log, peers and the archive.
//   - index/references/, statements/: packages referencetable and statements, which rebuild them.
//   - evidence/: logs with the framing of package records. Pending evidence comes back by gossip, and committed evidence from
//     the blocks. A seen statement is lost unless a block has it. A damaged file in forks/ still raises the alarm.
//   - archive-location, archive-damage: package archive. Without the first, the node cannot tell an unmounted archive from a new one.
//   - KEY_IN_USE: a second process has signed with the key. DERIVED_KEY: a devnet's validator has yet to start for the first time.
//
// # The log
//
// A file is named SEGMENT-LOGID.segment, and holds records of package records. It starts with a checkpoint record, which has the
// format version and locates all earlier heights. A sealed file ends with an index of its heights.
//
// After a crash, Open cuts the unsynced tail, in which nothing was confirmed. Damage to the very last synced records, together
// with a power loss, looks like such a tail. The node is then one with an old disk, which the restart fence covers.
package store
