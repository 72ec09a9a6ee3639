# `transfer get` called a paid reference unused

**Found by** a model tester of the commands, on real processes.

**Symptom.** A cell with a decomposed `ü` paid, and the lookup of the same text said "has not used".

**Cause.** The file reader normalizes and trims a reference, and drops a marking apostrophe. The lookup did not.

**Fix.** Before "not used", the command also looks up `tablefile.ParseReference` of the text. It costs one more read.

**Test.** `TestQueryCommands`.
