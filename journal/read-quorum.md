# Reads that one firm cannot falsify

## Problem

A read took the first answer of any trusted node. A test that changes each field of each response, on the nodes of one firm
that answer first, got a wrong answer or an error for 270 of 798 lies: a false balance, a missing feed or statement entry,
another paying firm, a false "not found" or an old state.

## Options

| Read | Option | Result |
|---|---|---|
| Current balances | Two firms give equal answers | Not built. Under load they answer at different heights, and nothing pins a current read to one |
| | One account proof for each account | Not built. By count, 20 hashes for each of a million accounts are 640 MB |
| | **Range proofs, and the highest height of two firms** | Chosen. Any pair of honest answers decides. Adjacent accounts cost 17 bytes each |
| Past balances | A proof | Only as a fallback: it costs a statement node a replay |
| | **Equal answers** | Chosen. The height is fixed |
| Statements | A proof of completeness | Not built. Balances prove only the sum, and two omitted entries can cancel. A hash chain for each account would add a hash to every transfer on every validator |
| | **Equal pages** | Chosen. The client first fixes the last height with a current read |
| Feed | Equal pages | Not built. A page ends after 0.5 s of scanning, so honest pages differ |
| | **The longest page that a second firm's page starts with** | Chosen. A firm could stall that with empty pages, so after unequal pages the client waits up to a second for a third firm |
| Governance, groups | A proof | Not built. The directory is one hash, and parts of it are private |
| | **Equal content, lowest height** | Chosen. Equal heights would fail between a near node and a distant one with short blocks |

An own node answers alone and without account proofs, so a firm's usual read costs what it did.

## Cost

`GetAccounts` for a million accounts, on four validators and a 32-core machine that other jobs overloaded; alternating runs:

| Source | Seconds |
|---|---|
| An own node, no proof | 1.7, 1.5, 2.6 |
| Two other firms, accounts in the order of the tree | 2.7, 1.9, 3.2 |
| Two other firms, shuffled | 13.8, 15.7, 15.1 |

The benchmark's ids are shuffled, and with 1,500-byte packets that case took 15 to 60 s. So the client now sorts the ids,
asks the nearest nodes, and overlaps eight requests.

## Wrong guess

A receipt seemed to prove a lookup by reference. A posted group shares its reference with its rows, so one firm could
show the posting, or another row, of a settled trade. Those outcomes now need a quorum.
