package evidencenet

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// IsEvidenceVerified reports whether this node has verified both signatures of every entry of list, under the sets that they
// name. It checks none itself, and is safe for concurrent use.
func (s *Service) IsEvidenceVerified(list []types.Evidence) bool {
	return !slices.ContainsFunc(list, func(entry types.Evidence) bool {
		return !s.verifiedStatements.Contains(hashStatement(&entry.First)) || !s.verifiedStatements.Contains(hashStatement(&entry.Second))
	})
}
