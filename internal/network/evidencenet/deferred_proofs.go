package evidencenet

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The detector keeps the certificates of a proof above the tip, but a denied handover shows only in their contexts. So the epoch proofs
// of a file that reaches beyond the node's last epoch are kept whole, and compared with each new cutoff of the chain.
const (
	maxDeferredFiles = 256
	maxDeferredBytes = 64 << 20
)

// deferredFile is the commit proof of the last cutoff of a submitted file.
type deferredFile struct {
	name string
	// data is nil once the file is stored.
	data      []byte
	byteCount int
	// comparedEpoch is the last epoch of the node's light client at the last comparison, or 0.
	comparedEpoch types.Epoch
}

// deferredStore belongs to the loop.
type deferredStore struct {
	*environment
	directory   string
	files       []*deferredFile
	isComparing bool
}

// newDeferredFile returns nil if proofs end in lastEpoch or before, where the detector finds every conflict.
func (e *environment) newDeferredFile(envelope verify.Envelope, proofs []*types.EpochProof, lastEpoch types.Epoch) *deferredFile {
	if len(proofs) == 0 || e.anchor.GetEpochLength().GetEpoch(proofs[len(proofs)-1].Header.Context.Height) <= lastEpoch {
		return nil
	}
	file := verify.NewCutoffFile(envelope, proofs)
	file.Version = file.GetRequiredVersion()
	// Copies that differ only in their certificates, or in the proofs that the node has too, share one file.
	var headers []byte
	for _, proof := range proofs {
		if e.anchor.GetEpochLength().GetEpoch(proof.Header.Context.Height) >= lastEpoch {
			headers = proof.Header.AppendTo(headers)
		}
	}
	data := file.Encode()
	return &deferredFile{name: crypto.HashBytes(headers).String() + ".json", data: data, byteCount: len(data), comparedEpoch: lastEpoch}
}

func openDeferredStore(shared *environment, directory string) (*deferredStore, error) {
	if err := shared.config.FS.CreateDirectory(directory); err != nil {
		return nil, err
	}
	names, err := shared.config.FS.ListDirectory(directory)
	opened := &deferredStore{environment: shared, directory: directory}
	for _, name := range names {
		if filepath.Ext(name) == ".json" {
			opened.files = append(opened.files, &deferredFile{name: name})
		}
	}
	return opened, err
}

// save makes the deferred files of open durable, or refuses those for which there is no room.
func (d *deferredStore) save(open *openSubmission) error {
	for _, added := range open.deferredFiles {
		if slices.ContainsFunc(d.files, func(held *deferredFile) bool { return held.name == added.name }) {
			continue
		}
		byteCount := added.byteCount
		for _, held := range d.files {
			byteCount += held.byteCount
		}
		if len(d.files) >= maxDeferredFiles || byteCount > maxDeferredBytes {
			open.refuseItems(1, fmt.Errorf("%w: it keeps %d proofs of later epochs already", ErrNotCompared, len(d.files)))
			continue
		}
		if err := vfs.WriteFileAtomically(d.config.FS, filepath.Join(d.directory, added.name), added.data); err != nil {
			return err
		}
		added.data, d.files = nil, append(d.files, added)
	}
	return nil
}

func (d *deferredStore) remove(removed *deferredFile) {
	d.files = slices.DeleteFunc(d.files, func(held *deferredFile) bool { return held == removed })
	d.reportDiskError("remove deferred proof", vfs.RemoveIfExists(d.config.FS, filepath.Join(d.directory, removed.name)))
}

// compareDeferredFiles compares, one after another and in the background, the files that have not met the node's last cutoff. It removes
// one that has given conclusive evidence, or whose cutoffs the chain has passed.
func (s *Service) compareDeferredFiles() {
	deferred, lastEpoch := s.deferred, s.config.LightClient.GetLastEpoch()
	index := slices.IndexFunc(deferred.files, func(held *deferredFile) bool { return held.byteCount == 0 || held.comparedEpoch < lastEpoch })
	if index < 0 || deferred.isComparing {
		return
	}
	held, open := deferred.files[index], &openSubmission{done: make(chan struct{})}
	path := filepath.Join(deferred.directory, held.name)
	data, err := vfs.ReadFile(s.config.FS, path)
	if held.comparedEpoch, held.byteCount = lastEpoch, max(len(data), 1); err != nil {
		s.reportDiskError("read deferred proof", err)
		return
	}
	var isFinished bool
	deferred.isComparing = true
	s.config.Loop.RunInBackground(func() {
		var file *verify.ProofFile
		if file, err = verify.DecodeProofFile(data); err != nil || len(file.EpochProofs) == 0 {
			return
		}
		_, err = (&fileComparison{Service: s, section: s.getSection(), open: open}).compareCutoffs(file.Envelope, file.EpochProofs)
		isFinished = slices.ContainsFunc(open.proofs, s.isConclusive) || s.anchor.GetEpochLength().GetEpoch(file.GetHeight()) < lastEpoch
	}, func() {
		if deferred.isComparing = false; err != nil {
			s.reportDamage(fmt.Errorf("deferred proof %s: %w", path, err))
			deferred.remove(held)
		} else if s.startSubmission(open) == nil && isFinished && !open.isNotStored { // A submission without votes is answered at once.
			deferred.remove(held)
		}
		s.compareDeferredFiles()
	})
}
