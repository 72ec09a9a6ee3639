package evidencenet

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxForkProofs bounds the stored fork proofs. Only a quorum can produce one.
const maxForkProofs = 256

// maxStartProofBytes of stored proofs are verified before the node starts, and the others afterwards. Their forger chooses their size.
const maxStartProofBytes = 1 << 20

// forkStore keeps one evidence file for each height and class of fork that the node was shown. The
// alarm stays raised, across restarts, until an operator moves the files away.
type forkStore struct {
	*environment
	directory string
	// unsaved holds the proofs whose write has failed.
	unsaved []*verifiedFile
	// damagedPaths holds the unusable files, with false for those that still await their verification. Each shows that there was a fork.
	damagedPaths map[string]bool
	// fileCount counts proofs and damagedPaths.
	fileCount atomic.Int64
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
	delete(f.damagedPaths, f.getPath(&proof.verdict))
	f.setProofs(append(slices.Clip(f.list()), proof))
}

func (f *forkStore) setProofs(proofs []*verifiedFile) {
	f.proofs.Store(&proofs)
	f.fileCount.Store(int64(len(proofs) + len(f.damagedPaths)))
}

func openForkStore(shared *environment, directory string) (*forkStore, error) {
	fileSystem := shared.config.FS
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	forks := &forkStore{environment: shared, directory: directory, damagedPaths: map[string]bool{}}
	remainingBytes := int64(maxStartProofBytes)
	for _, name := range names {
		if filepath.Ext(name) != ".json" {
			continue
		}
		path := filepath.Join(directory, name)
		if file, err := vfs.OpenReader(fileSystem, path); err == nil {
			remainingBytes -= file.Size()
			file.Close()
		}
		if remainingBytes < 0 {
			forks.damagedPaths[path] = false
			forks.setProofs(forks.list())
			forks.logger.Error("FORK ALARM: this node holds proof of conflicting certificates, and verifies it in the background", "path", path)
			continue
		}
		proof, err := readForkProof(fileSystem, path, shared.anchor)
		forks.addStoredProof(path, proof, err)
	}
	return forks, nil
}

// addStoredProof takes the result of readForkProof.
func (f *forkStore) addStoredProof(path string, proof *verifiedFile, err error) {
	if f.damagedPaths[path] = true; err != nil {
		f.setProofs(f.list())
		f.logger.Error("FORK ALARM: this node held proof of conflicting certificates, which is now damaged", "path", path)
		f.reportDamage(fmt.Errorf("fork proof %s: %w", path, err))
		return
	}
	delete(f.damagedPaths, path)
	f.add(proof)
	f.logger.Error("FORK ALARM: this node holds proof of conflicting certificates", "path", path)
}

func (f *forkStore) isUnverified(path string) bool {
	isDamaged, isListed := f.damagedPaths[path]
	return isListed && !isDamaged
}

// checkAllVerified fails with ErrUnverifiedProofs while a stored proof awaits its verification.
func (f *forkStore) checkAllVerified() error {
	unverifiedCount := 0
	for _, isDamaged := range f.damagedPaths {
		if !isDamaged {
			unverifiedCount++
		}
	}
	if unverifiedCount > 0 {
		return fmt.Errorf("%w: %d remain; ask again later", ErrUnverifiedProofs, unverifiedCount)
	}
	return nil
}

// verifyNextForkProof reads the files that the start has left out, one at a time.
func (s *Service) verifyNextForkProof() {
	paths := slices.Sorted(maps.Keys(s.forks.damagedPaths))
	index := slices.IndexFunc(paths, s.forks.isUnverified)
	if index < 0 {
		return
	}
	var proof *verifiedFile
	var err error
	s.config.Loop.RunInBackground(func() { proof, err = readForkProof(s.config.FS, paths[index], s.anchor) }, func() {
		if s.forks.isUnverified(paths[index]) { // A new proof may have replaced the file.
			s.forks.addStoredProof(paths[index], proof, err)
			s.admitForkProofs(s.getSection())
			s.updateGauges()
		}
		s.verifyNextForkProof()
	})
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
	if !verdict.IsFork && !verdict.NamesOverAThird() { // See isForkOfLatestSet.
		return nil, fmt.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
	}
	return newVerifiedFile(file, verdict), nil
}

// findProof returns the stored proof of the height and the class of verdict, or nil.
func (f *forkStore) findProof(verdict *verify.Verdict) *verifiedFile {
	for _, proof := range f.list() {
		if proof.verdict.Height == verdict.Height && proof.verdict.Class == verdict.Class {
			return proof
		}
	}
	return nil
}

// isKnown reports whether a stored proof of the height and the class of verdict is conclusive, or verdict is not.
func (f *forkStore) isKnown(verdict *verify.Verdict) bool {
	stored := f.findProof(verdict)
	return stored != nil && (f.isConclusive(stored) || !verdict.NamesOverAThird())
}

// isConclusive reports whether proof, which may be nil, names more than a third of a set of the node's chain.
func (e *environment) isConclusive(proof *verifiedFile) bool {
	return proof != nil && proof.verdict.NamesOverAThird() && len(e.listChainCulprits(proof)) > 0
}

func (f *forkStore) remove(removed *verifiedFile) {
	isRemoved := func(proof *verifiedFile) bool { return proof == removed }
	f.setProofs(slices.DeleteFunc(slices.Clone(f.list()), isRemoved))
	f.unsaved = slices.DeleteFunc(f.unsaved, isRemoved)
}

// listChainCulprits returns the keys that proof names, unless both its sets are forged: a quorum can invent any number of those.
func (e *environment) listChainCulprits(proof *verifiedFile) (keys []crypto.BLSPublicKey) {
	_, isFirstKnown := e.config.LightClient.FindValidators(proof.file.First.Statement.ValidatorsHash)
	_, isSecondKnown := e.config.LightClient.FindValidators(proof.file.Second.Statement.ValidatorsHash)
	for _, culprit := range proof.verdict.Culprits {
		if isFirstKnown || isSecondKnown {
			keys = append(keys, culprit.PublicKey)
		}
	}
	return keys
}

// makeRoom reports whether added may be stored. A full store removes its highest proof that names only keys which others
// name too, if added names a further key.
func (f *forkStore) makeRoom(added *verifiedFile) bool {
	if len(f.list()) < maxForkProofs {
		return true
	}
	proofCounts := map[crypto.BLSPublicKey]int{}
	for _, proof := range f.list() {
		for _, key := range f.listChainCulprits(proof) {
			proofCounts[key]++
		}
	}
	namesKeyOf := func(proof *verifiedFile, proofCount int) bool {
		return slices.ContainsFunc(f.listChainCulprits(proof), func(key crypto.BLSPublicKey) bool { return proofCounts[key] == proofCount })
	}
	if !namesKeyOf(added, 0) {
		return false
	}
	// If each proof has a key of its own, the validators of the chain bound their number.
	if redundant := slices.DeleteFunc(slices.Clone(f.list()), func(proof *verifiedFile) bool { return namesKeyOf(proof, 1) }); len(redundant) > 0 {
		removed := slices.MaxFunc(redundant, func(left, right *verifiedFile) int { return cmp.Compare(left.verdict.Height, right.verdict.Height) })
		f.remove(removed)
		f.reportDiskError("remove fork proof", vfs.RemoveIfExists(f.config.FS, f.getPath(&removed.verdict)))
	}
	return true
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

// isForkOfLatestSet reports whether both statements of verified are finality certificates, if the latest validator set lasts up to
// their heights. That quorum can also sign the epoch proofs which show this, and so many that no node can take them.
func (s *Service) isForkOfLatestSet(verified *types.Evidence) bool {
	section := s.getSection()
	return !slices.ContainsFunc([]*types.EvidenceStatement{&verified.First, &verified.Second}, func(statement *types.EvidenceStatement) bool {
		validators := getVoteValidators(section, statement.Height)
		return validators.GetHash() != statement.ValidatorsHash || !verify.IsFinalityCertificate(statement.SignedStatement, validators)
	}) && max(verified.First.Height, verified.Second.Height) > section.GetLastFixedHeight()
}

// checkFork raises the alarm if verified evidence is a pair of conflicting finality certificates.
func (s *Service) checkFork(verified *types.Evidence) {
	verdict := s.config.LightClient.DescribeEvidence(verified)
	isFork := verdict.IsFork || (verdict.NamesOverAThird() && s.isForkOfLatestSet(verified))
	if !isFork || s.forks.isKnown(&verdict) {
		return
	}
	if file, err := s.config.LightClient.NewEvidenceFile(verified); err == nil && s.checkFile(file) == nil {
		s.raiseForkAlarm(newVerifiedFile(file, verdict))
	}
}

// repairForkProofs replaces the damaged files whose fork list holds. It restores no file that an operator has moved away.
func (s *Service) repairForkProofs(list ...types.Evidence) {
	for index := 0; index < len(list) && len(s.forks.damagedPaths) > 0; index++ {
		if s.forks.damagedPaths[s.forks.getPath(new(s.config.LightClient.DescribeEvidence(&list[index])))] {
			s.checkFork(&list[index])
		}
	}
}

// admitForkProofs offers the pool the stored proofs, of which some may name a validator set that the node has just learned.
func (s *Service) admitForkProofs(section *evidence.Section) {
	for _, proof := range s.forks.list() {
		if claim, err := section.Analyze(new(proof.file.GetEvidence())); err == nil && s.isNew(claim) {
			s.admitClaim(claim)
		}
	}
}

// raiseForkAlarm logs proof, and stores it if there is room. The node stays on its own branch.
func (s *Service) raiseForkAlarm(proof *verifiedFile) {
	verdict, path := &proof.verdict, ""
	weaker := s.forks.findProof(verdict)
	if (weaker != nil || s.forks.isUnverified(s.forks.getPath(verdict))) && (s.isConclusive(weaker) || !s.isConclusive(proof)) {
		return
	}
	if weaker != nil || s.forks.makeRoom(proof) {
		s.forks.add(proof)
		s.forks.remove(weaker) // The new file replaces its file.
		s.updateGauges()
		s.forks.unsaved, path = append(s.forks.unsaved, proof), s.forks.getPath(verdict)
		s.reportDiskError("write fork proof", s.forks.save())
	}
	s.logger.Error("FORK ALARM: conflicting certificates", "class", verdict.Class, "height", verdict.Height,
		"culprit_count", len(verdict.Culprits), "culprit_power", verdict.CulpritPower, "total_power", verdict.TotalPower, "path", path)
}
