# A plain `go build` exits at start on a processor without ADX (open)

**Found by** a model review of [library assumptions](library-assumptions.md#the-portable-build).

**Symptom.** Under `qemu-x86_64 -cpu Nehalem`, `zuvaro` prints `Caught SIGILL in blst_cgo_init` and exits with 132.

**Cause.** blst's Go bindings define `__ADX__` on x86-64, and check for it in a C constructor, before any Go code runs.

**Why it is open.** A module cannot set the C flags of a dependency. A fork behind `replace` would break `go install` and would not reach importers of the SDK.
The documented installation sets `__BLST_PORTABLE__`.

**Test.** `TestPlainBuildNeedsNoADX` is expected to fail. It reads the flags of a plain build, and runs no emulator.
