# Two mirrored groups that were pending at the upgrade both settled

- **Symptom.** In protocol 3, two firms each post the legs of one trade. Protocol 4 refuses such a second post, but both old groups stayed pending, and each firm's approval of the other's paid the trade again.
- **Fix.** The block that starts protocol 4 compares the sorted rows of all pending groups. Of the firms that have posted the same rows, the one with the latest deadline keeps its groups, and the others' expire with receipts.
  The latest deadline, so that a group that is about to expire displaces no live one. A poster must own an account of its group, so no outsider can end one this way. It reuses the flag of the groups from before protocol 3, so no format changes.
- **Cost.** Two real trades with equal legs, posted by different firms, lose one post. It moves no money, and can be posted again.
- **Rejected.** Expiring both ends a trade that nobody meant to end. Ending the twin when one settles needs a search in every approval, for ever. Advice to withdraw one first was no fix.
- **Not covered.** A twin that settled before the stop. Its mirror is then a new trade to the ledger, as it is in protocol 4; only trade ids tell those apart.
- **Tests.** `TestMirroredGroupsThatArePendingAtTheUpgradeSettleOnce`, and `.ci/upgrade.sh` with the real 0.4.0.
