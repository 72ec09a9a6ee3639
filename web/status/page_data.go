package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// maxNameCount bounds the names in one table cell or firm entry.
const maxNameCount = 8

// pageData is the input of page.gohtml.
type pageData struct {
	Snapshot
	// Tone is the CSS class of the verdict.
	Tone, Headline string
	Presence       presence
	Evidence       *zuvarov1.ListEvidenceResponse
}

type presence struct {
	PresentPower, QuorumPower, TotalPower uint64
	HasQuorum                             bool
	// Margin is the distance between PresentPower and QuorumPower.
	Margin  uint64
	Percent float64
	// Firms is in descending order of missing power, then of total power.
	Firms []firmSegment
}

// firmSegment is a firm with its position in the power bar.
type firmSegment struct {
	*zuvarov1.FirmParticipation
	OffsetPercent, WidthPercent float64
}

func newPageData(snapshot Snapshot, evidence *zuvarov1.ListEvidenceResponse) pageData {
	data := pageData{Snapshot: snapshot, Presence: newPresence(snapshot.Participation), Evidence: evidence}
	data.Tone, data.Headline = data.describeVerdict()
	return data
}

func (d *pageData) describeVerdict() (tone, headline string) {
	switch {
	case d.IsStopped:
		return "warning", "Stopped for an upgrade"
	case d.Verdict == health.Settling:
		return "good", "The ledger is settling"
	case d.Verdict == health.NodeProblem:
		return "warning", "This node is behind or cut off"
	default:
		return "bad", "The ledger is not settling"
	}
}

// FormatMissingValidators lists names, each with its cause if a probe has given one.
func (d pageData) FormatMissingValidators(names []string) string {
	entries := slices.Clone(names)
	for index, name := range names {
		if cause := d.MissingCauses[name]; cause != "" {
			entries[index] = fmt.Sprintf("%s (%s)", name, cause)
		}
	}
	return formatNames(entries)
}

func newPresence(participation *zuvarov1.Participation) presence {
	p := presence{PresentPower: participation.SignedPower, QuorumPower: 2*participation.TotalPower/3 + 1, TotalPower: participation.TotalPower}
	p.HasQuorum, p.Margin = p.PresentPower >= p.QuorumPower, max(p.PresentPower, p.QuorumPower)-min(p.PresentPower, p.QuorumPower)
	firms := slices.SortedStableFunc(slices.Values(participation.Firms), func(a, b *zuvarov1.FirmParticipation) int {
		return cmp.Or(cmp.Compare(b.TotalPower-b.SignedPower, a.TotalPower-a.SignedPower), cmp.Compare(b.TotalPower, a.TotalPower))
	})
	for _, firm := range firms {
		width := 100 * float64(firm.SignedPower) / float64(p.TotalPower)
		p.Firms = append(p.Firms, firmSegment{FirmParticipation: firm, OffsetPercent: p.Percent, WidthPercent: width})
		p.Percent += width
	}
	return p
}

// formatDuration shows a negative duration, which a slow clock causes, as zero.
func formatDuration(duration time.Duration) string {
	switch {
	case duration < time.Second:
		return fmt.Sprintf("%d ms", max(0, duration.Milliseconds()))
	case duration < time.Minute:
		return fmt.Sprintf("%.1f s", duration.Seconds())
	default:
		return duration.Round(time.Second).String()
	}
}

func formatNames(names []string) string {
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}

// formatCulprits lists each firm once, and a culprit without a proven firm by its key.
func formatCulprits(culprits []*zuvarov1.Culprit) string {
	names := make([]string, len(culprits))
	for index, culprit := range culprits {
		names[index] = cmp.Or(culprit.Firm, culprit.Validator)
	}
	slices.Sort(names)
	return cmp.Or(formatNames(slices.Compact(names)), "Nobody can be named")
}
