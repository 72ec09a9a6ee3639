# Shares by weight

**Problem.** Under `resource-exhaustion`, honest transfers waited 45 s. With equal shares, the largest honest firm had a fortieth of a full block and of a root's window.
Its bundles aged, so its admission window fell from 175,000 work to under 2,000, and the attackers, who ignore theirs, took what it freed.

**Design.** A firm's weight is its part of the power, plus a quarter of an equal part. While most of its recent rows fail, the weight is an eighth of that, and it can fill only half of what is free.

| Run, at 15,000 honest and 75,000 failing rows a second | Equal shares | Weights |
|---|---|---|
| Simulated, 40 validators on 10 cores, two seeds: p99 | 3.0 s; unconfirmed | 1.17; 1.15 s |
| 40 processes on 6 contended cores, one run | Unfinished after five minutes | p99 2.97 s, slowest 5.15 s |

Those runs let failing firms fill two thirds of a block. The two parts of the design were not measured separately. By arithmetic, power alone is not enough: the largest firm sends 23% of the rows with 11% of the power.
Weights from past use were rejected on paper, since an attack can start with the load, and they drift to equal shares.

## Limits

- An attacker whose rows succeed gets its power's share, and an honest firm that needs more than its own then waits.
- A block owes each firm one offered bundle of up to 2,048 work, whatever its weight.
- `mixed-attacks` with 200 validators on 32 cores had a p99 of 7.8 s (one run). In the simulator, at 72% of the capacity, each censored height left a backlog that the next ones could not drain.
- A burst of four times the load still had a p99 of 11.1 s there. A profile of 40 validators is flat: the account tree takes 13%, execution 13%, decoding 12%, signatures 8%, statements 7% and pairings 6%. Nothing of it was removed.
