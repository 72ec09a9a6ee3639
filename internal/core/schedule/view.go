// Package schedule derives each height's proposers, collectors and relays from the committed chain.
package schedule

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// View is everything that the committed chain fixes for deciding Context.Height. It is immutable
// once shared, and is passed by pointer.
type View struct {
	ChainID types.Hash
	// Protocol is the version of the rules by which this height's block is built, validated and executed.
	Protocol   types.ProtocolVersion
	Context    types.Context
	Parameters types.Parameters
	Validators *types.ValidatorSet
	// NextValidators is the next epoch's set from the cutoff height on, and nil before.
	NextValidators *types.ValidatorSet
	// Reports are the firms' schedule reports, and Absent the validators that they pass over. Both may be nil.
	Reports Reports
	Absent  types.Bitmap
	// Penalties are those of the firms that wasted turns, and Demoted is SelectDemoted. Both may be nil.
	Penalties Penalties
	Demoted   types.Bitmap
	// Excluded holds the convicted validators, which have no role. It may be nil.
	Excluded types.Bitmap
	// IsStopped is set when governance stopped the chain before this height, for an upgrade.
	IsStopped bool
	// IsProtocol3Due is set at the stop of types.Protocol3Upgrade. This height's block follows types.Protocol2, and the
	// next one types.Protocol3 if this one has the upgrade marker.
	IsProtocol3Due bool
	// IsProtocol4Due is set in types.Protocol3 at a stop for which types.IsProtocol4Upgrade holds. The next block follows
	// types.Protocol4 if this one has the upgrade marker, with which it has no slice.
	IsProtocol4Due bool
	// IsProtocol5Due is set in types.Protocol4 at a stop for which types.IsProtocol5Upgrade holds. The next block follows
	// types.Protocol5 if this one has the upgrade marker.
	IsProtocol5Due bool

	wheelOnce sync.Once
	// wheel lists the validators grouped by firm, and wheelEnds their cumulative powers.
	wheel     []int
	wheelEnds []types.Power
}

// A draw is a point on a circle on which each firm owns one arc, as long as its power. These steps
// are the fractional parts of the golden ratio and the square roots of 2, 3 and 7, times 2^64.
// Multiples of an irrational step are spread evenly, so draws are proportional to power, and as
// consecutive heights and rounds are more than a third of the circle apart, they change firm.
// A retry multiplies the point. Adding to it would give all turns of an absent firm to one other arc.
const (
	heightStep    = 0x9e3779b97f4a7c15
	roundStep     = 0x6a09e667f3bcc908
	retryFactor   = 0xbb67ae8584caa73b
	collectorStep = 0xa54ff53a5f1d36f1
	maxRetries    = 32
)

// FirstUnfilteredRound is the round from which nobody is passed over as absent or demoted.
const FirstUnfilteredRound = 3

// GetHeight returns the height to decide.
func (v *View) GetHeight() types.Height { return v.Context.Height }

// IsVotable reports whether this release takes part in deciding this height.
func (v *View) IsVotable() bool {
	return !v.IsStopped && (v.Protocol >= types.Protocol4 || v.IsProtocol4Due)
}

// IsUpgradeDue reports whether this height's block may have the upgrade marker.
func (v *View) IsUpgradeDue() bool { return v.IsProtocol3Due || v.IsProtocol4Due || v.IsProtocol5Due }

// IsLeavingProtocol1 reports whether this is the height of a stop that ends types.Protocol1. If its block is committed
// already, only the next context shows whether the quorum had upgraded.
func (v *View) IsLeavingProtocol1() bool {
	return v.Protocol == types.Protocol2 && v.Context.Version == types.ContextVersion1
}

// GetValidatorsOfNextHeight returns the set of the height after this one.
func (v *View) GetValidatorsOfNextHeight() *types.ValidatorSet {
	if length := v.Parameters.EpochLength; v.GetHeight() == length.GetLastHeight(length.GetEpoch(v.GetHeight())) {
		return v.NextValidators
	}
	return v.Validators
}

// GetProposer returns the index of the proposer of round.
func (v *View) GetProposer(round types.Round) int {
	return v.drawProposer(v.GetHeight(), round, v.IsAvailable)
}

// PredictProposer returns the proposer of round at a later height, provided that the blocks until then change
// neither the set, nor who is available.
func (v *View) PredictProposer(height types.Height, round types.Round) int {
	return v.drawProposer(height, round, v.IsAvailable)
}

// PredictNextProposer is PredictProposer for the next height.
func (v *View) PredictNextProposer(round types.Round) int {
	return v.PredictProposer(v.GetHeight()+1, round)
}

// PredictProposerAfter is PredictNextProposer that follows the changes of absence and demotion in block, a valid block of this height.
func (v *View) PredictProposerAfter(block *types.Block, round types.Round) int {
	next := &View{Context: types.Context{Height: v.GetHeight() + 1}, Validators: v.Validators, Penalties: v.GetPenaltiesAfter(block), Excluded: v.Excluded}
	_, next.Absent = v.GetAbsenceAfter(block)
	next.Demoted = next.SelectDemoted()
	return v.drawProposer(next.GetHeight(), round, next.IsAvailable)
}

func getPoint(height types.Height, round types.Round) uint64 {
	return uint64(height)*heightStep + uint64(round)*roundStep
}

func (v *View) drawProposer(height types.Height, round types.Round, isAvailable func(int) bool) int {
	point := getPoint(height, round)
	if round < FirstUnfilteredRound {
		if index, isFound := v.drawValidator(point, isAvailable); isFound {
			return index
		}
	}
	// If everyone is excluded, the draw's candidate keeps the schedule from being empty.
	index, _ := v.drawValidator(point, func(index int) bool { return !v.Excluded.Contains(index) })
	return index
}

// IsAvailable reports whether the validator at index is neither absent, demoted nor excluded.
func (v *View) IsAvailable(index int) bool {
	return !v.Absent.Contains(index) && !v.Demoted.Contains(index) && !v.Excluded.Contains(index)
}

// GetCollectors returns count distinct validators, or all of them if there are fewer, in the order in
// which voters of round widen. A longer list extends a shorter one. Available validators of distinct
// firms come first.
func (v *View) GetCollectors(round types.Round, count int) []int {
	return v.extendCollectors(nil, getPoint(v.GetHeight(), round), count)
}

// GetParentConfirmCollectors returns the count collectors of the parent's confirms. The first are this
// height's first proposers, which need the confirms as participation data.
func (v *View) GetParentConfirmCollectors(count int) []int {
	proposers := slices.Compact([]int{v.GetProposer(0), v.GetProposer(1)})
	return v.extendCollectors(proposers[:min(count, len(proposers))], getPoint(v.GetHeight(), 2), count)
}

func (v *View) extendCollectors(collectors []int, point uint64, count int) []int {
	count = min(count, v.Validators.GetCount())
	chosen, firms := types.NewBitmap(v.Validators.GetCount(), collectors...), map[string]bool{}
	for _, index := range collectors {
		firms[v.Validators.GetValidator(index).Firm] = true
	}
	for _, isEligible := range []func(int) bool{
		func(index int) bool { return v.IsAvailable(index) && !firms[v.Validators.GetValidator(index).Firm] },
		func(index int) bool { return v.IsAvailable(index) && !chosen.Contains(index) },
		func(index int) bool { return !chosen.Contains(index) },
	} {
		for len(collectors) < count {
			point += collectorStep
			index, isFound := v.drawValidator(point, isEligible)
			if !isFound {
				break
			}
			collectors = append(collectors, index)
			chosen.Add(index)
			firms[v.Validators.GetValidator(index).Firm] = true
		}
	}
	return collectors
}

// drawValidator returns the eligible validator for point, or any candidate and false if none is eligible.
// A rejected candidate does not move any other point's result.
func (v *View) drawValidator(point uint64, isEligible func(int) bool) (int, bool) {
	v.wheelOnce.Do(v.buildWheel)
	for range maxRetries {
		if index := v.wheel[v.findSlot(point)]; isEligible(index) {
			return index, true
		}
		point *= retryFactor
	}
	firstSlot := v.findSlot(point)
	for offset := range v.wheel {
		if index := v.wheel[(firstSlot+offset)%len(v.wheel)]; isEligible(index) {
			return index, true
		}
	}
	return v.wheel[firstSlot], false
}

func (v *View) findSlot(point uint64) int {
	offset, _ := bits.Mul64(point, uint64(v.Validators.GetTotalPower()))
	return sort.Search(len(v.wheelEnds), func(slot int) bool { return v.wheelEnds[slot] > types.Power(offset) })
}

func (v *View) buildWheel() {
	validators := v.Validators.GetValidators()
	v.wheel, v.wheelEnds = make([]int, len(validators)), make([]types.Power, len(validators))
	for index := range v.wheel {
		v.wheel[index] = index
	}
	slices.SortFunc(v.wheel, func(left, right int) int {
		return cmp.Or(cmp.Compare(validators[left].Firm, validators[right].Firm), cmp.Compare(left, right))
	})
	var end types.Power
	for slot, index := range v.wheel {
		end += validators[index].Power
		v.wheelEnds[slot] = end
	}
}

// IsAboutToPropose reports whether the validator with nodeKey proposes round, the next round or, probably, the next height.
func (v *View) IsAboutToPropose(nodeKey crypto.Ed25519PublicKey, round types.Round) bool {
	index, isValidator := v.Validators.FindNodeKey(nodeKey)
	return isValidator && (index == v.GetProposer(round) || index == v.GetProposer(round+1) || index == v.PredictProposer(v.GetHeight()+1, 0))
}

// PassedOverFirm is the part of a firm that has no turns in the first rounds, for one cause.
type PassedOverFirm struct {
	Firm string `json:"firm"`
	// Cause is "absent" or "demoted".
	Cause string      `json:"cause"`
	Power types.Power `json:"power"`
	// EndHeight is the first height after a demotion, and 0 for an absence.
	EndHeight types.Height `json:"end_height"`
}

// ListPassedOverFirms returns the firms with absent or demoted validators, by descending power. It is never nil.
func (v *View) ListPassedOverFirms() []PassedOverFirm {
	firms := []PassedOverFirm{}
	for index, validator := range v.Validators.GetValidators() {
		entry := PassedOverFirm{Firm: validator.Firm, Cause: "absent"}
		if v.Demoted.Contains(index) {
			entry.Cause, entry.EndHeight = "demoted", v.Penalties[v.Penalties.findFirm(validator.Firm)].EndHeight
		} else if !v.Absent.Contains(index) {
			continue
		}
		offset := slices.IndexFunc(firms, func(listed PassedOverFirm) bool { return listed.Firm == entry.Firm && listed.Cause == entry.Cause })
		if offset < 0 {
			offset, firms = len(firms), append(firms, entry)
		}
		firms[offset].Power += validator.Power
	}
	slices.SortStableFunc(firms, func(left, right PassedOverFirm) int { return cmp.Compare(right.Power, left.Power) })
	return firms
}
