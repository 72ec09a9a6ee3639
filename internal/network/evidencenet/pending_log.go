package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minCompactionCount is the number of records below which the pending log is never rewritten.
const minCompactionCount = 1024

// pendingLog keeps across a restart what no block holds yet: the pool's evidence, and the verified
// statements beyond the next height. A record is a flag, which is set for evidence, and the item.
type pendingLog struct {
	log *recordLog
	// recordCount includes obsolete records. At compactionCount they are dropped.
	recordCount, compactionCount int
}

type pendingContent struct {
	evidence   []types.Evidence
	statements []types.EvidenceStatement
}

func openPendingLog(fileSystem vfs.FS, path string) (*pendingLog, pendingContent, error) {
	var content pendingContent
	log, err := openRecordLog(fileSystem, path, func(_ int64, payload []byte) error {
		reader := codec.NewReader(payload)
		if reader.ReadBool() {
			content.evidence = append(content.evidence, types.ReadEvidence(reader))
		} else {
			content.statements = append(content.statements, types.ReadEvidenceStatement(reader))
		}
		return reader.Finish()
	})
	if err != nil {
		return nil, content, err
	}
	return &pendingLog{log: log, recordCount: len(content.evidence) + len(content.statements), compactionCount: minCompactionCount}, content, nil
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
		if claim, err := section.Analyze(&content.evidence[index]); err == nil {
			if entry := s.pool.Add(section, claim); entry != nil {
				s.gossip.unannounced = append(s.gossip.unannounced, entry)
			}
		}
	}
	for _, statement := range content.statements {
		s.intake.addObservation(&evidence.Observation{EvidenceStatement: statement, IsVerified: true})
	}
}

// compactPending rewrites the log once it has doubled, so its size follows what is pending.
func (s *Service) compactPending() {
	if s.pending.recordCount < s.pending.compactionCount {
		return
	}
	var payloads [][]byte
	for _, entry := range s.listPoolEntries() {
		payloads = append(payloads, encodePendingEvidence(&entry.Claim.Evidence))
	}
	for _, observation := range s.detector.ListFuture() {
		payloads = append(payloads, encodePendingStatement(&observation.EvidenceStatement))
	}
	s.pending.recordCount, s.pending.compactionCount = len(payloads), max(minCompactionCount, 2*len(payloads))
	s.reportDiskError("compact pending evidence", s.pending.log.replace(payloads))
}
