package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// signatureLogName is the file in a validator's home that lists every statement which it put on the wire.
const signatureLogName = "signed.log"

type signatureRecorder struct {
	mutex      sync.Mutex
	file       *os.File
	isRecorded map[types.Statement]bool
}

// recordSignature logs the validator's own statement in message, if there is one.
func (p *process) recordSignature(message consensus.Message) {
	var statement types.Statement
	switch message := message.(type) {
	case *consensus.ProposalMessage:
		statement = message.Manifest.Header.GetStatement(types.Proposal, message.Round)
	case *consensus.VoteMessage:
		statement = message.Vote.Statement
	default:
		return
	}
	if err := p.recorder.record(filepath.Join(p.home.Directory, signatureLogName), statement); err != nil {
		panic("the audit of signatures would be incomplete: " + err.Error())
	}
}

func (s *signatureRecorder) record(path string, statement types.Statement) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		if s.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
		s.isRecorded = map[types.Statement]bool{}
	}
	if !s.isRecorded[statement] {
		s.isRecorded[statement] = true
		_, err = s.file.Write(statement.AppendTo(nil))
	}
	return err
}

// readSignedStatements returns what a validator has signed so far, under plan.RecordsSignatures.
func (r *run) readSignedStatements(validator int) ([]types.Statement, error) {
	data, err := os.ReadFile(filepath.Join(r.cluster.GetHomeDirectory(r.getName(validator)), signatureLogName))
	if err != nil {
		return nil, err
	}
	var statements []types.Statement
	// The last record can be one that the node is still writing.
	for reader := codec.NewReader(data); reader.GetRemainingCount() > 0; {
		if statement := types.ReadStatement(reader); reader.GetError() == nil {
			statements = append(statements, statement)
		}
	}
	return statements, nil
}

// checkSignedStatements fails if an honest validator signed an attributable pair. It returns the
// number of pairs that it compared, and the number of faulty validators that did sign such a pair.
func (r *run) checkSignedStatements() (pairCount, guiltyCount int, err error) {
	for validator := range r.ValidatorCount {
		statements, err := r.readSignedStatements(validator)
		if err != nil {
			return 0, 0, err
		}
		first, second, isGuilty := findAttributablePair(statements)
		switch {
		case !slices.Contains(r.faulty, validator):
			if pairCount += len(statements) * (len(statements) - 1) / 2; isGuilty {
				r.failf("honest validator %s signed both %+v and %+v", r.getName(validator), first, second)
			}
		case isGuilty:
			guiltyCount++
		}
	}
	return pairCount, guiltyCount, nil
}

func findAttributablePair(statements []types.Statement) (first, second types.Statement, isFound bool) {
	for index, first := range statements {
		for _, second := range statements[:index] {
			if conflict, _ := verify.ClassifyStatements(first, second); conflict.IsAttributable() {
				return first, second, true
			}
		}
	}
	return first, second, false
}
