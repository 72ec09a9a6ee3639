package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

const (
	// maxReportsPerSender bounds the unchecked reports of one node. A reader repeats a report while it needs the object.
	maxReportsPerSender = 8
	// falseReportDelayFactor times the duration of a check that found no damage passes until the next report of such a sender is checked.
	falseReportDelayFactor = 19
)

type damageReport struct {
	sender crypto.Ed25519PublicKey
	object objectID
}

// reportQueue holds the objects that readers claim to be damaged. A claim is unproven, so the senders whose last one was false
// share a twentieth of the writer's time, and delay no other. It is safe for concurrent use.
type reportQueue struct {
	mutex   sync.Mutex
	reports []damageReport
	// The reports of falseSenders wait until resumeTime.
	falseSenders map[crypto.Ed25519PublicKey]bool
	resumeTime   time.Time
}

func (q *reportQueue) addReport(added damageReport) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	senderCount := 0
	for _, report := range q.reports {
		if report.sender == added.sender {
			senderCount++
		}
	}
	if senderCount < maxReportsPerSender && !slices.Contains(q.reports, added) {
		q.reports = append(q.reports, added)
	}
}

// takeReport also removes the other senders' reports of the same object.
func (q *reportQueue) takeReport() (taken damageReport, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.reports, func(report damageReport) bool { return !q.falseSenders[report.sender] })
	if len(q.reports) == 0 || (index < 0 && time.Now().Before(q.resumeTime)) {
		return taken, false
	}
	taken = q.reports[max(index, 0)]
	q.reports = slices.DeleteFunc(q.reports, func(report damageReport) bool { return report.object == taken.object })
	return taken, true
}

func (q *reportQueue) recordResult(sender crypto.Ed25519PublicKey, isDamaged bool, duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isDamaged {
		delete(q.falseSenders, sender)
		return
	}
	if q.falseSenders == nil {
		q.falseSenders = map[crypto.Ed25519PublicKey]bool{}
	}
	q.falseSenders[sender], q.resumeTime = true, time.Now().Add(falseReportDelayFactor*duration)
}

// HandleDamageReport makes the writer check the object that a peer has passed to its ArchiverConfig.ReportToWriter. It does not block.
func (a *Archiver) HandleDamageReport(sender crypto.Ed25519PublicKey, encodedObject uint64) {
	if a.isWriter {
		a.reports.addReport(damageReport{sender, decodeObjectID(encodedObject)})
	}
}

// requestRepair names a damaged object to the writer, whose scrub of a large archive could take years to reach it. It is safe for
// concurrent use, and a may be nil.
func (a *Archiver) requestRepair(object objectID) {
	switch {
	case a == nil:
	case a.isWriter:
		a.reports.addReport(damageReport{object: object})
	case a.ReportToWriter != nil:
		a.ReportToWriter(object.encode())
	}
}

// repairReportedObject checks the object of the next due report as the scrub would.
func (a *Archiver) repairReportedObject(ctx context.Context) (isChecked bool, err error) {
	report, isFound := a.reports.takeReport()
	if !isFound {
		return false, nil
	}
	startTime, damageCount := time.Now(), a.Store.GetDamageCount()
	err = a.repairObject(ctx, report.object)
	a.reports.recordResult(report.sender, a.Store.GetDamageCount() > damageCount, time.Since(startTime))
	return err == nil, err
}
