package types

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// scheduleReportPrefix precedes a report in a block or a manifest. Protocol version 1 has a bool at that offset.
const scheduleReportPrefix = 2

// ScheduleReport is what a block's proposer has observed about the other validators. It affects only the proposer
// schedule, and is never evidence.
type ScheduleReport struct {
	// Missing holds the validators that have not announced a recent height to the proposer. It is an unproven claim,
	// and has length 0 if the proposer makes none.
	Missing Bitmap
	// Complaints are those of quorums, against distinct firms.
	Complaints []Complaint
}

// GetComplaints returns nil for a nil report.
func (r *ScheduleReport) GetComplaints() []Complaint {
	if r == nil {
		return nil
	}
	return r.Complaints
}

// WithReport returns a copy of the block that carries report, which may be nil.
func (b *Block) WithReport(report *ScheduleReport) *Block {
	copied := *b
	copied.Report, copied.Header.Payload.ParticipationHash = report, hashScheduleData(report, b.Participation)
	return &copied
}

// WithUpgradeMarker returns a copy of the block that moves its chain to the next protocol, from Protocol3 on. The marker is an empty
// report, which is valid only at the stop of that upgrade. Earlier releases refuse it there too, so they never execute such a block.
func (b *Block) WithUpgradeMarker() *Block { return b.WithReport(new(ScheduleReport)) }

// IsUpgradeMarker reports whether the report, which may be nil, is that of Block.WithUpgradeMarker.
func (r *ScheduleReport) IsUpgradeMarker() bool {
	return r != nil && len(r.Missing) == 0 && len(r.Complaints) == 0
}

func hashScheduleData(report *ScheduleReport, participation *Aggregate) Hash {
	if report == nil {
		return HashParticipation(participation)
	}
	return crypto.HashTagged("zuvaro/participation/v2", appendScheduleData(nil, report, participation))
}

func appendScheduleData(buffer []byte, report *ScheduleReport, participation *Aggregate) []byte {
	if report != nil {
		buffer = codec.AppendList(codec.AppendBytes(append(buffer, scheduleReportPrefix), report.Missing), report.Complaints, (*Complaint).AppendTo)
	}
	return codec.AppendOptional(buffer, participation)
}

func readScheduleData(reader *codec.Reader) (report *ScheduleReport, participation *Aggregate) {
	if reader.SkipPrefix(scheduleReportPrefix) {
		report = &ScheduleReport{Missing: slices.Clone(reader.ReadBytes(MaxBitmapBytes)), Complaints: codec.ReadList(reader, MaxBlockComplaints, ReadComplaint)}
	}
	return report, codec.ReadOptional(reader, ReadAggregate)
}
