# Without a quorum, a shortened reference check never reached its later references

- **Found by** a model that read [the fix for slow uplinks](slow-uplink-file-never-finishes.md). Another reproduced it on real processes.
- **Symptom.** Only one other firm's node ran. Of 4,000 rows the last 200 had paid, and their receipts settled them on a fast link. At 256 to 2,000 kbit/s, all were `unknown` after 25 s.
- **Cause.** On a full uplink, each retry sent the same first references, which only a quorum could decide.
- **Fix.** A retry after a missing quorum takes the next references. There it accepts only used ones, so that no row is signed before an earlier one.
  All 200 then settled within 25 s at 1 and 2 Mbit/s, and within 100 s at 256 and 500 kbit/s.
- **Failed attempt.** Returning to the first reference after any other error. The link is found full again and again, which cancels lookups, so none settled at 1 Mbit/s.
- **Cost.** One wasted small lookup when the quorum returns.
- **Limit,** from reading. A group with used and unused references among the first ones restarted the check there, until [a later fix](mixed-group-blocks-paid-rows.md).
- **Test.** `TestShortenedReferenceCheckWithoutAQuorumReachesLaterReferences`.
