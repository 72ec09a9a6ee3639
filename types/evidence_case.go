package types

import "github.com/zuvaro-exchange-union/zuvaro/crypto"

// CaseID identifies a piece of evidence in the API, in hexadecimal.
type CaseID [16]byte

// GetCaseID returns the identifier of exactly these two statements.
func (e *Evidence) GetCaseID() CaseID {
	hash := crypto.HashTagged("zuvaro/evidence-id/v1", e.AppendTo(nil))
	return CaseID(hash[:len(CaseID{})])
}
