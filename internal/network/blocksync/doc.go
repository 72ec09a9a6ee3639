// Package blocksync brings a node up to date from its peers and serves peers that are behind: catch-up by blocks, state sync
// by snapshot, backfill of history, the transfer of reference shards, the read barrier and the subscription of followers.
//
// Peers are not trusted. A height that a peer claims only makes it a candidate source; the target moves only on a verified
// commit certificate, and nothing is applied or stored before it is verified. Sources are drawn by power, so faulty
// validators get a minority of the requests however many they are.
//
// # Traffic
//
// All chunks for other machines leave at the one rate of uplinkBudget. Snapshots, and the blocks of a longer catch-up, come chunk by
// chunk from several peers, among them the validators of the same site that need them too; see sharingGroup. Any other object, and
// one whose shared download has failed, comes whole from one source, which is then answerable for it.
//
// # State sync
//
// A node with a block installs a snapshot only with a proof that the snapshot's history root extends its own. Every node
// keeps the Merkle tree of all block hashes, which is never pruned, to serve those proofs. A faulty quorum can still certify a
// snapshot with a false history. Backfill then fails where the branches meet, and raises the fork alarm.
//
// A faulty quorum can also serve a forged cutoff header to a node that has not reached that cutoff. So a node accepts nothing
// whose certificate was verified under another set than its own context names. When it commits its own cutoff, it reports the
// pair as a fork, and renames the forged proofs to epochs/*.foreign.
//
// # Shards and backfill
//
// Shards are imported from the end of a reference log: the certified state has the digest of that end, and each shard gives
// the digest before it. No state commits to the references from before protocol 4. For those a node accepts the digest that
// its own firm names, or firms with over a third of the power, and otherwise builds the log from blocks.
//
// A node that prunes backfills only the retained heights, and skips older ones as it verifies them in its archive.
package blocksync
