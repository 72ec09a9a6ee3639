package scenario

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (r *run) getName(index int) string { return r.validators.GetValidator(index).Name }

func (r *run) getNames(indexes []int) (names []string) {
	for _, index := range indexes {
		names = append(names, r.getName(index))
	}
	return names
}

func (r *run) sumPower(indexes []int) types.Power {
	return r.validators.SumPower(types.NewBitmap(r.ValidatorCount, indexes...))
}

func (r *run) getShare(indexes []int) float64 {
	return float64(r.sumPower(indexes)) / float64(r.validators.GetTotalPower())
}

func (r *run) isQuorum(indexes []int) bool { return r.validators.IsQuorum(r.sumPower(indexes)) }

func (r *run) isUnderOneThird(indexes []int) bool {
	return 3*r.sumPower(indexes) < r.validators.GetTotalPower()
}

// listOthers returns the validators that are not among excluded, in ascending order.
func (r *run) listOthers(excluded []int) (others []int) {
	for index := range r.ValidatorCount {
		if !slices.Contains(excluded, index) {
			others = append(others, index)
		}
	}
	return others
}

// chooseMinority returns up to maxCount random validators, as many as stay under a third of the power.
func (r *run) chooseMinority(maxCount int) (chosen []int) {
	for _, index := range r.random.Perm(r.ValidatorCount) {
		if extended := append(slices.Clone(chosen), index); len(extended) <= maxCount && r.isUnderOneThird(extended) {
			chosen = extended
		}
	}
	return chosen
}

// chooseQuorum returns random validators that are just a quorum, and never all of them.
func (r *run) chooseQuorum() []int {
	for {
		order := r.random.Perm(r.ValidatorCount)
		for count := range order {
			if r.isQuorum(order[:count]) {
				return order[:count]
			}
		}
	}
}

// chooseSplit returns faulty validators with about half of the power, and two honest sides, each of
// which is a quorum together with them.
func (r *run) chooseSplit() (faulty []int, sides [2][]int) {
	for {
		faulty, sides = nil, [2][]int{}
		for _, index := range r.random.Perm(r.ValidatorCount) {
			switch {
			case r.getShare(faulty) < 0.48:
				faulty = append(faulty, index)
			case r.sumPower(sides[0]) <= r.sumPower(sides[1]):
				sides[0] = append(sides[0], index)
			default:
				sides[1] = append(sides[1], index)
			}
		}
		if len(sides[1]) > 0 && r.isQuorum(slices.Concat(faulty, sides[0])) && r.isQuorum(slices.Concat(faulty, sides[1])) {
			return faulty, sides
		}
	}
}
