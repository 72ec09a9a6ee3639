# Changed references, reruns and truncated files

New inputs had beaten the file reader three times, each time after a fix that listed more bad forms. This design has one rule for each kind of fault.

## Changed references

| Option | Result |
|---|---|
| List more damaged forms | Failed three times. `PAID INV-1` and `2027-03-15` are also ordinary references |
| Refuse a new reference that pays the accounts and amount of a recent row | Refuses every recurring payment, and the index has no key for it |
| Widen the folding | It is a consensus rule, and cannot express "contains" |
| Derive the possible originals, and look them up with the row's terms | Chosen. A wrong guess costs a lookup, and refuses only if that very text has paid the same |

Where information is lost (rounding, `?`), no original can be derived, so the form is refused unless it is declared.

An unknown word after a day stands for each of the twelve months, which ends the list of locales.

- An original that failed, expired or was cancelled refuses nothing, because a new reference is the documented retry.
- An original that is in the same file, with the same accounts and amount, refuses nothing. Otherwise a crash between the two rows would block the rerun.
- There is no flag to override the refusal. The reference is unused, so the desk can choose another.
- Not found: a note that was removed, one that only counts, and an edit inside the reference.

## Notes and series

`1001-geprüft` is a note and `LOAN-9-secured` a further payment, and nothing but their meaning differs. So one of the two answers is wrong under any rule.

| Option | Result |
|---|---|
| List what makes a note: status words, participles, a space before the word | The first two versions. Each new language or separator paid twice |
| Refuse whatever contains a paid reference | Refuses `RENT 2` and `INV-1 Feb`, in every month |
| Let time decide: a recurring payment comes days later | So does the rerun of a file that a desk has ticked off. Not built |
| List what makes a series, and refuse the rest | Chosen. A gap in the list costs a refusal with a remedy, and no money |

A series counts. An addition of only counters pays. One with a word pays if it is number 2, or if the same text with the previous counter is used, which the ledger shows. Status words remain only to split `PAIDRENT`.
The generated test found a hole in a first version, which took no number after a joined counter for an original, as in `went out-1001`. Now only one or two digits are excluded there, as the `01` of `RENT-2027-01`.

A date beside a description has about 70 spellings. Each 10,000 rows look up 50,000 of those, which covers two years of distinct dates; one hit refuses the whole file.

Every reference with a word now has originals. That broke the rerun of a paid file on a chain before protocol 3, which answers only for used references. So a row's own reference is looked up first, and a used one needs no originals.
Seconds for 100,000 new rows, with four validators and the client on two cores of a machine with a load of 70, old and new alternately:

| References | Before | After |
|---|---|---|
| `INV-1000123` | 2.04, 1.77, 1.79 | 1.98, 2.04, 2.00 |
| UUIDs | 1.56, 1.51, 1.65 | 1.67, 1.63, 2.40 |
| `Salary Anna1 S123 Smith 2027-02-01` | 3.97, 3.78, 2.96 | 9.15, 7.94, 8.10 |

An earlier series, without the lookup of the own reference, had 1.28, 1.82 and 1.06 s against 1.82, 1.96 and 1.92 s for the first row.

## Reruns after names have changed

A rerun resolved defaults, BICs and agents first, and repaired some conflicts afterwards. Now a row takes the accounts of its first use if everything that the user stated agrees,
and the SDK's ordinary comparison does the rest, also for groups.

A lookalike under a changed default needs a lookup without the credit account. Listing the payee's accounts is not permitted, and would be unbounded. A query without any terms
needs several answers. So `CheckReferences` takes *payee terms*: a hash of the debit account and the amount, beside the payee's firm, in a range that no other terms have. The node compares that firm with the owner of each lookalike's credit account, and the client does so again.
The tables already find every lookalike by its fingerprint, and read the outcome to confirm it, so no stored format changes. The reference window has no such key, so the node waits for its index.
A node of 0.5.0 answers such a query for the identical reference only, so [its "unused" does not count](bugs/old-node-ignores-payee-terms.md). The reference file of a predecessor chain has no such key either.

The gateway looks up only after a refusal or a conflict, and before a return, so that an ordinary message pays for no further round trip.

## The end of a file

The rule is that no accepted prefix of an accepted file changes a row or splits a group, trade or cycle. An empty line can mark an end only if no valid file has one inside a unit.
Python on Windows writes one after every row, so the marker is more empty rows than the fewest before any row.

`no_final_line_end` could not be kept for a last column that decides the payment. A lookup of the prefixes of the last reference finds a cut copy that paid first,
but refuses `RENT-10` after `RENT-1`, and nothing finds the whole reference from a cut one. Comparing its length with the other rows' fails at `INV-1000`. Neither was built.

Of 258 generated variants of four sample files, the 126 of payment files are accepted or refused as before. Six of a trade and a cycle file are newly refused: those with an empty row inside, or without the final empty line.

## Cost

200,000 rows, four validators of 0.5.0 on a shared machine with a load of about 60, old and new client alternately. Seconds of wall time:

| References | 0.5.0 | Now |
|---|---|---|
| `INV1-123`, which have no original | 1.63, 1.91, 1.65 | 1.66, 1.90, 1.66 |
| Numbers, which have two | 1.43, 1.36, 1.32 | 2.05, 1.73, 1.73 |
| Rows to `default` | 1.21, 1.74, 1.82 | 1.79, 2.26, 2.41 |
| Their rerun | 1.95, 2.48, 2.19 | 3.04, 3.37, 4.00 |
