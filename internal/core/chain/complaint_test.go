package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func signComplaint(view *schedule.View, height types.Height, firm string, signerCount int) types.Complaint {
	complaint := types.Complaint{Height: height, Firm: firm, Aggregate: types.Aggregate{Signers: types.NewBitmap(view.Validators.GetCount())}}
	var signatures []crypto.BLSSignature
	for key := range modelscheme.Key(signerCount) {
		index, _ := view.Validators.FindPublicKey(key.GetPublicKey())
		complaint.Signers.Add(index)
		signatures = append(signatures, key.Sign(complaint.GetSigningBytes(view.ChainID, view.Validators)))
	}
	complaint.Signature = chaintest.Must(modelscheme.Scheme{}.Aggregate(signatures))
	return complaint
}

func newBlockWithComplaints(view *schedule.View, complaints ...types.Complaint) *types.Block {
	block := chaintest.NewBlock(view, nil).WithReport(&types.ScheduleReport{Complaints: complaints})
	return chaintest.Must(types.DecodeBlock(block.AppendTo(nil)))
}

func TestOnlyAQuorumsRecentAndUnusedComplaintDemotes(t *testing.T) {
	fixture, state := newShortChain()
	advanceTo(state, 70)
	firm, otherFirm := chaintest.GetFirmName(3), chaintest.GetFirmName(2)
	recorded := signComplaint(state.GetView(), 69, firm, 3)
	rootWithoutComplaint := chaintest.Must(state.ExecuteBlock(chaintest.NewBlock(state.GetView(), nil))).NextView.Context.StateRoot
	chaintest.CommitBlock(state, newBlockWithComplaints(state.GetView(), recorded))
	state = restoreSnapshot(t, fixture, state)
	view := state.GetView()
	requireEqual(t, "demoted bitmap", string(view.Demoted), "\x08")
	requireEqual(t, "equality of the state roots", view.Context.StateRoot == rootWithoutComplaint, false)

	renamed := signComplaint(view, 70, firm, 3)
	renamed.Firm = otherFirm
	for name, complaints := range map[string][]types.Complaint{
		"replayed":           {recorded},
		"without a quorum":   {signComplaint(view, 70, otherFirm, 2)},
		"of another firm":    {renamed},
		"too old":            {signComplaint(view, 6, otherFirm, 3)},
		"of a future height": {signComplaint(view, 72, otherFirm, 3)},
		"of an unknown firm": {signComplaint(view, 70, "nobody", 3)},
		"twice for one firm": {signComplaint(view, 70, otherFirm, 3), signComplaint(view, 71, otherFirm, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := state.ExecuteBlock(newBlockWithComplaints(view, complaints...))
			requireError(t, err, chain.ErrInvalidBlock)
		})
	}
}

func TestSnapshotWithAnotherPenaltyOrReportIsRefused(t *testing.T) {
	fixture, state := newShortChain()
	advanceTo(state, 70)
	chaintest.CommitBlock(state, newBlockWithComplaints(state.GetView(), signComplaint(state.GetView(), 69, chaintest.GetFirmName(3), 3)))
	view := commitReport(state, 1, 2).NextView
	reports, penalties := view.Reports.AppendTo(nil), view.Penalties.AppendTo(nil)
	for name, changedOffset := range map[string]int{"report": len(reports) - 1, "penalty": len(reports) + len(penalties) - 1} {
		snapshot := encodeSnapshot(t, state)
		offset := bytes.Index(snapshot, slices.Concat(reports, penalties))
		requireEqual(t, "presence of the reports and penalties in the snapshot", offset >= 0, true)
		snapshot[offset+changedOffset] ^= 1
		_, err := chain.ReadSnapshot(fixture.Genesis, bytes.NewReader(snapshot), modelscheme.Scheme{})
		requireEqual(t, "refusal of a snapshot with another "+name, err != nil, true)
	}
}
