# One firm's attestation requests blocked other firms' payments

- **Found by** a model tester of the attestations, on real processes.
- **Symptom.** 32 follow keys of one firm kept requests open at every validator. A group of two other firms, and a row of a firm whose node was down, ended as `unknown` with `NODE_BEHIND`.
- **Cause.** All peers waited for two lookup slots in order of arrival, for at most 2 s, while each key had its own queue and rate. A post counted as one row and made 17 queries.
- **Fix.** A firm's validators share one queue and rate, and its followers another. `fairshare` divides the slots between the firms, with all followers as one more tenant,
  because colluding firms can form many follower groups. An action counts 17 queries, and a malformed request is charged as a full one.
- **Cost.** All validators of a firm together get 50,000 queries a second and one slot of an answering node. A request holds 240 actions.
- **Test.** `TestFollowersOfOneFirmShareOneQueue`, `TestNeitherFollowersNorOneFirmOccupyAllLookupSlots`, `TestPostedRowsCountTowardTheQueriesOfARequest`.
