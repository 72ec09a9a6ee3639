package mutation

const (
	chainPackage     = "./internal/core/chain"
	consensusPackage = "./internal/core/consensus"
	schedulePackage  = "./internal/core/schedule"

	absenceFile      = "internal/core/schedule/absence.go"
	chainAbsenceFile = "internal/core/chain/absence.go"
	complaintsFile   = "internal/core/consensus/complaints.go"
	demotionFile     = "internal/core/schedule/demotion.go"
	timersFile       = "internal/core/consensus/timers.go"
	lagFile          = "internal/core/consensus/lag.go"
	paceFile         = "internal/core/consensus/pace.go"
	presenceFile     = "internal/core/consensus/presence.go"
)

// scheduleMutants remove the rules of the pace, the fair schedule, demotion and bounded cost.
var scheduleMutants = []mutant{
	{"prevote needs no token", simulator, []patch{{paceFile, "return t.getNow() < t.pacer.tokenAt", "return false"}}},
	{"delayed prevote counts as a refusal", simulator, []patch{{timeoutsFile, " && !r.round.isPrevoteDelayed", ""}}},
	{"backdated parent shortens the next round", simulator, []patch{{timersFile, "latestAt = max(latestAt, min(now, t.round.proposedAt)+interval)", ""}}},
	{"cut and round timer need no token", consensusPackage, []patch{{timersFile, "max(now+t.getTimeUntilDue(), t.pacer.tokenAt)", "now + t.getTimeUntilDue()"}}},
	{"decision timer needs no token", consensusPackage, []patch{{roundFile, "max(r.getNow(), r.timer.pacer.tokenAt)", "r.getNow()"}}},
	{"polka does not end the wait for a token", consensusPackage, []patch{{paceFile, " && len(t.height.polkas) == 0", ""}}},
	{"catch-up leaves a debt of tokens", consensusPackage, []patch{{paceFile, "min(cost, paceBurst*cost-p.bucket.GetRefillTime(now))", "cost"}}},

	{"participation data decides absence", simulator, []patch{{chainAbsenceFile, "if view.Protocol == types.Protocol1 {", "if true {"}}},
	{"version 1 absence follows reports", chainPackage, []patch{{chainAbsenceFile, "if view.Protocol == types.Protocol1 {", "if false {"}}},
	{"firms with under a third decide absence", simulator, []patch{{absenceFile, "absenceThresholdPercent = 40", "absenceThresholdPercent = 30"}}},
	{"absence needs faulty firms' reports", schedulePackage, []patch{{absenceFile, "absenceThresholdPercent = 40", "absenceThresholdPercent = 70"}}},
	{"a firm's reports add up", schedulePackage, []patch{{absenceFile, "v.getFirm(int(report.proposer)) == v.getFirm(int(proposer))", "report.proposer == proposer"}}},
	{"a confirm does not refute reports", schedulePackage, []patch{{absenceFile, "reports[offset].missing.Remove(index)", ""}}},
	{"absent power has no bound", schedulePackage, []patch{{absenceFile, " && 3*(absentPower+power) < totalPower", ""}}},
	{"redraw rotates the circle", schedulePackage, []patch{{"internal/core/schedule/view.go", "point *= retryFactor", "point += retryFactor"}}},
	{"reports outlive their validator set", chainPackage, []patch{{chainAbsenceFile, "next.Validators.GetHash() == view.Validators.GetHash()", "true"}}},
	{"state root omits the reports", chainPackage, []patch{{"internal/core/chain/head.go", "remainder = view.Reports.AppendTo(remainder)", ""}}},
	{"validators do not announce themselves", simulator, []patch{{presenceFile, "t.heights[index] = max(t.heights[index], height)", "_ = index"}}},
	{"reporter does not ask silent validators", consensusPackage, []patch{{presenceFile, "now + requestDelay", "max(never, requestDelay)"}}},
	{"proposer reports without waiting", consensusPackage, []patch{{presenceFile, " && t.getNow()-t.polls[index].startedAt >= minPresenceWait", ""}}},

	{"lagging proposer gets no time", consensusPackage, []patch{{timersFile, "recoveredAt, t.pacer.getTrailingTokenTime(recoveredAt)+stepTime", "0*recoveredAt"}}},
	{"voters ignore a trailing bucket", consensusPackage, []patch{{timersFile, "max(latestAt, t.pacer.getTrailingTokenTime(now))", "latestAt"}}},
	{"lagging proposer gets no time for its token", simulator, []patch{{timersFile, ", t.pacer.getTrailingTokenTime(recoveredAt)+stepTime", ""}}},
	{"deferred proposal counts from its replay", simulator, []patch{{candidatesFile, " - s.messageAge", ""}}},
	{"lagging proposer waits a whole interval after a parent from the future", consensusPackage, []patch{{timersFile, "latestAt; !isFirstHeight", "latestAt; false"}}},
	{"lagging proposer asks only three peers", consensusPackage, []patch{{lagFile, " || r.isAwaitedAt(entry.position):", ":"}}},
	{"lagging proposer asks late", consensusPackage, []patch{{lagFile, "delay = 0", ""}}},
	{"lag check asks the same peers again", consensusPackage, []patch{{lagFile, "case entry.isSenderAsked || ", "case "}}},
	{"catch-up waits for withheld parts", "./internal/node/assembly", []patch{{"internal/node/assembly/load.go", "return work.parts[hash] == nil }", "return false }"}}},
	{"catch-up waits for a withheld certificate", simulator, []patch{{"internal/node/replica/replica.go", "return commit != nil && commit.Height == height && r.assembler.HasAllParts(commit.ValueHash)", "return commit == nil || true"}}},
	{"manifest of the parent is not served", consensusPackage, []patch{{candidatesFile, "return block.manifest", "return nil"}}},

	{"an omission gets no complaint", simulator, []patch{{"internal/node/replica/reports.go", "r.machine.HandleOmission(header)", ""}}},
	{"complaints end with their height", consensusPackage, []patch{{complaintsFile, "accused.height+complaintHeights <", "accused.height+1 <"}}},
	{"check time has no bound", consensusPackage, []patch{{"internal/core/consensus/own_delays.go", "DecisionTimeout / 2", "DecisionTimeout * 1000"}}},
	{"an unmarked block gets votes", consensusPackage, []patch{{acceptanceFile, "!s.view.IsProtocol4Due ||", "true ||"}}},
	{"demoted validators keep their turns", schedulePackage, []patch{{"internal/core/schedule/view.go", " && !v.Demoted.Contains(index)", ""}}},
	{"demoted power has no bound", schedulePackage, []patch{{demotionFile, " || 3*(passedOverPower+validator.Power) >= v.Validators.GetTotalPower()", ""}}},
	{"penalties do not decay", schedulePackage, []patch{{demotionFile, "penaltyDecayHeights = 4096", "penaltyDecayHeights = 1 << 40"}}},
	{"a complaint counts twice", chainPackage, []patch{{demotionFile, "complaint.Height <= v.Penalties[index].complaintHeight", "false"}}},
	{"a complaint needs no quorum", chainPackage, []patch{{"types/complaint.go", " || !validators.IsQuorum(validators.SumPower(c.Signers))", ""}}},
	{"state root omits the penalties", chainPackage, []patch{{"internal/core/chain/head.go", "remainder = view.Penalties.AppendTo(remainder)", ""}}},
	{"withheld parts earn the decision timeout", simulator, []patch{{timeoutsFile, "(r.isFilteredRound() || r.hasProposerLeft())", "r.hasProposerLeft()"}}},
	{"a block that died with its proposer earns the decision timeout", simulator, []patch{{timeoutsFile, " || r.hasProposerLeft()", ""}}},
	{"a block without a polka earns the decision timeout", simulator, []patch{{timeoutsFile, "case (r.isFilteredRound() || r.isRoundOfLateFence()) &&", "case false &&"}}},
	{"timeouts go only to the first collectors", consensusPackage, []patch{{votesFile, "recipients = c.getVoteRecipients(1)", ""}}},
	{"complaints go only to the first collectors", simulator, []patch{{complaintsFile, "retryCollectorFactor*c.config", "c.config"}}},
	{"proposals are not forwarded", simulator, []patch{{complaintsFile, "c.sendToIndexes(recipients, &forwarded)", ""}}},
	{"timers ignore round trips", simulator, []patch{{timersFile, "max(quorumRoundTrip, min(proposerRoundTrip, maxProposerRoundTrip))", "0 * proposerRoundTrip"}}},
	{"rows of a block have no bound", chainPackage, []patch{{"types/block_budget.go", " && b.rowCount <= b.MaxRows", ""}}},
	{"rows of a firm have no bound", chainPackage, []patch{{"types/block_budget.go", " && b.firmRowCounts[firm] <= b.MaxFirmRows", ""}}},
}
