# A rounded reference paid again in a number format

**Found by.** A model tester of the desk's commands.

**How it showed.** `202701100000123000.00` paid after `202701100000123456`, as did grouped and zero-padded forms.

**Cause.** The rounding check accepted only bare digits.

**Fix.** It first reduces any integer format to its significant digits. A file is also refused for what a float64 prints from 2^60 on. A first threshold of 2^56 refused the honest `202701100000123456`, which is a multiple of 32.

**Cost.** A genuine number of such a form needs an apostrophe.

**Test.** `TestRoundedAccountOrReferenceIsRefused`, `TestCheckDamage`.
