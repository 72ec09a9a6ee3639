package client_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const fakeCaseCount = 20

func (n *fakeNode) ListEvidence(ctx context.Context, _ *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	if listEvidence := n.faults.Load().listEvidence; listEvidence != nil {
		cases := listEvidence(ctx)
		return connect.NewResponse(&zuvarov1.ListEvidenceResponse{Cases: cases, TotalCount: uint32(len(cases))}), ctx.Err()
	}
	if cases := n.faults.Load().evidence; cases != nil {
		return connect.NewResponse(&zuvarov1.ListEvidenceResponse{Cases: cases, TotalCount: uint32(len(cases))}), nil
	}
	page := &zuvarov1.ListEvidenceResponse{TotalCount: fakeCaseCount}
	for index := range fakeCaseCount {
		page.Cases = append(page.Cases, &zuvarov1.EvidenceCase{Id: fmt.Sprintf("%064x", index), CommittedHeight: 1})
	}
	return connect.NewResponse(page), nil
}

// newClientWithChangingRule returns a client without an own node, whose other firms alternate between being and not being a quorum.
func newClientWithChangingRule(t *testing.T) (*fixture, *client.Client) {
	f := newFixture(t, longWindow)
	f.nodes[0].kill()
	c := f.newClient(0)
	go func() {
		for t.Context().Err() == nil {
			c.SetConvictedFirms(proofchain.GetFirmName(1), proofchain.GetFirmName(2))
			runtime.Gosched()
			c.SetConvictedFirms()
			for range 4 {
				runtime.Gosched()
			}
		}
	}()
	return f, c
}

func TestReferenceCheckSurvivesAChangeOfTheWitnessRule(t *testing.T) {
	f, c := newClientWithChangingRule(t)
	for index := range 50 {
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", index), 1))...)
	}
}

func TestEvidenceListIsWholeAcrossAChangeOfTheWitnessRule(t *testing.T) {
	_, c := newClientWithChangingRule(t)
	for range 50 {
		if cases, err := c.ListEvidence(t.Context()); err != nil || len(cases) != fakeCaseCount {
			t.Fatalf("got %d cases and error %v, expected %d", len(cases), err, fakeCaseCount)
		}
	}
}
