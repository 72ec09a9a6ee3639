# Invalid votes around an equivocation hid it (partly fixed)

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** A validator sent two conflicting prevotes of a round that consensus never reached, between 3,000 invalid ones on each
side. The offense was not committed. After an earlier flood, 100 on each side delayed it by 68 heights.

**Cause.** A peer has a small budget of signature checks, a full queue drops its middle, and a full consensus inbox dropped votes unread.

**Fix.** The `floodLog` keeps each peer's statements of the last 4 s beside its queues, also those that the inbox refuses. After one invalid
signature, all that the peer sends in its own name is verified, under a budget that all peers share. On four processes the two floods
above were then convicted after 6 and 2 heights (one run each).

**Cost.** Faulty peers together can make a node do 8,192 checks at once and 256 a second, as anonymous API callers already could, and hold
131,072 statements. The checks have the lowest priority of the one background job.

**Test.** `TestInvalidVotesOnBothSidesHideNoEquivocation`, `TestDebtOfAnEarlierFloodHidesNoEquivocation`, `TestFullConsensusInboxHidesNoEquivocation`.

**What remains** is an assumption. `TestEquivocationBeyondTheCheckBudgetCommitsOnceItIsSubmitted` has 20,000 votes on each side, and a pair that an accomplice relays among
forged votes. Finding two valid signatures among N takes up to N checks, the sender chooses N, and batch verification cannot help where
nearly all are invalid. So no budget keeps the 20 heights for every message that reaches a socket. Such a pair harms no block: a vote that
counts in a certificate is verified with it, and the steps that consensus can reach have reserved slots.

| Other option | Result |
|---|---|
| Also verify what a peer sends in others' names | Built, and it found the accomplice's pair. But 400 forged votes then cost 233 checks, and `TestForgedVotesNameNobodyAndMaskNothing` allows 40 |
| Stop reading the link while a backlog waits | Not built. It checks no faster, and the sender's queue or its 4 s link timeout then drops the pair. A pair after a long flood, which is found at once today, would wait behind it |
| The node key signs each vote message, and an invalid vote is a class of evidence | Not built. It convicts the flooder of another offense, and the equivocation stays uncommitted. It adds a signature and its check to every vote, and a class that earlier verifiers refuse |
