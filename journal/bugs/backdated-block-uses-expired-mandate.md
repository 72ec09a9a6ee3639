# A backdated block charged a mandate that had expired

**Found by** a model tester of other testers' leads.

**Symptom.** After a stall, a faulty house gave its block the parent's time plus 1 ms. Its cycle took 900.00 of a payment that was sent 31 s after the mandate's expiry.

**Cause.** Validators refuse a new block that settles something past its deadline by their clocks, but only instructions and batches counted as having one.

**Fix.** The expiry of each mandate that a block charges is one of its deadlines. While an instruction is queued, the earliest expiry of any valid mandate is the lower bound, and if that is overdue the validator
runs the closing step before it votes. Execution, and a block with a polka or a certificate, consult no clock, so no block's meaning changes.

**Not taken.** Keeping mandates within the [horizon](../../docs/protocol.md#deadlines) out of a block would change execution. It is not needed: a block with the real time ends the cycle as `no_mandate`, so no later round repeats the refusal.

**Cost.** One pass over the mandates for each checked block while an instruction is queued. A faulty validator that every quorum needs can no longer end the stall with its backdated block. The tester's script relied on that,
so its copy resumes the second honest validator after 40 s; release 0.5.0 still fails that copy.

**Remains.** The day of a mandate's cap is that of the parent's time, so the first block after a stall across midnight charges the earlier day.

**Test.** `TestOpenDeadlineOfABlockIncludesTheMandatesThatItCharges`.
