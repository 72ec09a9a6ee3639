# `ListGroups` built its response outside the caller's share

- **Found by** a model, in [the work that did not ship](../refused-work.md). A unit test shows it; it was not run on real processes.
- **Symptom.** A node built every group of the response in one turn, and only then compared its memory with the tenant's share.
- **Cause.** Other reads charge by the size of their request or page. This one has neither.
- **Fix.** The handler charges each group as it adds it, and stops at a refusal. It renews its turn before each poster's groups, of which there are at most 512.
- **Rejected.** Pages would break programs that read one response.
- **Cost.** One charge for each group. The total is the same as before.
- **Test.** `TestListGroupsStopsBuildingAtTheMemoryShareOfItsTenant`. It replaces an expected failure that demanded pages.
