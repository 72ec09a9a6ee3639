package api

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/web/status"
)

// StatusPage is what the status page needs from a node beyond the other Dependencies.
type StatusPage struct {
	ChainName, NodeName string
	// CheckSettling returns nil if the node is current and has committed a recent block.
	CheckSettling func() error
	// Diagnose probes the validators.
	Diagnose func() *health.Report
	// GetMeanInterval returns the mean time between recent blocks, or zero.
	GetMeanInterval func() time.Duration
}

// getStatusSnapshot reads the chain while it advances, and probes the validators only otherwise.
func (s *service) getStatusSnapshot() status.Snapshot {
	page := s.StatusPage
	snapshot := status.Snapshot{
		ChainName: page.ChainName, NodeName: page.NodeName, ChainID: s.chainID, Verdict: health.Settling,
		MeanInterval: page.GetMeanInterval(), Participation: s.getParticipation(), ForkCount: s.Evidence.GetStatus().ForkCount,
	}
	if page.CheckSettling() != nil || snapshot.Participation == nil {
		report, validators := page.Diagnose(), s.State.GetView().Validators
		snapshot.Verdict = report.Verdict
		snapshot.Participation = summarizeParticipation(0, validators, func(index int) bool {
			return report.VotingValidators[validators.GetValidator(index).Name]
		})
	}
	view := s.State.GetView()
	snapshot.Height, snapshot.BlockAge = view.GetHeight()-1, time.Since(view.Context.ParentTime.ToTime())
	snapshot.IsStopped, snapshot.TargetInterval = view.IsStopped, view.Parameters.GetBlockInterval()
	return snapshot
}

// listLatestEvidence returns the end of the list of cases in reverse: fork proofs, pending cases, and then
// committed cases from the newest.
func (s *service) listLatestEvidence(ctx context.Context, maxCount int) (*zuvarov1.ListEvidenceResponse, error) {
	list, err := s.Evidence.ListCases(ctx, math.MaxInt32) // Reads no case, only the count.
	if err == nil && list.TotalCount > 0 {
		list, err = s.Evidence.ListCases(ctx, max(0, list.TotalCount-maxCount))
	}
	if err != nil {
		return nil, err
	}
	cases := convertCases(list.Cases)
	slices.Reverse(cases)
	return &zuvarov1.ListEvidenceResponse{Cases: cases[:min(len(cases), maxCount)], TotalCount: uint32(list.TotalCount)}, nil
}
