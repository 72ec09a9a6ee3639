# Validators that return together

**Problem.** Each returning validator downloaded every missed block from the others. A site of 50 asks for 50 times the chain's bytes, from the uplinks that carry the live blocks.

**How we knew.** The load simulator cut off a site for 15 s: 64 validators, two to an uplink of 20 Mbit/s, 10,000 transfers a second, regional network, seeds 1 to 3.
The cut cost little. After the return, commits took up to 1.6 s, and every seed ended with unconfirmed batches.

| Build | p99, scaled to 60 s | Slowest | Sync bytes |
|---|---|---|---|
| Before | 3.7 s, or unconfirmed | Unconfirmed | 237 to 259 MB |
| An absent validator may take an absent parent, so a returning site has one root | 3.6 s, or unconfirmed | Unconfirmed | 241 to 250 MB |
| **Large blocks come from the parent in a relay tree** | **1.2 to 1.9 s** | 1.5 to 2.7 s | 152 to 181 MB, with those inside the site |

A parent serves a block as soon as it has verified its certificate, and otherwise answers that it is pending. One peer can hold up a catch-up for 4 s in sum.

**Wrong guess:** that the surplus roots were the cause. Removing them cut the entry nodes' traffic by a third, and left the collapse.

| Rejected on paper | Why |
|---|---|
| A fixed rate at each source | A site that is to gain on the chain still needs several times the chain's rate from each machine, and downloads time out |
| A fixed rate at the receiver | It slows a lone returning validator for nothing |

Without spare capacity, catch-up also pauses between blocks, but applies two an interval, and a source serves old blocks at a lower rate. The gain of these two was not measured.
With 200 validators on 32 cores, a restart of 50 still gave a p99 of up to 6.9 s in the following ten seconds (one run). Their start and their catch-up were not separated.

On 40 real machines at 100,000 a second, one run, each of the 20 s after four machines returned had a p99 of 1.5 to 1.8 s, against 1.3 to 1.6 s while they were away. State sync under that load was not measured.
