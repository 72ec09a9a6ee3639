package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// indexAnswer is what one index, or a quorum of them, says about a list of references.
type indexAnswer struct {
	// firstUses has a zero position for each reference that is unused in heights 1 to coveredHeight, or undecided.
	firstUses     []types.Position
	coveredHeight types.Height
	// isUndecided marks the references with neither a quorum nor a receipt. It is nil if there are none.
	isUndecided []bool
}

// getRange returns the answer for count references from offset.
func (a *indexAnswer) getRange(offset, count int) indexAnswer {
	part := indexAnswer{firstUses: a.firstUses[offset:][:count], coveredHeight: a.coveredHeight}
	if a.isUndecided != nil {
		part.isUndecided = a.isUndecided[offset:][:count]
	}
	return part
}

func (a *indexAnswer) hasDecidedReference() bool {
	return a.isUndecided == nil || slices.Contains(a.isUndecided, false)
}

// referenceTally decides each reference of one lookup by itself, so that a false claim about one delays no other.
// A reference is used once a receipt proves it or a quorum names one position, and unused once a quorum says so.
type referenceTally struct {
	quorum         firmQuorum
	referenceCount int

	mutex sync.Mutex
	// claims has the highest covered height first.
	claims []indexClaim
	// provenUses maps the index of a reference to the position of its verified receipt.
	provenUses map[int]types.Position
}

type indexClaim struct {
	node *node
	*indexAnswer
}

// addClaim records the answer of n, and reports whether every reference is decided.
func (t *referenceTally) addClaim(n *node, answer *indexAnswer) (isComplete bool) {
	t.mutex.Lock()
	t.claims = append(t.claims, indexClaim{node: n, indexAnswer: answer})
	slices.SortFunc(t.claims, func(a, b indexClaim) int { return cmp.Compare(b.coveredHeight, a.coveredHeight) })
	t.mutex.Unlock()
	return t.getAnswer().isUndecided == nil
}

// addProvenUses records verified receipts, and reports whether every reference is decided.
func (t *referenceTally) addProvenUses(uses map[int]types.Position) (isComplete bool) {
	t.mutex.Lock()
	maps.Copy(t.provenUses, uses)
	t.mutex.Unlock()
	return t.getAnswer().isUndecided == nil
}

// getAnswer returns the decisions so far. Its covered height is noHeightLimit if no reference is unused.
func (t *referenceTally) getAnswer() *indexAnswer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.claims, func(claim indexClaim) bool { return t.quorum.isOwnNode(claim.node) }); index >= 0 {
		return t.claims[index].indexAnswer
	}
	answer := &indexAnswer{firstUses: make([]types.Position, t.referenceCount), coveredHeight: noHeightLimit}
	for index := range answer.firstUses {
		if answer.firstUses[index] = t.findFirstUse(index); answer.firstUses[index].Height != 0 {
			continue
		}
		if coveredHeight, isAgreed := t.findAgreement(index, types.Position{}); isAgreed {
			answer.coveredHeight = min(answer.coveredHeight, coveredHeight)
			continue
		}
		if answer.isUndecided == nil {
			answer.isUndecided = make([]bool, t.referenceCount)
		}
		answer.isUndecided[index] = true
	}
	return answer
}

// findFirstUse returns the proven or agreed position of the reference at index, or the zero position.
func (t *referenceTally) findFirstUse(index int) types.Position {
	if position, isProven := t.provenUses[index]; isProven {
		return position
	}
	for _, claim := range t.claims {
		if position := claim.firstUses[index]; position.Height != 0 {
			if _, isAgreed := t.findAgreement(index, position); isAgreed {
				return position
			}
		}
	}
	return types.Position{}
}

// findAgreement returns the highest height that a quorum covers whose claim for the reference at index is position.
func (t *referenceTally) findAgreement(index int, position types.Position) (coveredHeight types.Height, isAgreed bool) {
	nodes := make([]*node, 0, 8)
	for _, claim := range t.claims {
		if claim.firstUses[index] == position {
			if nodes = append(nodes, claim.node); t.quorum.isReachedBy(nodes) {
				return claim.coveredHeight, true
			}
		}
	}
	return 0, false
}
