// Package archive copies sealed history to a directory or an S3 bucket, serves it back, verifies it and
// restores a node from it. An archive is not trusted: everything that is read from it is checked against
// the genesis. docs/storage.md describes its operation.
//
// # Objects
//
// Integers are big-endian, and docs/formats.md defines headers, blocks and certificates.
//
//   - archive.json: the [Manifest]. If it is lost, the writer rebuilds it from the names of the other objects.
//   - genesis.json, accounts.zst: the genesis and the compressed accounts file.
//   - segments/FIRST-LAST.segment: Zstandard frames of whole heights, a frame with all headers and the last commit certificate,
//     then a table, its length (4 bytes) and its SHA-256. The table has the version (1), the first height (8) and, for each
//     frame, its height count (4; 0 for the headers), length (4) and SHA-256. Version 1 has no frame of headers.
//   - references/LOG/INDEX.shard: the sealed MiB with that index of a reference log, for each firm that the writer indexes.
//     LOG is the firm's number, followed by "-legacy" for the heights before protocol 4, whose last shard is shorter.
//   - epochs/EPOCH.proof: the version and the epoch's cutoff proof.
//   - snapshots/HEIGHT.zst: the compressed state after that height.
//
// A height is its header, commit certificate, block, results, next context and confirm certificate. If that certificate could
// not be collected, the next height's commit replaces it.
//
// # Repair
//
// The scrub, [Verify] and [Rebuild] take the objects from listObjects. Only the writer repairs: after a failed read, in its scrub, or
// when another node names a damaged object. It writes a segment again from the log, the segment's intact frames and peers, and a shard
// from its reference log. It removes an invalid snapshot from the manifest, so that replays start from an earlier one. It never replaces
// a certified block of another branch.
package archive
