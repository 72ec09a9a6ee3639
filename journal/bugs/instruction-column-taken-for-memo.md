# A column with an instruction was ignored

**Found by** a model tester of the SDK and payment files; the free-text part was in the documents.

**Symptom.** Rows with `invoice_status` = `cancelled` were paid. So were rows with an instruction in a column of an unknown name.

**Cause.** A word such as "invoice" overrode the list of instruction names and the check of the cells, and a name on neither list was ignored.

**Fix.** A filled column is refused unless its name says that it is information. Instruction names override all such words but `memo`, and a flag is refused in every column without `memo`. Free text under an information name is still not interpreted: no program can decide what a note means.

**Cost.** A file with a harmless column of an unknown name is refused until the name has `memo`.

**Test.** `TestColumnIsIgnoredOnlyIfItsNameSaysThatItIsInformation`. `TestColumnThatSaysHowOrWhenToPayIsRefused` had accepted `no` under `Notes`, which is now refused.

A model tester of the clients found the same fault under an empty header cell, where a note got no warning either; the same rule refuses it.
A model tester of the fixes found `Trade ID` refused, so any name that ends in "id" or "number" now counts as an identifier.
