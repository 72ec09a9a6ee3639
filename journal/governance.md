# Votes, bonds and pending groups

**Problem.** Forty firms must change the rules without a trusted operator, with admin keys that stay offline, and without
slowing transfers. These choices were made by reasoning and are checked by tests; only the cost was measured.

| Question | Rejected | Chosen |
|---|---|---|
| How a firm votes | As a signer of one batch: all 27 signatures would have to be made within the reference window, two minutes. As one action a vote: the admin key goes online, and open proposals become state that any firm can grow | A signature over the proposal's hash, carried in one action |
| Replay of a proposal | A sequence number: enacting one proposal voids the votes on every other | A deadline, and the hash remembered until then |
| Signed bytes | JSON, which a person can read, but whose decoding would become a consensus rule | A binary encoding. The file is JSON, and the CLI prints what the bytes say. Titles are printable ASCII |
| The accused's vote | Leaving it out of the votes only: a firm with a third could never be penalized | Out of the total too. Such a proposal has no other change, or under two thirds of all power could pass anything |
| What a bond is tied to | The current key: rotation would escape | A tenure for each key and power, kept until the evidence registry has expired its last height |
| A bond that falls short | Removing its validators at the cutoff: one parameter change could hand the chain to a few firms | They stay until a vote |
| Funds of a pending group | Reserving them: a second balance in every leaf and in the transfer path | No reservation. A short account fails the approval, not the group |
| Expiry of groups | A sweep in each block | Derived from the parent's time when read. Time only rises, so the state is final |
| Opening balances in founding | One coordinator's file, with a salt seed that it chooses | A share from each firm; the seed is the hash of all parts |

**Signatures inside execution.** Votes and proofs of possession are verified while a block executes, outside
`max_block_signatures`. One limit for the block would let one firm starve governance, so each firm has 8 such actions a block.

**Wrong guess.** Scheduled stops were first enforced by every `chain.State`. Archive verification and balance queries
replay old blocks, and would have stopped at every past upgrade. Only the live replica enforces them now.

**Cost to transfers.** A transfer reads two firm statuses and the debtor's list of thresholds. Slices took 738 ns a transfer
with all actions in place and 707 ns before, one run each on a shared machine, which is within the noise. A block without
actions neither copies nor hashes the directory, except at a cutoff or a conviction.
