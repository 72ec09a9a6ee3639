package evidencenet

import (
	"fmt"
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
	*environment
	directory string
	// unsaved holds the proofs whose write has failed, and damagedCount counts the unusable files.
	unsaved      []*verifiedFile
	damagedCount int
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

func openForkStore(shared *environment, directory string) (*forkStore, error) {
	fileSystem, anchor := shared.config.FS, shared.config.LightClient.GetAnchor()
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	forks := &forkStore{environment: shared, directory: directory}
	for _, name := range names {
		if filepath.Ext(name) != ".json" {
			continue
		}
		path := filepath.Join(directory, name)
		proof, err := readForkProof(fileSystem, path, anchor)
		if err != nil {
			forks.damagedCount++
			shared.reportDamage(fmt.Errorf("fork proof %s: %w", path, err))
			continue
		}
		forks.add(proof)
		shared.logger.Error("FORK ALARM: this node holds proof of conflicting certificates", "path", path)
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

func (f *forkStore) getPath(verdict *verify.Verdict) string {
	return filepath.Join(f.directory, fmt.Sprintf("%d-%s.json", verdict.Height, verdict.Class))
}

// save makes every proof durable.
func (f *forkStore) save() error {
	for ; len(f.unsaved) > 0; f.unsaved = f.unsaved[1:] {
		if err := vfs.WriteFileAtomically(f.config.FS, f.getPath(&f.unsaved[0].verdict), f.unsaved[0].file.Encode()); err != nil {
			return err
		}
	}
	return nil
}

// checkFork raises the alarm if verified evidence is a pair of conflicting finality certificates.
func (s *Service) checkFork(verified *types.Evidence) {
	verdict := s.config.LightClient.DescribeEvidence(verified)
	if !verdict.IsFork || !s.forks.hasRoomFor(&verdict) {
		return
	}
	if file, err := s.config.LightClient.NewEvidenceFile(verified); err == nil && s.checkFile(file) == nil {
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
	s.forks.unsaved = append(s.forks.unsaved, proof)
	s.reportDiskError("write fork proof", s.forks.save())
	s.logger.Error("FORK ALARM: conflicting certificates", "class", verdict.Class, "height", verdict.Height,
		"culprit_count", len(verdict.Culprits), "culprit_power", verdict.CulpritPower, "total_power", verdict.TotalPower, "path", s.forks.getPath(verdict))
}
