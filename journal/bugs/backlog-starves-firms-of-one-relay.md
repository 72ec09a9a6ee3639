# One firm's backlog kept other firms' batches from the proposer

- **Found by** a model, in [the work that did not ship](../refused-work.md).
- **Symptom.** A proposer verified a quiet firm's batch only after another firm's whole backlog, or dropped it unread.
- **Cause.** Each relay had one queue, in order of arrival. A relay was also charged for the batches beyond their firm's share of the proposer's memory, and was then throttled for all firms.
- **Fix.** The firms of one relay take turns, and a relay is not charged for a lack of space.
- **Cost.** A proposer decodes a firm's excess before it drops it. The pool's shares bound that.
- **Test.** `TestBacklogOfOneFirmDoesNotDelayAnotherFromTheSameRelay`, `TestExcessOfOneFirmDoesNotThrottleItsRelay`.
