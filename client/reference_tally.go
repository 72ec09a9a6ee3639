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
	// isUnconfirmed marks the uses that an index has named without reading their blocks. It may be nil.
	isUnconfirmed []bool
}

// getRange returns the answer for count references from offset.
func (a *indexAnswer) getRange(offset, count int) indexAnswer {
	part := indexAnswer{firstUses: a.firstUses[offset:][:count], coveredHeight: a.coveredHeight}
	if a.isUndecided != nil {
		part.isUndecided = a.isUndecided[offset:][:count]
	}
	if a.isUnconfirmed != nil {
		part.isUnconfirmed = a.isUnconfirmed[offset:][:count]
	}
	return part
}

func (a *indexAnswer) hasUnconfirmedUse(index int) bool {
	return a.isUnconfirmed != nil && a.isUnconfirmed[index]
}

func (a *indexAnswer) hasDecidedReference() bool {
	return a.isUndecided == nil || slices.Contains(a.isUndecided, false)
}

// referenceTally decides each reference of one lookup by itself, so that a false claim about one delays no other.
// A reference is used once a receipt proves it or a quorum names one position. It is unused once a quorum says so,
// and no other node's claim of a use awaits its receipt.
type referenceTally struct {
	quorum         firmQuorum
	referenceCount int

	mutex sync.Mutex
	// claims has the highest covered height first.
	claims []indexClaim
	// provenUses maps the index of a reference to the position of its verified receipt. The position is zero if an
	// earlier outcome may have the same reference; a quorum must then name the first.
	provenUses map[int]types.Position
}

type indexClaim struct {
	node *node
	*indexAnswer
	// isExamined says that the search for the receipts of the claimed uses has ended.
	isExamined bool
}

// addClaim records the answer of n, and reports whether every reference is decided.
func (t *referenceTally) addClaim(n *node, answer *indexAnswer) (isComplete bool) {
	t.mutex.Lock()
	t.claims = append(t.claims, indexClaim{node: n, indexAnswer: answer})
	slices.SortFunc(t.claims, func(a, b indexClaim) int { return cmp.Compare(b.coveredHeight, a.coveredHeight) })
	t.mutex.Unlock()
	return t.getAnswer().isUndecided == nil
}

// addProvenUses records the verified receipts of the uses that n claimed, and reports whether every reference is decided.
func (t *referenceTally) addProvenUses(n *node, uses map[int]types.Position) (isComplete bool) {
	t.mutex.Lock()
	maps.Copy(t.provenUses, uses)
	for index := range t.claims {
		t.claims[index].isExamined = t.claims[index].isExamined || t.claims[index].node == n
	}
	t.mutex.Unlock()
	return t.getAnswer().isUndecided == nil
}

// getAnswer returns the decisions so far. Its covered height is noHeightLimit if no reference is unused.
func (t *referenceTally) getAnswer() *indexAnswer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.claims) == 1 && t.quorum.isOwnNode(t.claims[0].node) {
		return t.claims[0].indexAnswer
	}
	answer := &indexAnswer{firstUses: make([]types.Position, t.referenceCount), coveredHeight: noHeightLimit, isUnconfirmed: make([]bool, t.referenceCount)}
	agreements := map[string]agreement{}
	for index := range answer.firstUses {
		if answer.firstUses[index] = t.findFirstUse(index, agreements); answer.firstUses[index].Height != 0 {
			answer.isUnconfirmed[index] = slices.ContainsFunc(t.claims, func(claim indexClaim) bool {
				return claim.hasUnconfirmedUse(index) && claim.firstUses[index] == answer.firstUses[index]
			})
			continue
		}
		_, isUsed := t.provenUses[index]
		if unused := t.findAgreement(index, types.Position{}, agreements); unused.isReached && !isUsed && !t.hasUnexaminedUse(index) {
			answer.coveredHeight = min(answer.coveredHeight, unused.coveredHeight)
			continue
		}
		if answer.isUndecided == nil {
			answer.isUndecided = make([]bool, t.referenceCount)
		}
		answer.isUndecided[index] = true
	}
	return answer
}

func (t *referenceTally) hasUnexaminedUse(index int) bool {
	return slices.ContainsFunc(t.claims, func(claim indexClaim) bool { return !claim.isExamined && claim.firstUses[index].Height != 0 })
}

// findFirstUse returns the proven or agreed position of the reference at index, or the zero position.
func (t *referenceTally) findFirstUse(index int, agreements map[string]agreement) types.Position {
	if position := t.provenUses[index]; position.Height != 0 {
		return position
	}
	var previous types.Position
	for _, claim := range t.claims {
		if position := claim.firstUses[index]; position.Height != 0 && position != previous {
			if previous = position; t.findAgreement(index, position, agreements).isReached {
				return position
			}
		}
	}
	return types.Position{}
}

// agreement says whether some claims reach the quorum, and up to which height.
type agreement struct {
	isReached     bool
	coveredHeight types.Height
}

// findAgreement judges the claims whose answer for the reference at index is position. Most references have the same
// such claims, so agreements keeps the judgement of each subset.
func (t *referenceTally) findAgreement(index int, position types.Position, agreements map[string]agreement) agreement {
	subset := make([]byte, len(t.claims), max(len(t.claims), 32))
	for claimIndex, claim := range t.claims {
		if claim.firstUses[index] == position {
			subset[claimIndex] = 1
		}
	}
	result, isKnown := agreements[string(subset)]
	if isKnown {
		return result
	}
	var nodes []*node
	for claimIndex := 0; claimIndex < len(subset) && !result.isReached; claimIndex++ {
		if claim := t.claims[claimIndex]; subset[claimIndex] == 1 {
			nodes = append(nodes, claim.node)
			result = agreement{isReached: t.quorum.isReachedBy(nodes), coveredHeight: claim.coveredHeight}
		}
	}
	agreements[string(subset)] = result
	return result
}
