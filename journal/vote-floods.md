# Floods that mask an equivocation

**Problem.** In 0.2.0 a validator sent 128 invalid votes, which filled its allowance for the height, and its two conflicting
votes were dropped unread. Over the API, 4,096 invalid votes did the same to every caller, who got no case and no error. Looking
for the same kind of fault found four more masks: signature checks and comparisons shared one budget; valid votes of many rounds
filled the signer's allowance; they also used up its forwards; and consensus dropped all messages of a peer after one invalid
certificate. 23 of the 30 floods of `TestFloodOfVotesMasksNoEquivocation` hid the offense.

No design is complete. Only a signature check tells a valid vote from an invalid one, so finding two among N of one step costs up
to N checks, and a sender's budget is fixed.

| Option | Result |
|---|---|
| Raise the allowance | Not built. The flood grows with it, and a comparison is linear in a height's votes |
| Check every vote on arrival | Not built. A check is about 1.5 ms, and the sender chooses their number |
| Ignore a peer after an invalid vote | It is the mask: the offender is never convicted |
| A queue for each step, shortest first | Not built. A sender that varies the step defeats it, even with a flood that only precedes |
| Two reserved slots for each signer and live step, and queues served from both ends (chosen) | All 30 floods commit within 20 heights. 10,000 invalid votes around the pair cost at most 1,100 checks in 20 s |

What remains is a pair without slots that its own sender surrounds with invalid votes. A validator's own conflicting votes may therefore
take 1,024 checks at once instead of 64: with 64, one of 6,000 simulator runs, whose network reordered the pair into 300 invalid votes, missed the
20 heights. A longer flood of that kind delays the conviction by 0.5 s a vote. It cannot hide a fork, because a vote that counts in a certificate is verified with that certificate.

Each API call now has its own queues, and its votes are verified before the answer. Leaving them for later was rejected: a later
flood could displace them after the caller had been told that all was well.

**Failures that tests found.**

- Searching for a vote's conflicts before its check was charged to the comparison budget, up to its whole burst. A stranger's
  conflicting votes then kept a one-vote call from being compared for 8 s. The search now stops at half of the burst.
- The two ends of a queue first took turns. The simulator then showed that the offender's ordinary votes, which follow the pair, bury it:
  5 of 2,000 runs with 200 ms blocks missed the 20 heights. The ends now share by cost, three to one for the newest.
- With a queue for each call, a call paid only for conflicts with its own votes. 32 calls of 2,000 conflicting votes then took 31 s
  of the loop. All calls now pay for the conflicts among them.

**Repeated floods.** One simulator run missed the 20 heights after many floods. A temporary variant with 700 heights of 200 ms and a flood
before each of 29 offenses missed them in 4 of 501 runs, for two reasons.

| Cause | Change | Rejected |
|---|---|---|
| The burst of 1,024 refills at 2 a second, so floods around earlier offenses had drained it | A conviction refunds the debt, at 64 checks a second for all peers together | A faster refill for each peer, which a third of the validators could use up without ever being convicted |
| 128 invalid votes between the two evicted the first from the detector. Nothing conflicted, so it waited behind the whole flood for its lazy check. One flood suffices (seed 31264) | Evicted votes in their sender's own name stay in an index by step, and a counterpart makes their check urgent | Checking each at once: a million valid votes cost 1,072 checks, against a limit of 150 |

A sender can still drain its burst with more than 1,024 invalid votes between two convictions.

A second search of 796 such runs found a miss that needs no flood: a proposal's signer was looked up in the current set, so a double proposal
of the previous epoch was dropped if the set had changed. The evidence layer now looks it up in the set of its height.
