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

That change is undone: the scenario counts from the heal again, and [the conflict no longer waits for the catch-up](bugs/returning-validator-waits-for-catch-up.md).

## After 0.5.0

Model testers read these changes. Tests that only expect a new text, exit status or final empty line are left out.

| Test | Change | Strictness |
|---|---|---|
| The simulator's rule for a censor | A bundle's wait ends at the first prevote, or a round trip after the proposal if that is earlier. In seed 30,473 of one commit, the slices came 0.56 s after the proposal, which the bundle preceded by only 1.07 s. Faulty relays can delay an honest block's slices too, so voters must not complain of that | Unchanged for a block that arrives within a round trip, and otherwise weaker. Another model confirmed the rule by reading, because the proposal fixes a block's content. It made only a proposal to an honest validator count |
| `TestOperatorsResumeAChainThatLostItsSignerRecords` | A mark no longer waives the flags | Stricter |
| `TestCertifiedBlockWithAnInvalidEntryIsSyncedAndReplayedWithAnAlarm` | It required the false conviction | It requires none |
| `TestFailedSyncFailsTheSubmissionAndItsRepeatIsDurable` | For a fork it expects the evidence instead of an error | Equal |
| `TestOnlyOverAThirdOfThePowerOverrulesTheClock` | Its check that a poll needs a third moved to another test | Equal; see [the review](#the-review-of-the-loosened-checks) |
| `TestRandomFaultsAcrossTheUpgradeToProtocol5` | After two seeds failed, it accepted protocol 4 from round 8 on. [The rule has changed](protocol-5.md#the-switch), and it requires protocol 5 again | Restored |
| `TestFailedListingIsRetriedAndDoesNotStopArchiving` | `Verify` must fail without a listing | Stricter |
| `TestLargeSetIsAskedInSmallTiers` | Now `TestLargeSetIsAskedInSmallWaves` | Equal |
| `TestDailyThresholdBoundsTheSumOfAnOffsetSet`, `TestRandomInstructionsKeepTheInvariants` | In protocol 5 a row waits for a second key instead of ending | At first weaker, which hid [a bug](bugs/unapproved-row-blocks-offsetting.md); now equal |
| `TestCatchUpWithoutSpareCapacityPausesButOutrunsTheChain` | Deleted with [the pause](recovery-traffic.md) that it required | Stricter: `TestCatchUpWithoutSpareCapacityIsBoundOnlyByExecution` allows 1.5 s beyond the execution |
| The fixture of the format tests | It adopts the copied mark of 0.5.0 | Restored; see [the review](#the-review-of-the-loosened-checks) |
| `startProtocolNode` of the API tests | The bundler's clock runs 100 times slower, because the tests commit by hand | It would hide a false stall, which a test of the bundler now finds |
| `TestEndedWaitLeavesTheResultOpen` | It counts the lookups of all nodes | Restored |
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
| `TestManyReferencesNeedNoLookupEach` | It suppressed hedged calls | Restored |
| `TestEndAndPayloadAreReadFromAPartOfAnOldBlock`, and the test of a settled trade with an unreadable leg | [A trade's parties read every leg](bugs/counterparty-cannot-read-every-leg.md) | Stricter |
| `TestGatewaySettlesEachUETROnce`, again | A status request that states neither amount nor payee expects `PDNG` instead of `ACCC` | It follows the changed rule |
| `TestNextReferenceOfASeriesIsNotRefused` | It has its own copy of the rule that refuses a row | It would miss a change of that rule |
| `TestUnknownWordAtANumberHidesIt`, and three other expected failures | The three are assertions now; the first has a successor for counting notes | Stricter |

## The review of the loosened checks

A model that wrote none of these changes reviewed those of 0.5.0 and after. "Starved" is two cores beside four busy loops.

| Check or promise | Verdict | Now | Evidence |
|---|---|---|---|
| `partition-return` counted from the detection | Weaker | From the heal, with [a fix](bugs/returning-validator-waits-for-catch-up.md) | Starved, 7 to 19 heights before the fix, and 7 after it |
| The 20 heights counted from a verification and a message's arrival | Weaker | From when an honest node has seen the offense and can reach a quorum | A witness that is 25 blocks away [cannot be helped](bugs/short-blocks-outrun-evidence.md), and is now listed as unpreventable |
| The block share needed "processors that keep up" | No further assumption, and its check was never changed | Part of *timely links* | A proposer that misses the timeout looks like a dead one, whose turn must pass. [Starved runs](bugs/block-share-on-a-starved-machine.md) also fail without an attack |
| `archive verify` exempts a firm's last shards, and checks those from before protocol 4 only against each other | Weaker | [Restored](bugs/verify-overlooks-last-and-legacy-shards.md) by another model; the last shards from protocol 5 on | |
| Two checks ignored the disk alarm | Weaker | [Already restored](bugs/disk-alarm-counts-reserved-blocks.md) | |
| The upgrade check took a gap's alarm in any order, and one more of v005 | Weaker | The alarm must follow the new log line `installing a snapshot`. v005 has a further one only if its status showed the gap before its restart | |
| The settlement scenario stops its plain load first | Weaker: nothing dated its last reads, and its feed pages were large | The settlement clients' own answers date all reads, and pages have 64 entries again | |
| It has at most 256 open operations | The old test was wrong, and no check depends on the bound | Kept; the report counts the skipped operations | On two idle cores none is skipped. Starved and without the bound, the overload test in the same process did not drain in one of three runs |
| `TestResponseThatIsStillArrivingIsNotRequestedAgain` moved to a simulated clock | The old one was wrong: after 8 s a second request is right. The new one omits the path from a repeated row | `TestReceiptThatIsStillArrivingIsNotRequestedAgain` is the old test, for the first 8 s | Both fail if a download counts as silence |
| Two follower tests retried a statement for 2 minutes | Weaker: they would pass a follower that is ready too early | They wait for `/readyz`, and then have one attempt | |
| The test of unread responses had 12 slots | Weaker | It keeps them: with one it timed out under the race detector. `TestUnreadResponseHoldsNoSlotOfItsLane` has one slot | A call that keeps its turn while it writes passed the package's short tests. It fails with one slot, and in the new test |
| The handover test had 4 validators | Weaker | 7 | |
| The Node.js example did not check a row that differs from a post | Weaker | Its script checks another amount and a pending post, on real nodes | |
| `-short` skips about 115 tests | Equal in CI, whose test stage has no `-short`, and whose race stage does not skip them | Unchanged | |
| 201 test names of 0.4.0 are gone | Not compared one by one | Unchanged | By their names, most tested the former index, single-batch relaying, or voting before protocol 4 |
| `startProtocolNode` slows the bundler's clock | The old setup was wrong: a test that commits by hand stalls its chain | Kept. `TestOnlyAStallOfTheChainIsCongestion` runs the bundler on a simulated clock | It fails if that clock is five times too fast, and with a quarter of the stall time |
| `TestEndedWaitLeavesTheResultOpen` | Weaker | The old condition, without hedges | |
| `TestManyReferencesNeedNoLookupEach` | Weaker; only the test beside it counts so closely that a hedge matters | Default hedging again | |
| `TestOnlyOverAThirdOfThePowerOverrulesTheClock` | The old rule [stalled the chain](bugs/slow-clock-stalls-chain.md); the two tests are as strict | Unchanged | They fail if a poll needs any power, a quarter, or more than all, and if it follows one refusal |
| The format fixture adopts its mark | Weaker | The mark must first read as a copy. `.ci/upgrade-protocol-5.sh` runs original ones | |
| Failed or delayed reads passed | Weaker | [One attempt and 15 s](bugs/checks-pass-without-coverage.md#unanswered-reads) | It found [a bug](bugs/last-refusal-chooses-the-error.md). An SDK that believes one other firm's refusal breaks only this check |
| A faulty validator could be named for any offense | Weaker in the scenarios; the black-box checker always needed the declared offense | Validator, height and class must be staged, also in pending evidence. A twin is a live replica, so it may commit any offense from its split on | `TestCheckerFailsAnAccusationOfAnHonestValidatorOrOfAnotherOffense` |
| No test asserted the recovery times | A gap | `scenario recovery` | At 100 transfers a second on two cores, commits resumed within 0.4 s and votes within 1.9 s. Starved, commits resumed within 1.3 s. A start that takes 10 s longer fails it. Slower redials and fence retries do not, because its faults need neither |

## A refusal that was true

`TestRefusalByEntryNodesIsNotBelievedBeforeTheWindowEnds` failed once under the race detector: a row that the nodes refuse and forward was `refused`. With eight copies on one core, 24 of 80 did so, and none of those rows had executed.
Their batches had reached the fake chain after its window of 320 ms. The chain now waits for the forwarded batch; the assertion is unchanged, and 80 of 80 pass.

Another model found it as strict: the old and the new test each fail 10 of 10 runs if the SDK believes the first refusal, or the third.
Both pass if a refusal does not wait for the index to reach `requiredHeight`, which guards against another submission of the row. `TestRefusalWaitsUntilAnotherSubmissionOfTheRowCannotExecute` fails then.

## Two tests of storage

A model that did not write these changes compared them by reading.

| Test | Change | Strictness |
|---|---|---|
| `TestDiskWithoutSpaceForCopiesIsPruned` | The disk has a seventh of a log file free instead of a sixteenth | It was an expected failure. The space now holds only the prune records, which the reserve provides; it asserts that pruning succeeds and frees two fifths |
| `TestMarkOfRelease050IsToldFromItsCopies` | Its plain copy gets a new lock file | Weaker. A copy that is made within 2 s of its marked block, beside the old lock file, now passes: [a power loss leaves an original like that](bugs/power-loss-makes-legacy-mark-a-copy.md) |

`TestFilesOfEveryReleaseStillOpen` required two exported entries for each old one. A settled transfer now has [a third, for its payee](bugs/successor-pays-default-lookalike-twice.md); the count is still exact.

## The review before release 0.6.0

A model that wrote none of the changes read every removed line of the tests in 67 commits. It found the changes above, the simulator's new censor check and the format test's count as described.
With complaints disabled, five scripted tests fail; but the censor check applied to only one block in 6,000 random seeds. Four changes were missing here.

| Test | Change | Strictness |
|---|---|---|
| The required reads of a scenario | 30 s instead of 15 | Weaker without a failing run; 15 s are restored |
| `TestChangedReferenceOfAPostIsRefused` | `trade affirm` settles a trade whose id looks changed | Weaker on purpose: [the refusal was a bug](bugs/affirm-refuses-reviewed-trade.md), which no release had |
| `FuzzDecodeResults` | Decoding corrects old results | As strict after `54ba00fc` |
| `TestDiskWithoutSpaceForCopiesIsPruned` | The capacity is raised before the size is checked | More assertions, with an easier setup |

It also ran the 14 reproductions of 0.5.0's bugs that had been adapted to changed behaviour. Twelve were as strict. That of `counterparty-swaps-terms-before-affirm` passed on 0.5.0 too; its stricter copy fails there and holds now.
That of [exit-zero-without-payment](bugs/exit-zero-without-payment.md) had lost an assertion, which led to a further fix.

Another model reviewed the tests that the last fixes changed. Four expected failures became assertions, each with a harder case as the new expected failure: `starved-voter-lets-censor-escape`, `faulty-root-hides-censorship`,
`reused-message-id-gets-other-status` and `rounded-decimal-reference-pays-twice`. Seven further tests were as strict or stricter, by reading. Two were weaker:

| Test | Change | Remedy |
|---|---|---|
| `TestUnreadableBlockLeavesOnlyItsProbableDuplicateUnknown` | The old one required the whole lookup to fail, [which was a bug](bugs/unread-lookalike-stops-default-file.md). The new one covers no client without an own node | The reviewer's `TestLookalikeFromOtherFirmsDecidesNoPayeeTerms` fails 10 and 5 of 10 runs on the two mutations that it missed |
| `TestTimeoutOfASlowlyUploadedMessageNamesItsCause` | It requires the waiting rows instead of a node's last error, and stops two nodes instead of four, because a message now needs a lookup first | `TestTimeoutErrorNamesTheStallAndTheLastFailure` |
