# Payment files: a declared layout

**Problem.** Release 0.4.0 classified each extra column by regular expressions on its name. It paid rows flagged `X` under `Payment block ID`,
and accepted only 29 of 115 common extra columns, where 0.3.0 accepted 100. Each fix of one side had worsened the other. It also paid a row
again after `#` was put before it, paid a cut 1250.00 as 12.00, and joined all rows with the label `-`.

In each case two files with different meanings have the same bytes. Earlier entries concluded that no reader can do better. That was wrong: a reader
can refuse both until it is told which one the export writes.

| Option | Result |
|---|---|
| More name patterns | Rejected: `Credit note` is a flag in one export and a text in another |
| Refuse every doubtful file | Safe, but an export without a final line end would need editing every day |
| Refuse, and print the declaration that decides it | Chosen. `TestFilledColumnIsRefusedUntilItIsDeclared` and its neighbors parse the printed config line, and pay with it |

## Decisions

| Question | Choice | Why |
|---|---|---|
| Columns that need no declaration | Exactly `memo` and `description` | "Has memo in its name" would pay `Credit memo` = `Y` |
| What may be a comment | All before the first letter or digit of a row, or `REM` | A list of markers is never complete. A literal marker must equal the whole run, so `##1234` stays refused |
| Where comments are skipped | Before the CSV parser | `#"INV-1",…` is not valid CSV, and `csv.Reader.Comment` is one character |
| A missing final line end | Refused only if the last cell can be the start of another valid one | A closing quote does not end a text: it may be half of `""`. `1.25` may start `1.250,00` |
| A final group | Needs more empty lines after it than any group has inside, or a control total | One empty line proves nothing in a file with CR CR LF line ends |
| `4,75` before another column | Refused if the joined amount fits the asset and the shifted cells parse | The decimal separator of other rows says nothing about a row typed by hand, so it has its own declaration |
| Over 64 lookalikes of one reference | A warning, and further passes while each answers a row | A refusal would force a desk to change references, which is how rows are paid twice. With the warning alone, 11,968 of 24,000 rows stayed `unknown` |

`TestNoTruncationChangesAPayment` cuts 32 forms of one file at every byte.

## Cost

A dry run of a million rows, on 2 cores of a loaded machine, in four alternating pairs each:

| Version | Seconds | 0.4.0 beside it | Peak MiB | 0.4.0 beside it |
|---|---|---|---|---|
| Lookalikes counted in a map | 2.50 to 3.14 | 2.14 to 2.68 | 358 to 382 | 293 to 345 |
| Counters by hash first | 1.95 to 1.99 | 1.81 to 1.89 | 362 to 386 | 313 to 350 |

The guess that the map explained the added memory was wrong: only the time fell. The cause of the memory was not isolated.

## What remains

A declaration is believed. With `no_final_line_end`, a cut last reference is paid. With the literal marker `#`, so is `#INV-1` after `INV-1`.
A marker in a later column, or a word such as `PAID` before a reference, is a changed reference, and so a new payment.
`'INV-1` keeps its meaning as a spreadsheet's text marker: it is a lookalike of `INV-1`, so the two never both pay.

Two exemptions of the first version were wrong, and an independent test found both. `REM` was a marker only before a space, to spare
`REM-1`, so `REM:INV-1` paid again; now any character that ends the word belongs to the marker, and `REM-` can be declared literal.
A space after the comma was taken as proof of two cells, so `4, 75` paid 4.00; now only quotes around the amount prove that.

A second independent test found four more, each a guess that had survived:

| Guess | Counterexample | Now |
|---|---|---|
| Digits before a word of over three letters start a memo | `4,75 Euro` paid 4.00 | Only an ordinal suffix is exempt. `500,3 chairs` needs `fixed_cell_count` |
| A fraction longer than the asset's is no fraction | `4,7500` from a four-place export | Trailing zeros do not count |
| Any later row may decide the decimal separator | `1.250` KWD paid 1250 in the whole file, and 1.250 in a cut copy | A later row cannot override the default |
| Every marker is a line comment | With the advised prefixes `/*` and `*/`, the rows between them were paid | A block opener is never skipped |
