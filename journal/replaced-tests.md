# Tests that were replaced

A model reviewer that wrote none of the changes compared each removed test with its replacement, assertion by assertion.
Each mutation below was applied temporarily, and the tests as they are now failed on it.

## Tests of 0.3.0

| Old test | Why its rule was wrong | Replacement | Review | Mutation |
|---|---|---|---|---|
| `TestEveryGenesisFirmHasAndKeepsSixIndexes` | Five other firms hold [under a third of the power](index-assignment.md) | `TestIndexAssignmentIsFixed` | Weaker: nothing covered 1 to 50 firms. Added `TestEveryFirmOfAValidatorSetKeepsEveryIndex` | Other firms' validators count as siblings |
| `TestAnIndexIsOnEveryOwnNodeAndOnOneNodeOfEachOtherIndexingFirm` | The same, and an assignment by rank moves most indexes when a validator joins | `TestAnIndexIsOnEveryOwnNodeAndOnOneNodeOfEachOtherFirm` | Weaker: pinned counts replaced a balance within 1. It now also asserts three standard deviations. Hashing cannot meet the old bound: five nodes keep 9, 5, 10, 10 and 5 of 39 other firms | A skewed assignment |
| `TestOnlyTheOwnFirmOrTwoOthersDecide` | [Two small firms could hide a use](bugs/two-firms-at-entry-node.md) | `TestOnlyTheOwnFirmOrOthersWithOverAThirdOfThePowerDecide` | Twelve cases remain, and no firm lacks the assignment any more. None showed that one firm is too few whatever its power. Added `TestTwoNodesOfOneOtherFirmDoNotDecideEvenWithOverAThirdOfThePower` | Power alone decides; two firms alone decide |
| `TestAnyTwoFirmsDecideIfTheIndexingFirmsRunNoValidators` | Only its name | `TestOtherFirmsDecideForAFirmWithoutAValidator` | The same body | Nobody is asked for such a firm |
| `TestConflictOfAnUncheckedBatchIsUnknown` | `IsNew` [skipped the check](bugs/unchecked-client-double-payment.md). A checked conflict is a certain refusal | `TestRowThatIsDeclaredNewIsCheckedToo` | `ErrReferenceUsed` remains. `unknown` still applies to a draft of other firms. Added `TestConflictOfAnUncheckedDraftIsUnknown` | That draft is `refused` |
| `TestSuccessorLetsNoKeyPayMoreThanBefore` | Removing roles [did not keep the restrictions](bugs/successor-drops-restrictions.md) | `TestSuccessorKeepsThresholdsStatusesAndAllowances` | Weaker: it read no key. It now compares the keys, and runs the same payments on both chains | A `read` key gains `submit` |
| `TestOnlyALargeAndSlowBlockSuspendsStrictRounds` | [One firm could suspend them](bugs/firm-suspends-strict-rounds.md) | `TestOnlyLargeAndSlowBlocksOfAThirdOfThePowerSuspendStrictRounds` | Weaker. It requires exactly one `EnterRound` again | Round 0 is entered twice |

## Other changed checks

| Check | Review | Mutation |
|---|---|---|
| `TestCatchUpAvoidsASourceThatPadsResultsWithFalseEffects` | The expected failure before it required a refusal of the block, but [only execution shows the padding](bugs/padded-results-slow-catch-up.md). It could pass without any padded block. It now requires exactly one, tries the smallest padding above the limit, and checks the start and second 29 of the backoff | No size check; twice the tolerance |
| `TestCredentialErrorOfOneNodeIsNeverARefusal` (`a6f9320`) | The error's text after 1 s of real time [depended on the scheduler](bugs/silent-node-hides-credential-error.md). It now requires `ErrTimeout` there. The next test has the old assertion, now also for a paid row | The timeout names no cause |
| `TestTimeoutNamesTheCredentialErrorOfAnyNode` | It passed without the fix of `6109e2c`, and without that of `a6f9320`. It now also runs with silent nodes, and detects the first. The second has two tests of its own, which fail without it | Each fix is undone |
| The tests of `dc16bc4` in `founding/lookalikes_test.go` | They detected six of eight mutations. They passed if `File.Find` ignored the lookalike file, or if a node loaded none for a firm without a reference file. Both are now asserted | Each of eight parts of the fix is undone |
| `TestListGroupsStopsBuildingAtTheMemoryShareOfItsTenant` | It passed with one charge after the whole response. It now bounds the allocations of a refused call. The renewal of the turn has no test | A charge for the last group only |
| `TestFormerValidatorSuppliesItsOnlyCopyOfABlockWhileTheChainIsStalled` | It had lost its limit of 10 s and its running source; both are back | |
| The backfill alarms in `.ci/upgrade.sh` | The exemption of two nodes had already become one alarm for each installed snapshot. Every unconvicted validator that raises it must now also become ready | None |

Sixteen further tests were added and removed after 0.3.0, among them the first one of padded results. Five went with the direct archiving that was undone,
two have a new name and all their assertions, and eight were expected failures that the tests of their fixes replace. These fifteen got no mutation.
The tests that kept their names but changed were only sampled.

## Tests that changed with protocol 4

These were compared by reading; only the first row was also run in its old form.

| Test | Change | Review |
|---|---|---|
| `TestRingSettlesInOneBlockIfEveryMemberHasAnUnfundableRow` | A harder chain of unfundable rows replaces random ones | The old workload still passes |
| The SDK's tests of routing, hedging and false alarms | They follow submit-first, and use a simulated clock | As strict; the times are now exact |
| `TestConcurrentCallsEachGetOneVerifiedResult`, `TestUnreadResponsesAreDroppedAndAllMemoryReturns` | Their setup no longer depends on the machine's speed | The assertions are unchanged |
| Five tests of the expiry and the bound of pending groups | They now run in protocol 3, whose rules they test | The settlement model covers protocol 4 |
| Three tests of slow lookups of posted groups | They delay `FindEnds` | One request now covers all groups, so their delay applies once |
| `examples/nodejs/posted-group.test.mjs` | Deleted with the walk over positions | The example still checks a repeat, but no longer a row that differs from a post |
| The simulator's adversary | It answers a probe with its true height | Weaker: nothing lagged falsely. A strategy now does so toward random voters |
| The simulator's audit of votes | With vote groups, a vote that is first released in a later round's sum was checked only for conflicts | Strict again: every vote gets all checks, in the order of its signing. 3,000 seeds with groups pass |
| `TestLargeSetUsesFewLinks` | Replaced by tests with faults | Weaker; it is back with its limits |
| `serveExtension` | 30 rounds of requests instead of 5 | Stricter: its negative cases could pass before the forged block arrived |
| `TestRandomInstructionsKeepTheInvariants` | More revocations; the short run has 3 seeds and no check of coverage | The full run keeps 12 seeds and that check |
| The gateway's tests of camt.056, `SttlmTmReq` and `deadline` | They expected refusals of what now works | The features and their bad inputs are tested instead |

## The start of the 20 heights in `partition-return`

The scenario counted from the heal for all four kinds of planted conflict, and failed on two saturated cores with 22 and 23 heights of 200 ms. The promise counts from when an honest node has verified the offense.
One kind is a vote on the returning validator and another elsewhere, and the first is forwarded only once its holder has caught up to that height. So the count included a catch-up, whose time depends on the machine.
Each offense now counts from the last height at which none of the nodes that can find it listed it, and never from before the heal. All must still be proved within 10 s of the heal.
Beside four busy loops on two cores, four runs had 3 or 4 heights, where the old count was 18 to 31. A wrong guess: without catch-up's pause after small blocks, the old count was no lower.

## After 0.5.0

Model testers read these changes. Tests that only expect a new text, exit status or final empty line are left out.

| Test | Change | Strictness |
|---|---|---|
| `TestOperatorsResumeAChainThatLostItsSignerRecords` | A mark no longer waives the flags | Stricter |
| `TestCertifiedBlockWithAnInvalidEntryIsSyncedAndReplayedWithAnAlarm` | It required the false conviction | It requires none |
| `TestFailedSyncFailsTheSubmissionAndItsRepeatIsDurable` | For a fork it expects the evidence instead of an error | Equal |
| `TestOnlyOverAThirdOfThePowerOverrulesTheClock` | Its check that a poll needs a third moved to another test | It now covers only the minute after a poll that confirmed the clock |
| `TestRandomFaultsAcrossTheUpgradeToProtocol5` | After two seeds failed, it accepted protocol 4 from round 8 on. [The rule has changed](protocol-5.md#the-switch), and it requires protocol 5 again | Restored |
| `TestFailedListingIsRetriedAndDoesNotStopArchiving` | `Verify` must fail without a listing | Stricter |
| `TestLargeSetIsAskedInSmallTiers` | Now `TestLargeSetIsAskedInSmallWaves` | Equal |
| `TestDailyThresholdBoundsTheSumOfAnOffsetSet`, `TestRandomInstructionsKeepTheInvariants` | In protocol 5 a row waits for a second key instead of ending | At first weaker, which hid [a bug](bugs/unapproved-row-blocks-offsetting.md); now equal |
| The fixture of the format tests | It adopts the copied mark of 0.5.0 | It does not test the detection of copies |
| `startProtocolNode` of the API tests | The bundler's clock runs 100 times slower, because the tests commit by hand | Weaker: it would hide a false stall |
| `TestEndedWaitLeavesTheResultOpen` | It counts the lookups of all nodes | Slightly weaker: a hedged lookup can end its setup early |
| `TestCatchUpWithoutSpareCapacityPausesButOutrunsTheChain` | Deleted with [the pause](recovery-traffic.md) that it required | Stricter: `TestCatchUpWithoutSpareCapacityIsBoundOnlyByExecution` allows 1.5 s beyond the execution |
| `TestParentThatNeverHasTheBlockDelaysCatchUpOnce`, `TestValidatorsThatReturnTogetherDownloadEachBlockOnceFromTheOthers` | Blocks no longer come from tree parents. `TestFaultyMemberDelaysCatchUpForABoundedTime` has the first one's 7 s, also for a lying and a refusing member. The second allows 1.5 copies instead of 2 | Equal or stricter |
| The `own_legs_only` check of the black-box checker | It let a group's signer read another signer's row only by reference. [Nodes now serve it by position too](bugs/counterparty-cannot-read-every-leg.md), as the API's page promises to submitters, so the check does not depend on the kind of read | As strict as that page. A reader that has signed no row of the group still fails, and the seeded defect is still caught |
| `TestOverloadCostsOnlyTheExcess`, without admission | Its entry nodes gather batches into bundles, because [its limit was above the capacity for single ones](credit-and-pacing.md#a-test-that-needed-the-first-blocks-overshoot) | At first weaker. The case with a bundle for each batch is back, with the same checks and 90% of its own capacity |
| `TestNextReferenceOfASeriesHasNoEarlierOneAsItsOriginal` | Now `TestNextReferenceOfASeriesIsNotRefused`. It lacks `INV-1`, `PAY-1` and `BILL-1 fee` after `1`, and `LOAN-8` with `-X`, `-x`, `Ж`, `paye mars` or `aluguel out`. They have [the form of a note](bugs/noted-reference-pays-twice.md), so they are refused if accounts and amount are equal | Weaker. They cannot pay unless such notes pay twice |
| `TestReferencesWithNamesHaveFewOriginals` | A bound of 10 for one reference became a mean of 20, because every run of words is an original now. Beside the mean it again bounds one reference, by the number of those runs: 3, 3, 10 and 21 for the first four formats | Weaker for six words, and for a file's first rows, which also get the spellings of dates |
| `TestGatewaySettlesEachUETROnce` | Its rejected message got a `MsgId` of its own. `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed` now has a rejection under the payment's `MsgId` | Restored. Such a request must state the amount and the payee |
| The test of the window's spare factor | Deleted with [the factor](credit-and-pacing.md#the-window); its successor requires 90% of the goodput | Equal |
| The test of an idle firm's credit in a stall | Now `TestQuietFirmKeepsTheColdWindowThroughStalls`: the rule was reversed on purpose | It bounds the window on both sides, instead of fixing it |
| The tests of the SDK's node pool | A steady lag [no longer marks a node down](lagging-entry-nodes.md#design) | Equal |
| The test of an unmarked block at the stop for protocol 5 | Replaced with [the rule](protocol-5.md#the-switch) | Stricter |
| `TestManyReferencesNeedNoLookupEach` | It suppresses hedged calls | Slightly weaker |
| `TestEndAndPayloadAreReadFromAPartOfAnOldBlock`, and the test of a settled trade with an unreadable leg | [A trade's parties read every leg](bugs/counterparty-cannot-read-every-leg.md) | Stricter |
| `TestGatewaySettlesEachUETROnce`, again | A status request that states neither amount nor payee expects `PDNG` instead of `ACCC` | It follows the changed rule |
| `TestNextReferenceOfASeriesIsNotRefused` | It has its own copy of the rule that refuses a row | It would miss a change of that rule |
| `TestUnknownWordAtANumberHidesIt`, and three other expected failures | The three are assertions now; the first has a successor for counting notes | Stricter |
