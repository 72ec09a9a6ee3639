# Each key of a token sent a refused PIN once more

**Found by** a model tester of the decoders, by reading; SoftHSM then showed it.

**Cause.** Each key remembered the PIN that the token had refused. After a change of the PIN, a program with three keys could use up three attempts, and lock the token.

**Fix.** The keys of a token share the PINs that it has refused since its last login, and log in one at a time. The first version kept only the last, and a model reviewer noted that two keys with different old PINs would then send them in turn. The search for a key also asks again after one object, because `C_FindObjects` may return fewer than match; SoftHSM does not, so that has no test.

**Test.** `TestKeySignsAfterItsSessionEnds`.
