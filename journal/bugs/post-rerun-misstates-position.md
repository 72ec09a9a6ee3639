# The rerun of a post gave the post's position as that of the settlement

- **Found by** a model tester of the commands.
- **Symptom.** After the last approval, `group post` printed `settled at` with a position at which no money had moved.
- **Cause.** A repeated post has [its own receipt and the group's present status](settled-group-reported-pending.md), and the text joined the two.
- **Fix.** It prints `settled; the post is at`. In JSON, `position` remains that of the receipt. That costs nothing.
- **Test.** `TestRerunOfAPostKeepsTheFinalReceipt`.
- **Later.** The SDK now answers a rerun with the receipt of the group's first leg, which made `the post is at` false in turn. The command uses those words only for the post's own receipt, and keeps a valid `--receipt` file of that position.
