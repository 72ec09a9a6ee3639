# A plain `go build` exited at start on a processor without ADX

**Found by** a model review of [library assumptions](../library-assumptions.md#the-portable-build).

**Symptom.** Under `qemu-x86_64 -cpu Nehalem`, `zuvaro` printed `Caught SIGILL in blst_cgo_init` and exited with 132.

**Cause.** blst's Go bindings define `__ADX__` on x86-64, and check for it in a C constructor, before any Go code runs.
A module cannot set the C flags of a dependency.

**Fix.** The product [no longer links blst](../bls-library.md). The same command now runs with `-cpu Nehalem` and `-cpu qemu64`.

**Test.** `TestPlainBuildNeedsNoADX` reads the C flags of everything that the commands link. It runs no emulator.
