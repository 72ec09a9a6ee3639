package references

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The server has committed no block when the request arrives.
func TestServerAttestsNoApprovalOfAnOldGroupWhoseLookalikeHasPaid(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2})
	state, log := fixture.NewState(), chaintest.Must(store.Open(crashfs.New(), "store", store.Options{}))
	referenceIndex := chaintest.Must(index.Open(index.Config{Directory: t.TempDir(), Store: log, Genesis: fixture.Genesis, Scope: index.Scope{ExtraFirms: []types.FirmID{0}}}))
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 1, Credit: 0, Amount: 3, Asset: chaintest.USD}, {Debit: 0, Credit: 1, Amount: 5, Asset: chaintest.USD},
	}}
	batches := []*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 5, "before"), chaintest.NewTransfer(0, 1, 6, "unpaid"))}
	var approvals []*types.Batch
	for _, reference := range []string{"BEFORE", "AFTER", "Łódź", "UNPAID", "Søren"} {
		batches = append(batches, fixture.SignAction(chaintest.GetSigners(0)[0], 0, reference, post))
		approvals = append(approvals, fixture.SignAction(chaintest.GetSigners(1)[0], 3, reference, &action.ApproveGroup{Group: post.GetID(0, reference)}))
	}
	batches = append(batches, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 5, "after"), chaintest.NewTransfer(0, 1, 5, "Lodz")))
	commitBlocks := sync.OnceFunc(func() {
		referenceIndex.HandleCommit(chaintest.CommitBatches(state, batches...))
		for _, result := range fixture.UpgradeToProtocol3(state) {
			referenceIndex.HandleCommit(result)
		}
	})
	service := NewService(Config{
		Local: Local{State: state, Index: referenceIndex}, Network: make(responseChannel, 64), NodeKey: chaintest.GetNodeKey(0),
		WaitForHeight: func(ctx context.Context, height types.Height) error {
			commitBlocks()
			return referenceIndex.WaitUntilCovered(ctx, height)
		},
	})
	t.Cleanup(func() {
		service.Close()
		if err := errors.Join(referenceIndex.Close(), log.Close()); err != nil {
			t.Error(err)
		}
	})
	var counts []int
	for _, attestations := range chaintest.Must(service.FetchAttestations(t.Context(), 0, approvals)) {
		counts = append(counts, len(attestations))
	}
	if expected := []int{0, 0, 0, 1, 1}; !slices.Equal(counts, expected) {
		t.Errorf("attestation counts are %v, expected %v", counts, expected)
	}
}
