package referencefile

import "github.com/zuvaro-exchange-union/zuvaro/types"

// IsEmpty reports whether f has no use and no lookalike file.
func (f File) IsEmpty() bool { return f.entries.getSize() == 0 && f.lookalikes == nil }

// FindPayment returns a use with the terms of query and its reference or a lookalike, and prefers one that settled.
// The result holds only if CheckIntegrity succeeds afterwards.
func (f File) FindPayment(query types.ReferenceQuery) (use Use, isFound bool) {
	return f.findLookalike(query)
}

// FindSettledSpelling returns reference or a common lookalike that has settled with any terms, or else "".
// The result holds only if CheckIntegrity succeeds afterwards.
func (f File) FindSettledSpelling(reference string) (spelling string, use Use) {
	for _, spelling := range append([]string{reference}, listSpellings(reference)...) {
		if use, isFound := f.Find(spelling); isFound && use.Status == types.StatusSettled {
			return spelling, use
		}
	}
	return "", Use{}
}
