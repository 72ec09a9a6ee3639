# Open: invalid votes around an equivocation hide it

**Found by.** It is a documented limit. A model tester of accountability reproduced it.

**How it showed.** A validator sent two conflicting prevotes of a round that consensus never reached, between 3,000 invalid ones on each
side. The offense was not committed.

**Cause.** A peer has a budget of signature checks, and a full queue drops its middle.

**Fix.** None in this protocol. Finding two valid signatures among N takes up to N checks, the sender chooses N, and batch verification
cannot help where nearly all are invalid. A larger budget only moves the limit, and gives every faulty peer that much processor time.
Closing the link at the first invalid vote convicts nobody more. The flood itself must become an offense: with each vote message signed by
the node key, one invalid vote is evidence. That needs a new evidence class, and so a new protocol version.

**Cost.** None.

**Test.** `TestKnownIssueInvalidVotesHideEquivocation`, expected to fail.

**Limits and other attempts.** Such a pair harms no block: a vote that counts in a certificate is verified with it, and the steps that
consensus can reach have reserved slots.
