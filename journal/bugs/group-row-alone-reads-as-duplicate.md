# A paid row of a group, sent alone, read as a duplicate in the JSON API

**Found by** a model tester, by reading. The SDK called the same row a repeat.

**Cause.** The node compared the grouping as content, and answered `duplicate_reference` with the field `group`.

**Fix.** As in the SDK, the grouping is no content for a row that is sent alone.

**Test.** `TestPaidRowOfAGroupThatIsSentAloneIsARepeat`.
