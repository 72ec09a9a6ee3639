package limits_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBoundsHoldTheLargestEncodings(t *testing.T) {
	aggregate := types.Aggregate{Signers: types.NewBitmap(types.MaxValidators, types.MaxValidators-1)}
	statement := types.EvidenceStatement{SignedStatement: types.SignedStatement{Statement: types.Statement{Type: types.Precommit, Height: 1}, Aggregate: aggregate}}
	context := types.Context{Version: types.ContextVersion2}
	evidence := types.Evidence{First: statement, Second: statement, Contexts: &[2]types.Context{context, context}}
	complaint := types.Complaint{Firm: strings.Repeat("f", types.MaxNameLength), Aggregate: aggregate}
	manifest := types.Manifest{
		Header: types.Header{Context: context}, SliceHashes: make([]types.Hash, types.MaxBlockSlices), Participation: &aggregate,
		Report: &types.ScheduleReport{Missing: aggregate.Signers, Complaints: slices.Repeat([]types.Complaint{complaint}, types.MaxBlockComplaints)},
	}
	for name, test := range map[string]struct {
		encoded  []byte
		maxBytes int
	}{
		"statement":        {statement.AppendTo(nil), limits.MaxStatementBytes},
		"context":          {context.AppendTo(nil), limits.MaxContextBytes},
		"evidence":         {evidence.AppendTo(nil), limits.MaxEvidenceBytes},
		"evidence section": {types.EncodeEvidenceList(slices.Repeat([]types.Evidence{evidence}, types.MaxBlockEvidence)), limits.MaxEvidenceSectionBytes},
		"manifest":         {manifest.AppendTo(nil), limits.MaxManifestBytes},
	} {
		if len(test.encoded) > test.maxBytes || len(test.encoded) < test.maxBytes/2 {
			t.Errorf("%s has %d bytes, expected %d to %d", name, len(test.encoded), test.maxBytes/2, test.maxBytes)
		}
	}
}
