package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minCompactionCount is the number of records below which the pending log is never rewritten.
const minCompactionCount = 1024

// pendingLog keeps across a restart what no block holds yet: the pool's evidence, and the verified
// statements beyond the next height or with a foreign parent time. A record is a flag, which is set for evidence, and the item.
type pendingLog struct {
	*environment
	log      *recordLog
	detector *evidence.Detector
	// recordCount includes obsolete records. At compactionCount they are dropped.
	recordCount, compactionCount int
	// damagedCount is the number of damaged ranges that the start found.
	damagedCount int
}

type pendingContent struct {
	evidence   []types.Evidence
	statements []types.EvidenceStatement
}

func openPendingLog(directory *logDirectory, detector *evidence.Detector) (*pendingLog, pendingContent, error) {
	pending := &pendingLog{environment: directory.environment, detector: detector, compactionCount: minCompactionCount}
	var content pendingContent
	var err error
	pending.log, err = directory.openLog("pending", recordVisitor{
		visitRecord: func(_ recordLocation, payload []byte) error {
			pending.recordCount++
			reader, extended := codec.NewReader(payload), content
			if reader.ReadBool() {
				extended.evidence = append(content.evidence, types.ReadEvidence(reader))
			} else {
				extended.statements = append(content.statements, types.ReadEvidenceStatement(reader))
			}
			err := reader.Finish()
			if err == nil {
				content = extended
			}
			return err
		},
		visitDamage: func() { pending.damagedCount++ },
	})
	if err != nil {
		return nil, content, err
	}
	return pending, content, nil
}

func encodePendingEvidence(pending *types.Evidence) []byte {
	return pending.AppendTo(codec.AppendBool(nil, true))
}

func encodePendingStatement(statement *types.EvidenceStatement) []byte {
	return statement.AppendTo(codec.AppendBool(nil, false))
}

func (l *pendingLog) addEvidence(pending *types.Evidence) {
	l.log.add(encodePendingEvidence(pending))
	l.recordCount++
}

func (l *pendingLog) addStatement(statement *types.EvidenceStatement) {
	l.log.add(encodePendingStatement(statement))
	l.recordCount++
}

// restorePending refills the pool and the detector. The registry filters what was committed since.
func (s *Service) restorePending(section *evidence.Section, content pendingContent) {
	for index := range content.evidence {
		if claim, err := section.Analyze(&content.evidence[index]); err == nil && s.pool.IsNew(section, claim) && s.verifyClaim(section, claim) {
			s.gossip.unannounced = append(s.gossip.unannounced, s.pool.Add(section, claim))
		}
	}
	s.repairForkProofs(content.evidence...)
	for _, statement := range content.statements {
		s.votes.enqueueObservation(section, &evidence.Observation{EvidenceStatement: statement, IsVerified: true, IsRestored: true})
	}
}

// sync makes everything that is pending durable. It rewrites the log once that has doubled, so its size
// follows what is pending, and after a failure, because a later sync of the same file would prove nothing.
func (l *pendingLog) sync() error {
	if l.log.hasLostRecords || l.recordCount >= l.compactionCount {
		return l.compact()
	}
	return l.log.sync()
}

// compact rewrites the log from the pool and the detector.
func (l *pendingLog) compact() error {
	var payloads [][]byte
	for _, entry := range l.listPoolEntries() {
		payloads = append(payloads, encodePendingEvidence(&entry.Claim.Evidence))
	}
	for _, observation := range append(l.detector.ListFuture(), l.detector.ListForeignTimes()...) {
		payloads = append(payloads, encodePendingStatement(&observation.EvidenceStatement))
	}
	l.recordCount, l.compactionCount = len(payloads), max(minCompactionCount, 2*len(payloads))
	_, err := l.log.replace(payloads)
	return err
}
