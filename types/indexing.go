package types

import "slices"

// indexingFirmCount firms keep each reference index. With any four of them down, two remain.
const indexingFirmCount = 6

// GetIndexingFirms returns the firms that keep the reference index of firm: firm itself, then five other
// genesis firms, or fewer if there are not enough. The result never changes, because it depends only on
// genesisFirmCount >= 1. The six are a sixth of the genesis list apart, so that the largest firms, which
// tend to be listed together, do not share index nodes.
func GetIndexingFirms(firm FirmID, genesisFirmCount int) []FirmID {
	firms := []FirmID{firm}
	third := max(1, genesisFirmCount/3)
	sixth := third / 2
	for _, offset := range []int{third, 2 * third, sixth, third + sixth, 2*third + sixth, 1, 2, 3, 4, 5} {
		if other := FirmID((int(firm) + offset) % genesisFirmCount); len(firms) < indexingFirmCount && !slices.Contains(firms, other) {
			firms = append(firms, other)
		}
	}
	return firms
}

// IndexNode identifies a validator by what decides the reference indexes that it keeps.
type IndexNode struct {
	Firm FirmID
	// Rank is its index among the NodeCount validators of Firm, in the order of the validator set.
	Rank, NodeCount int
}

// GetIndexNode returns the IndexNode of validator, a member of s whose firm has the ID firm.
func (s *ValidatorSet) GetIndexNode(validator *Validator, firm FirmID) IndexNode {
	node := IndexNode{Firm: firm}
	for _, member := range s.GetValidators() {
		if member.Name == validator.Name {
			node.Rank = node.NodeCount
		}
		if member.Firm == validator.Firm {
			node.NodeCount++
		}
	}
	return node
}

// IsAssigned reports whether the node keeps the index of firm. Every node keeps that of its own firm,
// and each other index that is assigned to its firm is kept by one node.
func (n IndexNode) IsAssigned(firm FirmID, genesisFirmCount int) bool {
	position := slices.Index(GetIndexingFirms(firm, genesisFirmCount), n.Firm)
	return position == 0 || (position > 0 && (position-1)%n.NodeCount == n.Rank)
}
