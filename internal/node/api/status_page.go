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

	// report is the last diagnosis. The page never asks for two snapshots at once.
	report          *health.Report
	reportTime      time.Time
	reportForkCount int
}

// settlingReportLifetime is how long a diagnosis is reused while the node is settling.
const settlingReportLifetime = 10 * time.Second

// getStatusSnapshot reads the chain while it advances, and then probes the validators less often.
func (s *service) getStatusSnapshot() status.Snapshot {
	page := s.StatusPage
	snapshot := status.Snapshot{
		ChainName: page.ChainName, NodeName: page.NodeName, ChainID: s.chainID,
		MeanInterval: page.GetMeanInterval(), Participation: s.getParticipation(), ForkCount: s.Evidence.GetStatus().ForkCount,
	}
	needsProbe := page.CheckSettling() != nil || snapshot.Participation == nil
	if needsProbe || time.Since(page.reportTime) >= settlingReportLifetime || page.report.Verdict != health.Settling || page.reportForkCount != snapshot.ForkCount {
		page.report, page.reportTime, page.reportForkCount = page.Diagnose(), time.Now(), snapshot.ForkCount
	}
	report := page.report
	snapshot.Verdict, snapshot.Explanation, snapshot.Alarms, snapshot.Notices = report.Verdict, report.Explanation, report.Alarms, report.Notices
	if validators := s.State.GetView().Validators; needsProbe {
		snapshot.MissingCauses = report.MissingCauses
		snapshot.Participation = summarizeParticipation(0, validators, func(index int) bool {
			return report.MissingCauses[validators.GetValidator(index).Name] == ""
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
