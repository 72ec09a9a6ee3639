# An SDK that survives `go mod vendor`

## The problem

`go mod vendor` copies only directories that hold an imported Go package. Two dependencies of package `crypto` keep needed files elsewhere:
blst its C sources and headers, and hashtree-bindings its prebuilt archives. So a vendored program that imported the SDK did not build.

A model review also suspected hashtree on arm64. The disassembly confirms it: the Go wrapper reserves 2,048 bytes but, unlike that for x86-64,
does not move the stack pointer to their top, and `hashtree_sha256_neon_x4` starts with `sub sp, sp, #1024`. That is more than Go leaves below a frame.
It affects processors without the SHA-2 extension. Nothing was run on arm64.

## Options for BLS

| Option | Result |
|---|---|
| Blank imports of blst's directories | Impossible: its `src/` has no Go file. 0.3.17 was the latest version |
| A copy or fork of blst | Outside code to maintain, and a `replace` does not reach importers |
| gnark-crypto everywhere | As fast, and would also end the need for ADX. But its scalar multiplication does not run in constant time, and a validator signs several times a second while peers can time it |
| **gnark-crypto by default; blst in every program that executes blocks** | Chosen. Validators keep exactly their library. A client only verifies. The cost is a second implementation of about 120 lines |

Microseconds on one Xeon core, lowest and highest of three runs of `go test ./crypto -bench BLS`:

| | blst before | blst behind the interface | gnark-crypto |
|---|---|---|---|
| Sign | 181, 182 | 184, 185 | 173, 176 |
| Verify one signer | 1,041, 1,044 | 1,044, 1,086 | 985, 1,004 |
| Verify 200 signers | 1,240, 1,241 | 1,241, 1,252 | 1,222, 1,236 |

Every test of package `crypto` runs with both libraries, and `TestLibrariesAcceptAndReturnTheSameBytes` compares them on valid and malformed
encodings. It found that the first key derivation lacked the zero byte after the seed. gnark-crypto stays at 0.21.0, because later versions raise the required Go version.

Validators have since [moved to gnark-crypto too](bls-library.md).

## Options for Merkle nodes

gohashtree is Go assembly, and took the same 64.5 ns a node as the bindings in three runs each. It is used on x86-64. Its arm64 routine stores at
the stack pointer, where Go keeps the return address, so all other processors use `crypto/sha256`. Their speed was not measured.
