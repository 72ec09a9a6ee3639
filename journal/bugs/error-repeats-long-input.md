# An error could repeat megabytes of its request

**Found by** a model tester of the decoders, by reading.

**Cause.** Some errors quoted an input without a width. The SDK reads at most 32 KiB of an error, so it would also have lost the code.

**Fix.** Every error of the API has at most 2,000 characters. The errors for a name, an asset and an enumeration quote 80, because commands print them too.

**Test.** `TestErrorDoesNotRepeatALongInput`. Its two evidence files already got short errors; only its check of the general bound fails without the fix.
