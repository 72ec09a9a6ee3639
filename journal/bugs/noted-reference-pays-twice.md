# A note that was attached to a number, or had a word like a month, paid again

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `1001-checked`, `1003_resend`, `INV-3 all set`, `INV-4 wired out` and `済INV-9` paid again.

**Cause.** The rule listed what makes a note, so every form that it lacked paid. A first fix added English participles and words such as `resend`, and left `1001-geprüft`, `INV-1-x`, `INV-4 went out` and a date beside a longer note open.

**Fix.** The rule now lists what may pay: whatever is added is a note [unless it counts](../rerun-and-truncation.md#notes-and-series).

**Cost.** `LOAN-9-secured` after `LOAN-9`, and `INV-1` after `1`, are refused if the accounts and the amount are equal. They have the bytes of a note. The test of series no longer expects them, nor `LOAN-8-x` or `LOAN-8 aluguel out`, to pay. Files with words in their references take longer.

**Test.** `TestAnyWordsAroundAReferenceAreANote` and `TestGeneratedSeriesIsNeverRefused` on generated inputs, `TestMarkedReferenceHasItsOriginal`, `TestChangedReferenceOfAPaymentIsRefused`.
