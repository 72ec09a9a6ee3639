# The desk's commands

This entry was written afterwards, from the commits and the author's record of the checks. Neither lists rejected alternatives, so it has none.

## Problem

The ledger had gained [instructions](instructions.md): waiting rows, trades and clearing cycles. Until then a row's first answer was final. Now a command can return while
money may still move, and a desk decides by its answer whether to pay again.

## Design

- **The payment file stays the interface.** The columns `credit_firm`, `deadline`, `wait`, `reserve`, `net_group`, `end_to_end_id` and `message_hash` set a row's options, and trades and
  cycle positions are files too. The cost is an upgrade step: an export with one of those column names in another meaning needs `--ignore-column`.
- **Exit status 3 means open**: not settled, and not failed. Scripts have to learn it.
- **A rerun is the way to learn the state.** It pays nothing twice, and replaces an open result by its end.
- **`trade affirm` takes a new reference for each affirmation.** That is safe, because it is the [trade id](trade-ids.md) that settles only once.
- **`cycle submit` refuses a position whose account does not exist, or has another owner or asset.** A rerun cannot find any of those changed.

## What the first version got wrong

| First version | Change |
|---|---|
| A cancellation that found nothing open said `not_found`, which can mean settled, ended otherwise, or not arrived yet. The help sent the desk to `transfer get` | The command looks the reference up itself, and says how it ended. Exit status 0 means withdrawn, now or earlier (`902d2691`) |
| `transfer get` did not tell an open reference by its exit status | It exits with 3 (`902d2691`) |
| `trade affirm` looked a trade up under the id as typed. Lookalike ids match, but a lookup is exact | It uses the firm's own spelling (`8339208b`) |
| A rerun of a post [misstated its position](bugs/post-rerun-misstates-position.md) | It reports that of the receipt that it has, which is the first leg's (`4b9b5f37`) |

A further change, which looks each affirmed trade up only once, ran in the settlement-day example, but was neither timed nor merged.

## Checks

Four validators, 40 firms and 1 s blocks, before the ledger's later changes.

| Check | Result |
|---|---|
| 20,000 payments, each firm funded with its net debit; seeds 1 to 3 | 100% settled in each |
| The same with 0.5% funding | 66.71%, 63.76% and 66.73%. The final balances agreed |
| A ring of 40 with an older row that cannot be funded | It settled in one block |
| A cycle of 120 positions with one short member | The member was named, and no balance changed. It settled in the block of the top-up, and a rerun changed nothing |
| Two files of 10,000 trades | 9,900 settled, and the other 100 were explained and then affirmed once. New references for them were refused. About 5 s a file |

## What waiting rows cost the others

`bench generate --wait-share` adds rows that precede their funding. At 15,000 transfers a second, with four validators on three shared cores, the p99 of the other rows was:

| Run | Without waiting rows, ms | With them, ms |
|---|---|---|
| 1 | 1,066 | 1,110 |
| 2 | 1,062 | 1,140 |
| 3, which overlapped other runs | 1,110 | 1,250 |

Only 23% of the rows really waited in these runs. The generator then got more empty accounts (`23906ab6`), and 29% waited; one profiled run of that had 1,177 ms, with no paired baseline.
[docs/performance.md](../docs/performance.md) has the current figure.
