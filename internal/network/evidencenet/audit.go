package evidencenet

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// A node applies a block that a quorum certified with an invalid entry, raises an alarm, and never names the entry's keys.
// From protocol 5 on, execution ignores the entry.

// isInvalidEntry reports whether a signature of committed evidence fails. It is safe for concurrent use.
func (s *Service) isInvalidEntry(entry *types.Evidence) bool {
	// A light client that lacks epoch proofs decides nothing.
	return s.findChainValidators(entry.First.ValidatorsHash) != nil && s.findChainValidators(entry.Second.ValidatorsHash) != nil &&
		!s.verifySignatures(s.findChainValidators, *entry)
}

// listInvalidEntries is safe for concurrent use.
func (s *Service) listInvalidEntries(list []types.Evidence) []types.Evidence {
	if s.verifySignatures(s.findChainValidators, list...) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(list), func(entry types.Evidence) bool { return !s.isInvalidEntry(&entry) })
}

func (s *Service) raiseInvalidEntryAlarms(height types.Height, invalidEntries []types.Evidence) {
	for index := range invalidEntries {
		if id := newCaseID(&invalidEntries[index]); !s.committed.invalidIDs[id] {
			s.committed.invalidIDs[id] = true
			s.logger.Error("INVALID EVIDENCE ALARM: a quorum committed evidence whose signatures do not verify; before protocol 5 that records a false conviction",
				"height", height, "id", fmt.Sprintf("%x", id))
		}
	}
	s.metrics.invalidEntries.Set(float64(len(s.committed.invalidIDs)))
}

// auditCommittedLog verifies the logged evidence from firstHeight on in the background, one block at a time.
func (s *Service) auditCommittedLog(firstHeight types.Height) {
	index, _ := s.committed.findHeight(firstHeight)
	if index == len(s.committed.blocks) {
		s.committed.isUnauditedEntryInvalid = nil
		return
	}
	block := s.committed.blocks[index]
	list, err := s.committed.readBlock(block)
	s.reportDiskError("audit committed evidence", err)
	s.repairForkProofs(list...)
	s.config.Loop.RunInBackground(func() { list = s.listInvalidEntries(list) }, func() {
		s.raiseInvalidEntryAlarms(block.height, list)
		s.auditCommittedLog(block.height + 1)
	})
}

// markInvalidCases removes the culprits of the committed cases whose signatures fail. It is safe for concurrent use.
func (s *Service) markInvalidCases(cases []Case) {
	var list []types.Evidence
	for _, described := range cases {
		if described.CommittedHeight > 0 {
			list = append(list, *described.evidence)
		}
	}
	if s.verifySignatures(s.findChainValidators, list...) {
		return
	}
	// From protocol 5 on, an invalid entry commits no identity, so any number of blocks can repeat it.
	for index := range cases {
		described := &cases[index]
		if described.CommittedHeight == 0 || !s.isInvalidEntry(described.evidence) {
			continue
		}
		claimed := described.Verdict
		described.State, described.Verdict = Invalid, verify.Verdict{
			Result: verify.Invalid, Class: claimed.Class, Height: claimed.Height, TotalPower: claimed.TotalPower, Reason: types.ErrInvalidSignature.Error(),
		}
	}
}
