package assembly

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// load is a manifest on its way to a checked block.
type load struct {
	manifest    *types.Manifest
	payloadHash types.Hash
	run         *run
	// block is set once all parts are decoded, and check once the verdict is reported.
	block *types.Block
	check *consensus.BlockCheck
	// waitStartTime is 0 once all parts have arrived.
	waitStartTime time.Duration
}

func (w *heightWork) findLoad(payloadHash types.Hash) *load {
	if index := slices.IndexFunc(w.loads, func(entry *load) bool { return entry.payloadHash == payloadHash }); index >= 0 {
		return w.loads[index]
	}
	return nil
}

func (a *Assembler) startLoad(work *heightWork, manifest *types.Manifest) {
	payloadHash := manifest.Header.Payload.GetHash()
	switch entry := work.findLoad(payloadHash); {
	case entry == nil:
		work.loads = append(work.loads, &load{manifest: manifest, payloadHash: payloadHash, run: a.claimRun(work, manifest.SliceHashes), waitStartTime: a.config.Loop.GetMonotonicTime()})
	case entry.check != nil:
		a.config.OnChecked(&manifest.Header, entry.block, *entry.check)
	}
}

func (a *Assembler) advanceLoad(work *heightWork, entry *load) {
	if entry.block != nil || entry.check != nil {
		return
	}
	hashes, header := entry.manifest.SliceHashes, &entry.manifest.Header
	if err := cmp.Or(work.checkSliceSizes(hashes), work.checkPreparedWork(slices.Values(hashes))); err != nil {
		a.reportCheck(work, entry, err)
		a.releaseParts(work, entry)
		return
	}
	if !slices.ContainsFunc(getPartHashes(entry.manifest), func(hash types.Hash) bool { return work.parts[hash] == nil }) {
		a.receivedPayload.Store(&entry.payloadHash)
		a.reportDataWait(entry)
	}
	for _, hash := range hashes[len(entry.run.slices):] {
		if received := work.parts[hash]; received != nil {
			work.queuePart(received)
		}
	}
	for len(entry.run.slices) < len(hashes) {
		if !a.extendRun(work, entry.run, hashes[len(entry.run.slices)]) {
			if entry.run.err != nil {
				a.reportCheck(work, entry, entry.run.err)
			}
			return
		}
	}
	block := &types.Block{Header: *header, Slices: entry.run.slices, Participation: entry.manifest.Participation, Report: entry.manifest.Report}
	if header.Payload.EvidenceRoot.IsZero() {
		entry.block = block
		a.reportCheck(work, entry, entry.run.execution.CheckBlock(block))
	} else if section := work.parts[header.Payload.EvidenceRoot]; section != nil {
		a.checkWithEvidence(work, entry, block, section.data)
	}
}

// checkSliceSizes refuses a block by those of its slices that have arrived, in any order, before they are decoded or stored.
func (w *heightWork) checkSliceSizes(hashes []types.Hash) error {
	byteCount := uint64(0)
	for _, hash := range hashes {
		received := w.parts[hash]
		if received == nil {
			continue
		}
		if byteCount += uint64(len(received.data)); len(received.data) > types.MaxSliceBytes || byteCount > w.view.Parameters.MaxBlockBytes {
			return fmt.Errorf("a slice has %d bytes and the block at least %d, expected at most %d and %d",
				len(received.data), byteCount, types.MaxSliceBytes, w.view.Parameters.MaxBlockBytes)
		}
	}
	return nil
}

// releaseParts forgets the parts that only the refused load needs, and stops their pulls.
func (a *Assembler) releaseParts(work *heightWork, refused *load) {
	isUnneeded := map[types.Hash]bool{}
	for _, hash := range getPartHashes(refused.manifest) {
		isUnneeded[hash] = true
	}
	for _, other := range work.loads {
		if other.check == nil || other.check.Err == nil {
			for _, hash := range getPartHashes(other.manifest) {
				delete(isUnneeded, hash)
			}
		}
	}
	for _, hash := range work.stream.hashes {
		delete(isUnneeded, hash)
	}
	work.dropParts(func(hash types.Hash) bool { return isUnneeded[hash] })
	a.config.Broadcast.CancelFetch(work.view.GetHeight(), isUnneeded)
}

func (a *Assembler) checkWithEvidence(work *heightWork, entry *load, block *types.Block, section []byte) {
	var err error
	if block.Evidence, err = codec.Decode(section, types.ReadEvidenceList); err == nil && len(block.Evidence) == 0 {
		err = errors.New("evidence root is not zero, but the evidence list is empty")
	}
	if err != nil {
		a.reportCheck(work, entry, err)
		return
	}
	entry.block = block
	a.config.Loop.RunInBackground(func() {
		if err = entry.run.execution.CheckBlock(block); err == nil {
			err = a.config.Evidence.VerifyEvidence(work.view, block.Evidence)
		}
		if err == nil && a.config.Evidence.IsEvidenceVerified(block.Evidence) {
			entry.run.execution.MarkEvidenceVerified(block)
		}
	}, func() {
		// From protocol 5 on, execution ignores an invalid entry. The evidence service raises the alarm at the commit.
		if entry.payloadHash == work.certifiedPayload && errors.Is(err, evidence.ErrInvalidSignature) {
			err = nil
		}
		a.reportCheck(work, entry, err)
	})
}

func (a *Assembler) reportCheck(work *heightWork, entry *load, err error) {
	// Once the state has moved on, an error says nothing about the block.
	if errors.Is(err, chain.ErrStaleExecution) || a.config.State.GetView() != work.view {
		return
	}
	entry.check = &consensus.BlockCheck{Err: err}
	if err == nil {
		entry.check.OmitsEvidence = a.config.Evidence.CheckInclusion(work.view, entry.block.Evidence) != nil
		entry.check.OpenDeadline = entry.run.execution.FindOpenDeadline(entry.block, a.config.Loop.GetWallTime())
		for _, hash := range getPartHashes(entry.manifest) {
			if held := work.parts[hash]; held != nil {
				a.config.Broadcast.Retain(work.view.GetHeight(), hash, held.data)
			}
		}
	}
	a.config.OnChecked(&entry.manifest.Header, entry.block, *entry.check)
}

func (a *Assembler) reportDataWait(entry *load) {
	if entry.waitStartTime > 0 {
		a.config.Mempool.HandleDataWait(a.config.Loop.GetMonotonicTime() - entry.waitStartTime)
		entry.waitStartTime = 0
	}
}
