# An honest proposer dropped an offer that bound it

- **Found by** reading `HandleOfferedBundles`, and shown in unit tests. No run had a demotion from it: in two simulated tries, the bundle still reached the block through the pool or a later voter's offer.
- **Cause.** There were two. A voter's last bundle can exceed its burst, and a proposer that had it already charged it first, and then refused the smaller one that it had pulled. And an offer shared the inbox with the entry bundles of the voter's firm,
  which are at their limit in an overload.
- **Fix.** A bundle that fits the burst is accepted beside the debt of one bundle of any size. Each validator's offers have their own 1 MiB of the inbox.
- **Cost.** A faulty validator can offer 768 KiB more once, and hold 1 MiB at a node that does not propose, instead of its firm's share.
- **Test.** `TestProposerAcceptsTheBundlesOfAnOfferInAnyOrder`, `TestProposerAcceptsAnOfferWhileTheVotersFirmFillsItsInbox`, `TestNodeThatDoesNotProposeQueuesABoundedOfferOfEachValidator`.
