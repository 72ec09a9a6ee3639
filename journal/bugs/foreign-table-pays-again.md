# An intact index file of another history paid rows again

**Symptom.** A fault test copied one table of another devnet over the table with the same name. 1,048 of 3,000 old rows and 178 of 500 lookalikes paid again through that node, which stayed ready.
The tables were 20 minutes old, and no release had them.

**Cause.** A block's checksum covered the table's number, and numbers counted from 1 on every node. All tests of damage had changed bytes; none had swapped in a file that is valid in itself.

**The same kind.** A full page of a log is checked against its own two hashes, so a log file of another history passed too, unless it held the open page. It gave a miss in two ways:
a table named a page that lacked the key, or a lost table was built again from those pages.

**Fix.** A table's number is random, and only the manifest has it. A page that lacks a key which a table has for it is an error. A table is built only from pages that lead to the hash at the start of
the table above it, or to the head. Either failure empties the log, since nothing shows which pages are right. `TestIntactFileOfAnotherHistoryIsNeverAMiss` failed before the fix.
Putting the chain id into the page hashes would not have been enough: two devnets of one genesis, and two branches, share it.
