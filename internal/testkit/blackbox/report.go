package blackbox

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Promise names one check.
type Promise string

// The checks. A record that breaks CompleteRecord lacks what another check needs.
const (
	OneOrder           Promise = "one_order"            // Positions are distinct, agree with real time, and are equal on all receipts and disks.
	ExactlyOnce        Promise = "exactly_once"         // A reference has one outcome and one content, and no block has a row that no client sent.
	AtomicGroups       Promise = "atomic_groups"        // No group is split, or settles in part.
	ModelAgreement     Promise = "model_agreement"      // Statuses and balances equal the model's.
	Conservation       Promise = "conservation"         // Each asset's total equals that of the genesis.
	CurrentReads       Promise = "current_reads"        // A read covers every height that any client knew at its start.
	CompleteListings   Promise = "complete_listings"    // No statement or feed omits, adds or alters an entry.
	RefusalIsCertain   Promise = "refusal_is_certain"   // No submission of a refused row has executed.
	TimeoutIsUnknown   Promise = "timeout_is_unknown"   // A timeout is unknown, and a status without a position is unknown or refused.
	ValidReceipts      Promise = "valid_receipts"       // Each receipt proves its row, position and status.
	Durability         Promise = "durability"           // At an audit, each acknowledged height is on a quorum's disks.
	NoFalseAccusation  Promise = "no_false_accusation"  // Evidence names only declared offenses, and reports no fork.
	OffenseCommitsOnce Promise = "offense_commits_once" // Each declared offense is in one block, within 20 heights.
	QuorumRequired     Promise = "quorum_required"      // No row is first sent and acknowledged within one outage.
	SettlementRules    Promise = "settlement_rules"     // The stored outcomes follow ledgermodel.Chain.
	OwnLegsOnly        Promise = "own_legs_only"        // A firm reads only the outcomes with its reference or its account.
	AvailableReads     Promise = "available_reads"      // After the last fault, each read is answered at its first attempt, within 15 s.
	RecoveryTimes      Promise = "recovery_times"       // After an isolated fault, commits resume within 5 s. A validator votes 10 s after a restart, and 30 s after a wipe.
	CompleteRecord     Promise = "complete_record"
)

// maxExampleCount bounds the described violations of one promise.
const maxExampleCount = 5

// Report is the result of Check.
type Report struct {
	Violations map[Promise]*Violations `json:"violations"`
	// Counts says how much each check covered.
	Counts   map[string]int `json:"counts"`
	Audits   []AuditSummary `json:"audits"`
	Stalls   []Stall        `json:"stalls"`
	Restarts []Restart      `json:"restarts"`
}

// Violations counts the violations of one promise and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// AuditSummary describes the audits of one label.
type AuditSummary struct {
	Label     string `json:"label"`
	DiskCount int    `json:"disk_count"`
	// HeightCount heights were acknowledged before the audit. MinPowerShare is the least share of the
	// power that stores one of them.
	HeightCount   int     `json:"height_count"`
	MinPowerShare float64 `json:"min_power_share"`
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	if r.Violations[promise] == nil {
		r.Violations[promise] = new(Violations)
	}
	violations := r.Violations[promise]
	if violations.Count++; violations.Count <= maxExampleCount {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
}

// GetError describes the violations, or returns nil.
func (r *Report) GetError() (err error) {
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		violations := r.Violations[promise]
		err = errors.Join(err, fmt.Errorf("%d violations of %s:\n  %s", violations.Count, promise, strings.Join(violations.Examples, "\n  ")))
	}
	return err
}

// FormatSummary returns the counts, audits, stalls and restart times as text.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%s=%d ", name, r.Counts[name])
	}
	text.WriteByte('\n')
	for _, audit := range r.Audits {
		fmt.Fprintf(&text, "audit %s: %d disks; each of %d acknowledged heights is on at least %.1f%% of the power\n",
			audit.Label, audit.DiskCount, audit.HeightCount, 100*audit.MinPowerShare)
	}
	for _, stall := range r.Stalls {
		fmt.Fprintf(&text, "stall at %d ms after height %d: %d ms", stall.StartMs, stall.Height, stall.DurationMs)
		if stall.ResumeMs != nil {
			fmt.Fprintf(&text, ", ended %d ms after the quorum returned", *stall.ResumeMs)
		}
		text.WriteByte('\n')
	}
	text.WriteString(r.formatRestarts("restarted", false) + r.formatRestarts("wiped", true))
	return text.String()
}

func (r *Report) formatRestarts(kind string, isWiped bool) string {
	var delays []int64
	notVotingCount := 0
	for _, restart := range r.Restarts {
		if restart.IsWiped == isWiped && restart.VotingMs != nil {
			delays = append(delays, *restart.VotingMs)
		} else if restart.IsWiped == isWiped {
			notVotingCount++
		}
	}
	text := fmt.Sprintf("%s validators: %d stopped before voting, %d voted again", kind, notVotingCount, len(delays))
	if slices.Sort(delays); len(delays) > 0 {
		text += fmt.Sprintf(" (median %d ms, maximum %d ms)", delays[len(delays)/2], delays[len(delays)-1])
	}
	return text + "\n"
}
