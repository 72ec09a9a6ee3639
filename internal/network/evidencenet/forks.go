package evidencenet

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxForkProofs bounds the stored fork proofs. Only a quorum can produce one.
const maxForkProofs = 256

// forkStore keeps one evidence file for each height and class of fork that the node was shown. The
// alarm stays raised, across restarts, until an operator moves the files away.
type forkStore struct {
	fileSystem vfs.FS
	directory  string
	// proofs is replaced as a whole, by the loop only.
	proofs atomic.Pointer[[]*verifiedFile]
}

// verifiedFile is an evidence file with the verdict that checking it gave.
type verifiedFile struct {
	id      caseID
	file    *verify.EvidenceFile
	verdict verify.Verdict
}

func newVerifiedFile(file *verify.EvidenceFile, verdict verify.Verdict) *verifiedFile {
	return &verifiedFile{id: newCaseID(new(file.GetEvidence())), file: file, verdict: verdict}
}

func (f *forkStore) list() []*verifiedFile {
	if proofs := f.proofs.Load(); proofs != nil {
		return *proofs
	}
	return nil
}

func (f *forkStore) add(proof *verifiedFile) {
	f.proofs.Store(new(append(slices.Clip(f.list()), proof)))
}

func openForkStore(fileSystem vfs.FS, directory string, anchor *verify.Anchor, logger *slog.Logger) (*forkStore, error) {
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	forks := &forkStore{fileSystem: fileSystem, directory: directory}
	for _, name := range names {
		if filepath.Ext(name) != ".json" {
			continue
		}
		path := filepath.Join(directory, name)
		proof, err := readForkProof(fileSystem, path, anchor)
		if err != nil {
			logger.Error("stored fork proof is unusable", "path", path, "error", err)
			continue
		}
		forks.add(proof)
		logger.Error("FORK ALARM: this node holds proof of conflicting certificates", "path", path)
	}
	return forks, nil
}

func readForkProof(fileSystem vfs.FS, path string, anchor *verify.Anchor) (*verifiedFile, error) {
	data, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	file, err := verify.DecodeEvidenceFile(data)
	if err != nil {
		return nil, err
	}
	verdict := file.Check(anchor)
	if !verdict.IsFork {
		return nil, fmt.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
	}
	return newVerifiedFile(file, verdict), nil
}

func (f *forkStore) hasRoomFor(verdict *verify.Verdict) bool {
	return len(f.list()) < maxForkProofs && !slices.ContainsFunc(f.list(), func(proof *verifiedFile) bool {
		return proof.verdict.Height == verdict.Height && proof.verdict.Class == verdict.Class
	})
}

// checkFork raises the alarm if verified evidence is a pair of conflicting finality certificates.
func (s *Service) checkFork(verified *types.Evidence) {
	verdict := s.config.LightClient.DescribeEvidence(verified)
	if !verdict.IsFork || !s.forks.hasRoomFor(&verdict) {
		return
	}
	if file, err := s.config.LightClient.NewEvidenceFile(verified); err == nil {
		s.raiseForkAlarm(newVerifiedFile(file, verdict))
	}
}

// raiseForkAlarm stores proof. The node stays on its own branch.
func (s *Service) raiseForkAlarm(proof *verifiedFile) {
	verdict := &proof.verdict
	if !s.forks.hasRoomFor(verdict) {
		return
	}
	s.forks.add(proof)
	s.updateGauges()
	path := filepath.Join(s.forks.directory, fmt.Sprintf("%d-%s.json", verdict.Height, verdict.Class))
	s.reportDiskError("write fork proof", vfs.WriteFileAtomically(s.forks.fileSystem, path, proof.file.Encode()))
	s.logger.Error("FORK ALARM: conflicting certificates", "class", verdict.Class, "height", verdict.Height,
		"culprit_count", len(verdict.Culprits), "culprit_power", verdict.CulpritPower, "total_power", verdict.TotalPower, "path", path)
}
