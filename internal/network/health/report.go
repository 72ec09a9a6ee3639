package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Verdict says whether blocks are committed and, if not, where the cause is.
type Verdict string

// The verdicts.
const (
	Settling       Verdict = "settling"
	NodeProblem    Verdict = "node_problem"
	NetworkStalled Verdict = "network_stalled"
)

const (
	// MaxLag is the number of heights by which a healthy node may trail another.
	MaxLag = 3
	// Firms replace disks independently while less than 1/recoveringPowerDivisor of the power lacks history.
	recoveringPowerDivisor = 10
	// lowDiskShare and maxClockOffset are also the thresholds of the shipped alert rules.
	lowDiskShare   = 0.1
	maxClockOffset = time.Second
)

// Report is one node's view of itself and of the validators.
type Report struct {
	Verdict     Verdict `json:"verdict"`
	Explanation string  `json:"explanation"`
	// Alarms need an operator whatever the verdict is.
	Alarms []string `json:"alarms"`
	// Notices are facts that need no action by this node's operator.
	Notices []string `json:"notices,omitempty"`

	Node string `json:"node"`
	// NodeKey and ChainID are zero in a report of release 0.5.0 or earlier.
	NodeKey transport.PeerID `json:"node_key,omitzero"`
	ChainID types.Hash       `json:"chain_id,omitzero"`
	Height  types.Height     `json:"height"`
	Round   types.Round      `json:"round"`
	// BlockAgeMs is the node's clock minus the time of its last block.
	BlockAgeMs int64 `json:"block_age_ms"`
	// ClockOffsetMs is the node's clock minus the power-weighted median of the answering validators' clocks.
	ClockOffsetMs      int64  `json:"clock_offset_ms"`
	DiskAvailableBytes uint64 `json:"disk_available_bytes"`
	// DiskDaysLeft is nil unless the disk is filling.
	DiskDaysLeft *float64    `json:"disk_days_left,omitempty"`
	Readiness    []Readiness `json:"readiness,omitempty"`

	// AnsweringPower includes the node's own. VotingPower is the part of it that is current and can vote.
	AnsweringPower types.Power   `json:"answering_power"`
	VotingPower    types.Power   `json:"voting_power"`
	TotalPower     types.Power   `json:"total_power"`
	MissingFirms   []MissingFirm `json:"missing_firms"`
	// PassedOverFirms is a decision of the proposer schedule, and no accusation.
	PassedOverFirms []schedule.PassedOverFirm `json:"passed_over_firms,omitempty"`
	// OmissionCounts holds, by firm, the blocks that have omitted owed transfers since the node's start.
	OmissionCounts map[string]int `json:"omission_counts,omitempty"`
	// MissingCauses holds, by name, the cause for each validator that is not in VotingPower.
	MissingCauses map[string]string `json:"-"`
}

// Readiness is the state of one condition of /readyz.
type Readiness struct {
	Name    string `json:"name"`
	IsReady bool   `json:"is_ready"`
	Cause   string `json:"cause,omitempty"`
}

// MissingFirm is a firm with validators that contribute nothing to VotingPower.
type MissingFirm struct {
	Firm         string      `json:"firm"`
	MissingPower types.Power `json:"missing_power"`
	// Validators holds each name with its cause, such as "v003 (no answer)".
	Validators []string `json:"validators"`
}

// Observation is the input of Diagnose.
type Observation struct {
	Name    string
	Self    transport.PeerID
	ChainID types.Hash
	// ProvenHeight is the highest height for which the node has verified a commit certificate.
	ProvenHeight types.Height
	Readiness    []Readiness
	State        State
	Round        types.Round
	BlockAge     time.Duration
	// MaxClockDrift is how far a block's time may be ahead of a voter's clock.
	MaxClockDrift time.Duration
	// IsStalled says that the node has committed no block for several block intervals.
	IsStalled bool
	// IsStopped says that governance has stopped the chain for MissingUpgrades, which this node lacks.
	IsStopped       bool
	MissingUpgrades []string
	// FirmsWithoutReferenceFiles are the indexed firms of a successor chain whose earlier references this node cannot check.
	FirmsWithoutReferenceFiles []string
	// IsOriginAmbiguous says that the genesis does not show whether the chain is a successor.
	IsOriginAmbiguous bool
	// OldProtocol is the node's protocol while it is below the stop for types.Protocol4, and otherwise 0.
	OldProtocol types.ProtocolVersion
	// IsProtocol4Due says that the node is at that stop, and RunsProtocol4 that the chain runs types.Protocol4.
	IsProtocol4Due, RunsProtocol4 bool
	// IsProtocol5Due says that the node is at the stop for types.Protocol5.
	IsProtocol5Due bool
	// HasUnmarkedLock says that the node is at that stop, and has locked a block without the upgrade marker.
	HasUnmarkedLock bool
	Validators      *types.ValidatorSet
	PassedOverFirms []schedule.PassedOverFirm
	OmissionCounts  map[string]int
	Answers         map[transport.PeerID]Answer
	// RefusingPower is that of the validators which refuse this node's key.
	RefusingPower types.Power

	HasSeenFork, IsNamed, HasSeenForeignContext bool
	DiskAvailableBytes, DiskSizeBytes           uint64
	// LacksValidatorKey says that Validators has this node, but with a key that the node does not hold.
	LacksValidatorKey bool
	// LacksHistoryProof says that the node has refused a snapshot above its tip for lack of a proof.
	LacksHistoryProof bool
	// HasOverdueBundle says that many blocks have omitted a bundle that the node admitted.
	HasOverdueBundle bool
	// IsIndexClosed says that the index has failed, and has not been opened again.
	IsIndexClosed bool
	// IsIndexIncomplete says that the index is closed or lacks heights. That also sets State.LacksHistory.
	IsIndexIncomplete bool
	// HasForeignArchive says that the node's archive has a certified block which is not on the node's branch.
	HasForeignArchive bool
	// IsArchiveIncomplete says that the archive lacks pruned heights, which no backfill fetches. MissingHeights includes them.
	IsArchiveIncomplete bool
	// IsArchiveStalled says that the archive has stopped growing.
	IsArchiveStalled bool
	// IsArchiveUnchecked says that the archive has not shown whether it holds the pruned heights. That also sets State.LacksHistory.
	IsArchiveUnchecked bool
	// IsOutsideSet says that the node has a validator key, and that Validators does not have the node.
	IsOutsideSet bool
	// MissingHeights describes the heights that the node lacks if State.LacksHistory. IsBackfillStalled says that none has arrived lately.
	MissingHeights    string
	IsBackfillStalled bool
	// CertificateTimeLeft is the part of CertificateLifetime for which clients still accept the API certificate. Both are 0 without TLS.
	CertificateTimeLeft, CertificateLifetime time.Duration
}

// Diagnose builds the report for an observation.
func Diagnose(observation Observation) *Report {
	o := &observation
	members := o.listAnsweringMembers()
	// One faulty peer can claim any height or time, so both need the backing of a share of the power.
	networkHeight := selectByPower(members, o.Validators.GetTotalPower()/3, func(m member) types.Height { return m.Height })
	networkHeight = max(networkHeight, o.ProvenHeight)
	report := &Report{
		NodeKey: o.Self, ChainID: o.ChainID, Readiness: o.Readiness,
		Node: o.Name, Height: o.State.Height, Round: o.Round, BlockAgeMs: o.BlockAge.Milliseconds(), PassedOverFirms: o.PassedOverFirms, OmissionCounts: o.OmissionCounts,
		DiskAvailableBytes: o.DiskAvailableBytes, TotalPower: o.Validators.GetTotalPower(), Alarms: []string{}, MissingFirms: []MissingFirm{},
	}
	for _, m := range members {
		report.AnsweringPower += m.power
	}
	report.ClockOffsetMs = selectByPower(members, report.AnsweringPower/2, func(m member) int64 { return m.ClockOffset.Milliseconds() })
	report.countVotingPower(o, networkHeight)
	report.Verdict, report.Explanation = report.explainVerdict(o, networkHeight)
	report.addAlarms(o)
	report.addNotices(o)
	return report
}

// IsHealthy reports whether the node is settling, meets every condition of /readyz, and raises no alarm.
func (r *Report) IsHealthy() bool {
	return r.Verdict == Settling && len(r.Alarms) == 0 && r.IsReady()
}

// IsReady reports whether the node meets every condition of /readyz.
func (r *Report) IsReady() bool {
	return !slices.ContainsFunc(r.Readiness, func(condition Readiness) bool { return !condition.IsReady })
}

// A node with less than fullDiskBytes can still start, and then halts again at a later write.
const (
	fullDiskBytes       = 1 << 20
	fullDiskExplanation = "The data disk is full, so this node has stopped signing. Add or free space; it then resumes by itself."
)

// NewFullDiskReport returns the report of a node that has stopped, with cause, until its disk has space.
func NewFullDiskReport(name string, availableBytes uint64, cause error) *Report {
	return &Report{
		Verdict: NodeProblem, Node: name, DiskAvailableBytes: availableBytes, Alarms: []string{}, MissingFirms: []MissingFirm{},
		Explanation: fmt.Sprintf("%s (%v)", fullDiskExplanation, cause),
	}
}

type member struct {
	Answer
	power types.Power
}

func (o *Observation) findAnswer(validator *types.Validator) (Answer, bool) {
	if validator.NodeKey == o.Self {
		return Answer{State: o.State}, true
	}
	answer, hasAnswered := o.Answers[validator.NodeKey]
	return answer, hasAnswered
}

func (o *Observation) listAnsweringMembers() (members []member) {
	for _, validator := range o.Validators.GetValidators() {
		if answer, hasAnswered := o.findAnswer(&validator); hasAnswered {
			members = append(members, member{answer, validator.Power})
		}
	}
	return members
}

// listValidators returns the names and the power of the validators that isSelected accepts.
func (o *Observation) listValidators(isSelected func(answer Answer, hasAnswered bool) bool) (names string, power types.Power) {
	var selected []string
	for _, validator := range o.Validators.GetValidators() {
		if isSelected(o.findAnswer(&validator)) {
			selected, power = append(selected, validator.Name), power+validator.Power
		}
	}
	return strings.Join(selected, ", "), power
}

func lacksHistory(answer Answer, _ bool) bool { return answer.LacksHistory }

// selectByPower returns the highest value that members with more than threshold power reach, or zero.
func selectByPower[T cmp.Ordered](members []member, threshold types.Power, getValue func(member) T) (value T) {
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(getValue(b), getValue(a)) })
	var power types.Power
	for _, m := range members {
		if power += m.power; power > threshold {
			return getValue(m)
		}
	}
	return value
}

func (r *Report) countVotingPower(o *Observation, networkHeight types.Height) {
	r.MissingCauses = map[string]string{}
	for _, validator := range o.Validators.GetValidators() {
		var cause string
		switch answer, hasAnswered := o.findAnswer(&validator); {
		case !hasAnswered:
			cause = "no answer"
		case answer.Height+MaxLag < networkHeight:
			cause = fmt.Sprintf("behind at height %d", answer.Height)
		case !answer.CanVote:
			cause = answer.Obstacle.String()
		case o.isOfEarlierRelease(answer, true):
			cause = MissingUpgrade.String()
		default:
			r.VotingPower += validator.Power
			continue
		}
		r.MissingCauses[validator.Name] = cause
		index := slices.IndexFunc(r.MissingFirms, func(firm MissingFirm) bool { return firm.Firm == validator.Firm })
		if index < 0 {
			index, r.MissingFirms = len(r.MissingFirms), append(r.MissingFirms, MissingFirm{Firm: validator.Firm})
		}
		firm := &r.MissingFirms[index]
		firm.MissingPower += validator.Power
		firm.Validators = append(firm.Validators, fmt.Sprintf("%s (%s)", validator.Name, cause))
	}
	slices.SortStableFunc(r.MissingFirms, func(a, b MissingFirm) int { return cmp.Compare(b.MissingPower, a.MissingPower) })
}

func (r *Report) explainVerdict(o *Observation, networkHeight types.Height) (Verdict, string) {
	switch {
	case o.IsStalled && o.DiskSizeBytes > 0 && o.DiskAvailableBytes < fullDiskBytes:
		return NodeProblem, fullDiskExplanation
	case o.IsStalled && o.State.Height < networkHeight && (o.HasSeenFork || o.HasSeenForeignContext):
		return NodeProblem, fmt.Sprintf(branchPrefix+"%d, on a branch that does not continue this node's chain. "+
			"This node does not catch up. Keep its data, and see docs/runbooks.md.", networkHeight)
	case o.IsStopped:
		return NodeProblem, stoppedPrefix + fmt.Sprintf("Install the release that implements %q, and restart this node. ", o.MissingUpgrades) +
			"Add a name to completed_upgrades only after that: with this release, the node would pass the stop under the old rules."
	case o.State.Height+MaxLag < networkHeight && o.LacksHistoryProof:
		return NodeProblem, fmt.Sprintf(behindPrefix+"the network is at height %d. It fetches every block, because no peer has proved "+
			"that its snapshot extends this node's chain. If its height does not rise, the peers lack those blocks or are on another branch.", networkHeight)
	case o.State.Height+MaxLag < networkHeight:
		return NodeProblem, fmt.Sprintf(behindPrefix+"the network is at height %d. It catches up by itself; if its height does not rise, read its log.", networkHeight)
	case o.OldProtocol != 0:
		return NodeProblem, GetUpgradeAdvice(o.OldProtocol)
	case o.HasUnmarkedLock:
		return NodeProblem, unmarkedLockAdvice
	case !o.IsStalled && o.State.Obstacle == MissingSignerRecord, !o.IsStalled && o.State.Obstacle == IncompleteFence:
		return NodeProblem, "Blocks arrive, but this validator does not vote yet: it needs answers from validators with a quorum of the power. " +
			"If that lasts, check its links and firewall."
	case !o.IsStalled:
		return Settling, "Blocks are being committed."
	case o.isRefused():
		return NodeProblem, "This node reaches validators with over a third of the power, but they refuse its node key. On their chain it is no validator or " +
			"follower: it was removed, convicted or given another key, or is not registered yet. If it has just joined, they may be behind."
	case 3*r.AnsweringPower < r.TotalPower || len(o.Answers) == 0:
		return NodeProblem, "This node is cut off: it hears too few validators to know the state of the network. " +
			"Check its links and firewall. If other firms' nodes say the same, most of the network is down."
	case !o.Validators.IsQuorum(r.AnsweringPower):
		return NetworkStalled, "There is no quorum: the validators that give no answer are down or cut off. Settlement resumes by itself when they return."
	case !o.Validators.IsQuorum(r.VotingPower):
		return NetworkStalled, "A quorum answers, but too few of them vote. " + o.explainMissingVotes()
	default:
		return NetworkStalled, "A quorum answers and can vote, but commits nothing. Check the validators' clocks, disks and load."
	}
}

// isRefused needs an honest validator among those that refuse this node.
func (o *Observation) isRefused() bool {
	return o.IsStalled && 3*o.RefusingPower > o.Validators.GetTotalPower()
}

// isOfEarlierRelease reports whether a validator votes at a stalled stop for types.Protocol4 or 5, and may do so in the protocol before it.
func (o *Observation) isOfEarlierRelease(answer Answer, _ bool) bool {
	return (o.IsProtocol4Due || o.IsProtocol5Due) && o.IsStalled && answer.CanVote && answer.Height == o.State.Height && answer.Obstacle != NoObstacleAtStop
}

func (o *Observation) explainMissingVotes() string {
	sumPower := func(obstacle Obstacle) types.Power {
		_, power := o.listValidators(func(answer Answer, _ bool) bool { return answer.Obstacle == obstacle })
		return power
	}
	silentNames, _ := o.listValidators(func(_ Answer, hasAnswered bool) bool { return !hasAnswered })
	_, earlierReleasePower := o.listValidators(o.isOfEarlierRelease)
	switch {
	case earlierReleasePower > 0 && o.IsProtocol5Due:
		return "The chain has stopped for protocol 5, and some validators vote there with release 0.5.0. It resumes when a quorum runs this release."
	case earlierReleasePower > 0:
		return "The chain has stopped for protocol 4, and some validators vote there with an earlier release. It resumes when they have installed " +
			"this one. Release 0.4.0 must not have the stop's name in completed_upgrades."
	case sumPower(MissingUpgrade) > 0:
		return "The chain has stopped for an upgrade, and resumes when the validators that are not upgraded have installed it."
	case sumPower(MissingSignerRecord) > 0 && silentNames != "":
		return "Some have no signer record. First bring back " + silentNames + ": a validator that gives no answer may hold the only copy of later blocks."
	case !o.Validators.IsQuorum(o.Validators.GetTotalPower() - sumPower(MissingSignerRecord)):
		return "A third of the power or more have lost their signer records, so the chain does not resume by itself; see docs/runbooks.md."
	default:
		return "Each missing validator is listed with its cause. One that has restarted votes again by itself."
	}
}

func (r *Report) addNotices(o *Observation) {
	if o.RunsProtocol4 {
		r.Notices = append(r.Notices, "The chain runs protocol 4, whose rules have known bugs. Once all validators run this release, "+
			"vote for --stop-for-upgrade protocol-5=HEIGHT, with a suffix if that name has served; see docs/runbooks.md.")
	}
	if o.IsOutsideSet {
		r.Notices = append(r.Notices, "This node has a validator key, but is not in the current validator set.")
	}
	if names, power := o.listValidators(lacksHistory); names != "" && power*recoveringPowerDivisor < r.TotalPower {
		r.Notices = append(r.Notices, "Replace no other disk of their firms while these validators are backfilling their history: "+names+".")
	} else if names != "" {
		r.Notices = append(r.Notices, "Replace no other disk while these validators are backfilling their history: "+names+".")
	}
}

func (r *Report) addAlarms(o *Observation) {
	// Faulty validators alone cannot raise an alarm on another node.
	_, backfillingPower := o.listValidators(lacksHistory)
	_, isMember := o.Validators.FindNodeKey(o.Self)
	isBackfilling := o.State.LacksHistory && !o.IsArchiveIncomplete && (o.MissingHeights != "" || (!o.IsArchiveUnchecked && !o.IsIndexIncomplete))
	for _, alarm := range []struct {
		isRaised bool
		text     string
	}{
		{o.HasSeenFork, "This node holds proof of a fork."},
		{o.HasOverdueBundle, "Blocks are committed without the batches that this node has admitted. Check its uplink and its firm's load; " +
			"if other firms' nodes say the same, check the validators' load."},
		{o.IsNamed, "Committed evidence names this validator."},
		{isMember && o.isRefused(), "This validator may have been removed or convicted: over a third of the power refuses its node key. " +
			"Run zuvaro evidence list through another node."},
		{o.HasSeenForeignContext, "A quorum certified a state that differs from this node's."},
		{o.IsArchiveIncomplete, "This node lacks heights that it has pruned, because its archive lacks them. The writer repairs single objects by itself. " +
			"If the whole archive is gone, mount it or run zuvaro archive repair; the log has the cause. Replace no other disk of this firm."},
		{o.IsArchiveUnchecked, "This node's archive has not answered or is still being verified, so it may lack the pruned heights. Its log has any failure. Replace no other disk."},
		{isBackfilling && !o.IsBackfillStalled, "This node lacks heights, and is backfilling them. Replace no other disk of this firm until it has finished."},
		{o.State.LacksHistory && o.IsBackfillStalled, "This node lacks heights that no peer supplies: " + o.MissingHeights +
			". Bring back a node or an archive that has them, and replace no other disk."},
		{!o.State.LacksHistory && 3*backfillingPower >= r.TotalPower, "A third of the power or more lacks heights. Do not replace this node's disk."},
		{o.LacksValidatorKey, "This node is a validator, but cannot vote: validator_key_file is not set, or is not the key in the validator set."},
		{o.IsIndexIncomplete && !o.IsIndexClosed, "This node's index is incomplete, and payments need complete ones. Stop no other node until this one has read its history."},
		{o.IsIndexClosed, "The index cannot be opened, so this node answers no reference check or statement. Its log has the cause; check the disk of data/index."},
		{len(o.FirmsWithoutReferenceFiles) > 0 && o.IsOriginAmbiguous && o.OldProtocol == 0, "This node attests no row of " +
			strings.Join(o.FirmsWithoutReferenceFiles, ", ") + ", because " + referencefile.ErrOriginUndeclared.Error() + ". Then restart."},
		{len(o.FirmsWithoutReferenceFiles) > 0 && !o.IsOriginAmbiguous, "This node lacks usable .references or .lookalikes files of " + strings.Join(o.FirmsWithoutReferenceFiles, ", ") +
			", so it attests no row of theirs. Put the files beside the genesis file, and restart."},
		{o.IsArchiveStalled, "The archive does not grow, so no later block is pruned. The log names its writer and the cause. " +
			"If that node is gone, set archive.writer to another node of the firm."},
		{o.HasForeignArchive, "The archive has blocks of another branch, so this node neither prunes nor replaces them. Move the archive aside, or the objects that its log names."},
		{o.CertificateLifetime > 0 && o.CertificateTimeLeft <= 0, "The API certificate has expired or is not valid yet, so every client fails. Replace it, and send the node SIGHUP."},
		{o.CertificateTimeLeft > 0 && o.CertificateTimeLeft < o.CertificateLifetime/10, "The API certificate expires soon. Replace it, and send the node SIGHUP."},
		{float64(o.DiskAvailableBytes) < lowDiskShare*float64(o.DiskSizeBytes), "The data disk is more than 90% full."},
		{-o.BlockAge > o.MaxClockDrift+maxClockOffset, "The last block's time is ahead of this node's clock. If that clock is right, " +
			"deadlines pass early, and statements by date omit payments."},
		{max(r.ClockOffsetMs, -r.ClockOffsetMs) > maxClockOffset.Milliseconds(), "This node's clock differs from the other validators'."},
	} {
		if alarm.isRaised {
			r.Alarms = append(r.Alarms, alarm.text)
		}
	}
}
