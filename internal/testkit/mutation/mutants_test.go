package mutation

const (
	simulator = "./internal/testkit/simulator"
	blockSync = "./internal/network/blocksync"
	blackBox  = "./internal/testkit/blackbox"

	signer = "./internal/core/signer"

	evidenceRules   = "./internal/core/evidence"
	evidenceService = "./internal/network/evidencenet"

	sectionFile      = "internal/core/evidence/section.go"
	voteCheckerFile  = "internal/network/evidencenet/vote_checker.go"
	signerFile       = "internal/core/signer/signer.go"
	fenceFile        = "internal/core/consensus/fence.go"
	machineFile      = "internal/core/consensus/machine.go"
	proposerFile     = "internal/core/consensus/proposer.go"
	roundFile        = "internal/core/consensus/round.go"
	acceptanceFile   = "internal/core/consensus/acceptance.go"
	candidatesFile   = "internal/core/consensus/candidates.go"
	certificatesFile = "internal/core/consensus/certificates.go"
	signingGuardFile = "internal/core/consensus/signing_guard.go"
	timeoutsFile     = "internal/core/consensus/timeouts.go"
	votesFile        = "internal/core/consensus/votes.go"
	stateFile        = "internal/core/consensus/state.go"
)

var mutants = []mutant{
	{"lock is ignored", simulator, []patch{{roundFile, "return lock == nil ||", "return true ||"}}},
	{"any polka releases the lock", simulator, []patch{{roundFile, " && polka.Round > lock.Round", ""}}},
	{"lock is not restored after a restart", simulator, []patch{{roundFile, "r.restoreLock()", ""}}},
	{"lock is not stored before the precommit", simulator, []patch{{roundFile, "r.guard.saveState(polka.ValueHash)", ""}}},
	{"two thirds is a quorum", simulator, []patch{{"types/validator.go", "3*power > 2*s.totalPower", "3*power >= 2*s.totalPower"}}},
	{"certificates need no quorum", simulator, []patch{{"types/scheme.go", "!validators.IsQuorum(power)", "power == 0"}}},
	{"log is not synced before sending", simulator, []patch{{"internal/node/replica/effects.go", "err = r.Store.Sync()", ""}}},
	{"position is stored without its certificate", simulator, []patch{{signingGuardFile, "Admission: g.round.admission, ", ""}}},
	{"block time has no upper bound", simulator, []patch{{acceptanceFile, "payload.Time <= latestTime", "latestTime > 0"}}},

	{"fence asks nobody", simulator, []patch{{fenceFile, "return validators.IsQuorum(power)", "return true"}}},
	{"fence does not ask the next set", simulator, []patch{{fenceFile, " || !f.hasAnsweringQuorum(f.view.GetValidatorsOfNextHeight())", ""}}},
	{"fence counts answers that are ahead", simulator, []patch{{fenceFile, " && answer.Compare(f.getPosition()) <= 0", " && answer.Height > 0"}}},
	{"fence accepts an old nonce", simulator, []patch{{fenceFile, " || response.Nonce != f.config.Nonce", ""}}},
	{"fence omits the next round", simulator, []patch{{stateFile, "fence.Round + 1}", "fence.Round}"}}},
	{"fence omits the next height", simulator, []patch{{stateFile, " || p == Position{fence.Height + 1, 0}", ""}}},
	{"fence does not forward certificates", simulator, []patch{
		{fenceFile, "f.publishMessage(&CertificateMessage{Certificate: answer.admission})", ""},
	}},
	{"empty disk counts itself", simulator, []patch{{fenceFile, "isSelf && f.guard.record != nil", "isSelf"}}},
	{"empty disk answers", simulator, []patch{{signingGuardFile, "Admission: g.record.Admission})", "Admission: g.record.Admission})\n} else {\ng.sendToPeer(peer, &PositionResponse{Nonce: nonce, Position: g.getPosition()})"}}},
	{"empty disk votes after the fence", simulator, []patch{{signingGuardFile, "if g.record != nil {\n\t\tg.enableSigning()", "if g.record == nil {\ng.record = NewVotingState()\ng.saveState(types.Hash{})\n}\n{\ng.enableSigning()"}}},
	{"empty disk votes one height early", simulator, []patch{{signingGuardFile, "g.fence.Height+1 {", "g.fence.Height {"}}},

	{"late polka changes the lock", simulator, []patch{{certificatesFile, "r.height.polkas = slices.Insert(r.height.polkas, index, polka)", "r.height.polkas = slices.Insert(r.height.polkas, index, polka)\nif r.height.lock == nil || polka.Round > r.height.lock.Round {\nr.height.lock = &polka\n}"}}},
	{"proposer does not send the admitting certificate", simulator, []patch{
		{proposerFile, "r.publishMessage(&CertificateMessage{Certificate: *r.round.admission})", ""},
	}},

	{"committed offenses are admitted again", simulator, []patch{{"internal/core/evidence/section.go", "getHeightBits(key)&heightBit != 0", "getHeightBits(key)&heightBit != 0 && false"}}},
	{"action executes after its deadline", "./internal/core/consensus", []patch{{acceptanceFile, "return deadline != 0 &&", "return false &&"}}},
	{"rebuilt slice is not checked", "./internal/network/broadcast", []patch{{"internal/network/broadcast/parts.go", "rebuiltHash != part.hash", "rebuiltHash != part.hash && false"}}},
	{"inclusion rule is not applied", simulator, []patch{{acceptanceFile, "return check.OmitsEvidence &&", "return false &&"}}},

	{"votes of a distrusted peer are not compared", simulator, []patch{
		{machineFile, "m.observeUnverified(peer, message)", "if m.getNow() >= m.filter.distrustedUntil[peer] {\nm.observeUnverified(peer, message)\n}"},
	}},
	{"verified statement gets the set of its height", evidenceService, []patch{{voteCheckerFile, "if observation.ValidatorsHash.IsZero() {", "if !observation.IsRelayed {"}}},
	{"live steps have no reserved slots", evidenceService, []patch{{"internal/network/evidencenet/block.go", "s.intake.reserveRound(view, round)", ""}}},
	{"votes are checked in order of arrival", evidenceService, []patch{{"internal/network/evidencenet/vote_buffers.go", "q.balance < 0 {", "false {"}}},
	{"queue ends share by count", evidenceService, []patch{{voteCheckerFile, "return tokens - sender", "return 1 + 0*tokens*sender"}}},
	{"floods are not flagged", evidenceService, []patch{{voteCheckerFile, "c.floods.flagPeer(observations[index].Source, now)", ""}}},
	{"own conflicting votes have no larger burst", evidenceService, []patch{{"internal/network/evidencenet/scheduler.go", "ownShare = 16", "ownShare = 1"}}},
	{"full queue drops the newest vote", evidenceService, []patch{{"internal/network/evidencenet/vote_buffers.go", "len(elements) / 2", "len(elements) - 1"}}},
	{"evicted votes are never checked", evidenceRules, []patch{{"internal/core/evidence/detector.go", "evicted.IsEvicted = true", ""}}},
	{"surplus statements are forgotten", evidenceService, []patch{{voteCheckerFile, "c.detector.KeepSurplus(observation)", ""}}},
	{"votes above the tip wait for the catch-up", evidenceService, []patch{{"internal/network/evidencenet/resync.go", "ListUncertified(maxEarlyForwardCount)", "ListUncertified(0)"}}},
	{"surplus statements use up the forwards", evidenceService, []patch{{"internal/network/evidencenet/forwarder.go", "isSurplus: isSurplus", "isSurplus: isSurplus && false"}}},
	{"unexamined votes are not counted", evidenceService, []patch{{voteCheckerFile, "sender.discardedCount++", ""}}},
	{"damage is cut as a torn tail", evidenceService, []patch{{"internal/storage/records/recovery.go", "mayBeTorn && !s.isProvenSynced(extent.Size)", "mayBeTorn"}}},
	{"failed sync answers the submitter", evidenceService, []patch{{"internal/network/evidencenet/submit.go", "open.isNotStored = true", ""}}},
	{"old evidence log is deleted before version 2", evidenceService, []patch{
		{"internal/network/evidencenet/legacy_log.go", " || config.State.GetView().Context.Version == types.ContextVersion1", ""},
	}},
	{"distant offenses have no quota", evidenceRules, []patch{{sectionFile, "return errDistantOffense", ""}}},
	{"distant quota applies to version 1", evidenceRules, []patch{{sectionFile, "return s.view.Protocol >= types.Protocol2 && ", "return "}}},
	{"pool holds many distant offenses", evidenceRules, []patch{{"internal/core/evidence/pool.go", "return errDistantOffense", ""}}},
	{"distant offenses of version 1 stay", evidenceRules, []patch{{sectionFile, "section.registry.removeRetiredOffenses(section.lastNearHeight)", ""}}},
	{"statements of expired sets stay", evidenceService, []patch{{"internal/network/evidencenet/commit.go", "s.removeExpired(section)", ""}}},

	{"API reads without the barrier", blackBox, []patch{{"internal/node/api/consistency.go", "_, err := s.waitUntilCurrent(ctx)", "err := ctx.Err()"}}},
	{"used reference executes again", blackBox, []patch{{
		"internal/core/ledger/execution.go", "if e.useRow(&rows.keys[row], rows.findExtendedKey(row), batch, row, first+row) {",
		"if e.useRow(&rows.keys[row], rows.findExtendedKey(row), batch, row, first+row); true {",
	}}},

	{"state sync leaves the node's branch", blockSync, []patch{{"internal/network/blocksync/statesync.go", "err == nil || s.local.getTip() == 0", "true"}}},
	{"certificate of a forged set is applied", "./internal/node/replica", []patch{{"internal/network/blocksync/proof.go", "p.validatorsHash != context.ValidatorsHash", "false"}}},
	{"damaged epoch proofs are not fetched", simulator, []patch{{"internal/network/blocksync/syncer.go", " || s.local.lacksOwnEpochProofs()", ""}}},
	{"unlinked backfilled blocks are confirmed", simulator, []patch{{"internal/node/replica/confirms.go", " && r.isOnOwnBranch(height)", ""}}},
	{"heights below a gap are confirmed", signer, []patch{{signerFile, " || !s.branch.IsStored(confirm.Height, s.position.Height-1)", ""}}},
	{"confirm ignores the time of earlier votes", signer, []patch{{signerFile, "confirm.ParentTime <= jump.ParentTime", "false"}}},
	{"confirm ignores the context of earlier votes", signer, []patch{{signerFile, "contextHash != jump.ContextHash", "contextHash.IsZero()"}}},
	{"backfill does not check times", simulator, []patch{{"internal/network/blocksync/backfill_store.go", "header.Payload.Time <= header.Context.ParentTime || ", ""}}},
	{"read barrier does not ask the next set", simulator, []patch{{"internal/network/blocksync/barrier.go", "sets = append(sets, next)", ""}}},
	{"read barrier asks nobody", simulator, []patch{{"internal/network/blocksync/barrier.go", "if !validators.IsQuorum(power) {", "if false {"}}},
	{"unrecovered node answers the read barrier", blockSync, []patch{{"internal/network/blocksync/barrier.go", " && b.config.IsRecovered()", ""}}},
	{"unproven tip moves the target", blockSync, []patch{
		{"internal/network/blocksync/discovery.go", "err = claim.VerifyQuorum(d.config.Scheme, d.local.chainID, validators)", "_ = validators"},
	}},
	{"snapshot is not compared with its context", blockSync, []patch{
		{"internal/core/chain/snapshot.go", "state.GetView().Context != expected", "false"},
	}},

	{"double payment is no conflict", "./verify", []patch{{"verify/branch.go", "compareOutcomes(anchor, first, second, &verdict)", ""}}},
	{"legs of one group are a double payment", "./verify", []patch{{"verify/double_payment.go", " - int64(proven.outcome.GroupIndex)", ""}}},
	{"audit compares only equal heights", "./verify", []patch{{"verify/audit.go", "if index > 0 {", "if false {"}}},
	{"epoch proof skips a handover", "./verify", []patch{{"verify/light_client.go", " && context.ClaimsValidatorsSince(last.Epoch)", ""}}},
	{"handover need not be evident", "./verify", []patch{{"verify/light_client.go", "step.isHandover() && !context.IsHandover()", "false"}}},
	{"denied handover names nobody", "./verify", []patch{{"verify/naming.go", "return lower.Height < higher.Height &&", "return false &&"}}},
	{"acknowledged handover names its signers", "./verify", []patch{{"verify/naming.go", " && higher.context.ClaimsValidatorsSince(length.GetEpoch(lower.Height))", ""}}},
	{"audit misses a denied handover", "./verify", []patch{{"verify/audit.go", "if comparedHeight > 0 &&", "if false &&"}}},
	{"signer denies its handover", signer, []patch{{signerFile, "s.isHandoverDenied(context):", "false:"}}},
	{"signer forgets handovers of version 1", signer, []patch{{signerFile, "= epochLength.CountCutoffs(record.Position.Height);", "= 0;"}}},
	{"context keeps its epoch at a handover", "./internal/network/evidencenet", []patch{
		{"internal/core/chain/head.go", "h.view.Context.DeriveValidatorsEpoch(h.view.Parameters.EpochLength)", "h.view.Context.ValidatorsEpoch"},
	}},
	{"audit counts a copied receipt", "./verify", []patch{{"verify/audit_totals.go", "; original != nil {", "; false {"}}},
}
