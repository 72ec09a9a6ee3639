# While the archive was slow, an unrelated lookalike hid a payment to an earlier default account

- **Found by** a model tester of the fixes of payment files, on real processes. Release 0.5.0 paid twice too.
- **Symptom.** `0042` had paid another firm, and `000042` the payee's earlier default. With reads of 1.5 s, `42` to `default` settled again.
- **Cause.** After its timeout of 1 s, a node names its first candidate as unconfirmed, and the client lets the receipt decide. For payee terms every lookalike is a candidate, so a receipt with another payee decided nothing, and was read as "unused".
- **Fix.** Such a lookup fails with `NODE_BEHIND`, and the client asks again. A candidate whose spelling tag is equal stays unconfirmed, since its receipt does decide.
- **Not taken.** Letting the SDK refuse every unconfirmed answer: a scattered rerun of identical rows to `default` would never finish.
- **Cost.** One such row delays the others of its lookup while its block is unreadable.
- **Limit.** By reading, one lookalike in 4,096 has the same tag as the reference, and is still taken for the answer after a timeout. A node of 0.5.0 still names any.
- **Test.** `TestUnreadableBlockLeavesOnlyItsProbableDuplicateUnknown`.
