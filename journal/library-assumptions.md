# What the code assumes about its libraries

## Problem

A wrong assumption about a library passes every test that shares it. A model that had written none of the code read
each call against the source of the version in `go.mod`. The tests named without a package are in `crypto/libraries_test.go`.

## Mismatches

| Library | The code assumed | The source says | Change |
|---|---|---|---|
| curve25519-voi | A valid signature shows that the signer has the secret | ZIP-215 accepts keys of small order, for which 64 zero bytes sign any message. 32 zero bytes, a placeholder or an omitted JSON member, are such a key | Both verifiers refuse these keys; batch and single verification still agree. `TestEd25519KeyOfSmallOrderHasNoValidSignature` |
| `crypto/tls` | The same, for node keys | Go's Ed25519 accepts them too. An auditor key of zeros would have admitted anyone as a follower | The handshake refuses them. `p2p.TestHandshakeRefusesAListedKeyOfSmallOrder` |
| blst | `go build` is portable | On x86-64 the bindings define `__ADX__`. Without ADX the binary exits at start with a message | The documented installation and CI set `__BLST_PORTABLE__`. See below |
| minio-go | `NoSuchKey` from `StatObject` means that the bucket exists | Any 404 without a body becomes `NoSuchKey`, so a mistyped bucket was an "invalid" archive | `BucketExists` decides. `archive.TestMissingS3BucketIsNotAMissingObject` |
| Linux | `fsync` of a new file makes it durable | Its name needs a sync of the directory. Key files and the SDK's fork evidence had none; `config.toml` and devnet TLS files had no sync at all | `internal/base/privatefile`, and an atomic write of the config. No test cuts the power under these files |
| `net/http` | The operator listener is bounded | A server has no connection limit and, by default, no idle timeout | 128 connections and 30 s |

### The portable build

A module cannot set the C flags of a dependency. The options were a fork of blst behind a `replace` directive, which
breaks `go install` and every importer of the SDK, or a flag in the documented build. The flag costs nothing measurable.
Three alternating runs of `go test ./crypto -run '^$' -bench BLS -benchtime 200x -cpu 1`, on a shared machine with ADX:

| | Plain | Portable |
|---|---|---|
| Verify 200 signers | 1.97, 2.05, 1.85 ms | 1.92, 1.90, 1.76 ms |
| Verify 1 signer | 1.54, 1.45, 1.43 ms | 1.45, 1.50, 1.46 ms |

No processor without ADX was available. [An emulator](bugs/plain-build-needs-adx.md) shows the exit of the plain build. The product has since [left blst](bls-library.md).

## Assumptions that hold

| Library | Assumption | Checked by |
|---|---|---|
| blst 0.3.17 | Both pairing calls check the signature's subgroup and refuse a key of infinity. They skip a signature of infinity, which `parse` refuses first | `TestBLSSignatureOutsideTheSubgroupIsRefusedAloneAndInABatch`, `TestBLSKeysThatSumToInfinityAreRefused` |
| | A weight multiplies the signature and the hashed message. Ours are odd 64-bit numbers from `crypto/rand`, so a false batch passes with probability 2^-63 | `TestInvalidBLSSignaturesDoNotCancelInABatch` |
| | Bulk addition handles equal points, and starts goroutines only from 768 points | `TestBLSAggregationOfManyEqualPointsVerifies` |
| | Each running call holds an OS thread, beyond `GOMAXPROCS`, and takes about 72 KiB of its stack at most, [which musl's threads have](bugs/musl-build-overflows-stack.md) | `TestBLSAggregationFitsAThreadStackOf128KiB` |
| curve25519-voi | Single verification is cofactored, accepts non-canonical points and refuses an unreduced scalar, as [our batch equation](signatures.md) does | `TestEd25519BatchAndSingleVerificationAgreeOnEdgeCases`, `TestBatchVerificationEqualsSingleVerification` |
| hashtree-bindings 0.2.6 | It equals SHA-256 at every length and writes no further digest. No caller overlaps input and output. Its x86-64 routines take under 1 KiB of their 2 KiB frame. They come as a prebuilt archive, which `go.sum` covers. | `TestHashPairsEqualsSHA256AndStaysInBounds`, only on the instruction set of the machine that runs it |
| reedsolomon 1.14.2 | Above 256 shards it changes the code; a header allows 128, and no empty shard. Reconstruction detects no wrong shard, so the part's hash is compared | A test that was later removed with the library |
| Pebble 2.1.7 | Without a write-ahead log, a crash loses whole batches, newest first, and `Close` does not flush. Its docs call the option untested | `index.TestCrashLosesKeysAndTheirCoverageTogether` |
| | A merge operator must be associative and copy its operands; the minimum and the sum are and do | `index.TestFirstUseOfAReferenceWinsInAnyIndexingOrder` |
| | After `Fatalf` for a failed manifest write it returns the error, and `Close` still ends. `Open` flushes only if it finds a log file | `index.TestFullDiskStopsOnlyTheIndexUntilSpaceReturns` |
| Connect 1.21.1 | The read limit applies to each message and to error bodies. Unary interceptors do not see streams. The server's `ReadTimeout` does not cancel a call whose body has been read | Reading; `api.TestSubmitEnforcesRequestLimits` |
| minio-go 7.4.1 | An upload takes `io.ErrUnexpectedEOF` for the end of its content, so the writer sends another error | `archive.TestS3WriteOfSeveralPartsIsAtomic` |
| Linux | `fdatasync` covers the length, and `sync_file_range` without a wait flag consumes no error. After a failed sync the pages count as clean, so recovery writes the tail again | Reading; `store.TestCrashAtEveryWriteLosesNothingSynced` on a simulated disk |
