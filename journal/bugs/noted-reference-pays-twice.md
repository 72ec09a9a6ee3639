# A note that was attached to a number, or had a word like a month, paid again

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `1001-checked`, `1003_resend`, `INV-3 all set`, `INV-4 wired out` and `済INV-9` paid again.

**Cause.** Every word that is joined to a number counted as a code, `set` and `out` as months, and a word did not end with its script.

**Fix.** Partial. An English participle, or a word such as `resend` or `copy`, is no code, and no `set` or `out` after it is a month. Chinese and Japanese script ends a word.

**Still open.** `1001-geprüft` has the form of `1001-Miete`, and `INV-4 went out` that of `INV-4 aluguel out` (October's rent). Taking every joined word for a note refuses `INV-1` and `PAY-1` after `1`, which the test of series requires to pay. Letter case does not separate them either: `CHECKED-1002` is a note and `1001-fee` a further payment. Only the meaning does, so these pay.

**Cost.** `FIXED-1` is refused after `1` has paid the same accounts and amount.

**Test.** `TestMarkedReferenceHasItsOriginal`, and the expected failure `TestUnknownWordAtANumberHidesIt`.
