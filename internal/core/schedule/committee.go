package schedule

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Group is the validators with an index from First up to, but excluding, End. In a large set, its members sum their votes.
type Group struct{ First, End int }

// GetGroup returns the group of the validator at index. There are about as many groups as one has members.
func GetGroup(validators *types.ValidatorSet, index int) Group {
	size := int(math.Ceil(math.Sqrt(float64(validators.GetCount()))))
	return Group{index / size * size, min(index/size*size+size, validators.GetCount())}
}

// Contains reports whether the validator at index is a member.
func (g Group) Contains(index int) bool { return index >= g.First && index < g.End }

// GetCommittee returns count distinct validators, or all of them if there are fewer, that collect the votes of a large
// set. Within an epoch it changes only with who is available, so their links stay in use.
func (v *View) GetCommittee(count int) []int {
	return v.extendCollectors(nil, uint64(v.Parameters.EpochLength.GetEpoch(v.GetHeight()))*heightStep, count)
}
