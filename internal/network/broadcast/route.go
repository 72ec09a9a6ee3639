package broadcast

import (
	"encoding/binary"
	"slices"
)

// rootPosition is the position of the proposer in every tree.
const rootPosition = -1

// route holds the trees of one part's shards. It is a function of the signed header alone.
//
// A tree numbers its receivers breadth first. The validators that can relay come first, in an order
// that the part's hash rotates, and the skipped ones last. Each shard rotates that order further,
// so the shards of a part have different relays.
type route struct {
	plan
	relays, leaves []int
	// selfIndex is the index of this node in relays, or -1.
	selfIndex int
	// shardRotation is the number of positions that have children.
	shardRotation int
}

func newRoute(h *header, validatorCount, proposer, self int) *route {
	r := &route{plan: h.plan}
	candidates := make([]int, 0, validatorCount)
	for validator := range validatorCount {
		switch {
		case validator == proposer:
		case h.skipped.Contains(validator):
			r.leaves = append(r.leaves, validator)
		default:
			candidates = append(candidates, validator)
		}
	}
	if count := len(candidates); count > 0 {
		// Neighbours in the set often share a firm or a machine. A stride near count divided by
		// the golden ratio keeps them apart.
		stride := count*618/1000 + 1
		for !areCoprime(stride, count) {
			stride++
		}
		offset := int((uint64(binary.BigEndian.Uint32(h.hash[:])) + uint64(h.height) + uint64(h.round)) % uint64(count))
		r.relays = make([]int, count)
		for index := range r.relays {
			r.relays[index] = candidates[(offset+index*stride)%count]
		}
	}
	r.selfIndex = slices.Index(r.relays, self)
	r.shardRotation = divideRoundingUp(max(r.getReceiverCount()-r.rootFanout, 0), r.relayFanout)
	return r
}

func areCoprime(left, right int) bool {
	for right != 0 {
		left, right = right, left%right
	}
	return left == 1
}

func (r *route) getReceiverCount() int { return len(r.relays) + len(r.leaves) }

// findOwnPosition returns this node's position in the tree of a shard, if it has children there.
func (r *route) findOwnPosition(shardIndex int) (position int, isRelay bool) {
	if r.selfIndex < 0 {
		return 0, false
	}
	count := len(r.relays)
	position = (r.selfIndex + count - shardIndex*r.shardRotation%count) % count
	return position, position < r.shardRotation
}

// getTargets returns the validators to which the node at position sends a shard: its children and,
// for each child that is skipped or not connected, that child's targets. Targets that relay are first.
func (r *route) getTargets(shardIndex, position int, isConnected func(validator int) bool) []int {
	var targets []int
	for parents := []int{position}; len(parents) > 0; parents = parents[1:] {
		first, count := r.rootFanout+parents[0]*r.relayFanout, r.relayFanout
		if parents[0] == rootPosition {
			first, count = 0, r.rootFanout
		}
		for child := first; child < min(first+count, r.getReceiverCount()); child++ {
			validator := r.getValidator(shardIndex, child)
			isReachable := isConnected(validator)
			if isReachable {
				targets = append(targets, validator)
			}
			if !isReachable || child >= len(r.relays) {
				parents = append(parents, child)
			}
		}
	}
	return targets
}

func (r *route) getValidator(shardIndex, position int) int {
	if position >= len(r.relays) {
		return r.leaves[position-len(r.relays)]
	}
	return r.relays[(position+shardIndex*r.shardRotation)%len(r.relays)]
}
