package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"

// Work is the cost of checking and executing, in units of one row. Its weights are fixed, so every validator computes the same
// value. From Protocol4 on, Parameters.MaxBlockWork bounds that of a block.
type Work uint64

// The weights of Work. journal/block-limits.md derives them.
const (
	// RowWork is that of a row or a leg.
	RowWork Work = 1
	// ExtendedRowWork is that of a row whose reference has a backquote or is not ASCII. Such a reference is folded
	// by table, can grow tenfold, and can have two keys.
	ExtendedRowWork Work = 3
	// SignatureWork is that of a signature of a signer, an entry node or an attester.
	SignatureWork Work = 8
)

// GetWork returns the work of the rows and signatures. An action counts by its size, which bounds its legs and votes.
func (b *BatchBody) GetWork() Work {
	work := b.getPlainWork()
	for row := range b.Transfers {
		if lookalike.MayHaveExtendedSpelling(b.Transfers[row].Reference) {
			work += ExtendedRowWork - RowWork
		}
	}
	return work
}

func (b *BatchBody) getPlainWork() Work {
	return RowWork*Work(b.getRowEquivalent()) + SignatureWork*Work(len(b.Signers))
}

// GetWork returns the work of the body.
func (b *Batch) GetWork() Work {
	if b.HasOnlyPlainRows() {
		return b.getPlainWork()
	}
	return b.BatchBody.GetWork()
}

// GetWork returns the work of the batches, the attestations and the entry node's signature.
func (b *Bundle) GetWork() Work {
	work := SignatureWork * Work(len(b.Attestations)+1)
	for _, batch := range b.Batches {
		work += batch.GetWork()
	}
	return work
}

// GetWork returns the work of the bundles.
func (s *Slice) GetWork() (work Work) {
	for _, bundle := range s.Bundles {
		work += bundle.GetWork()
	}
	return work
}
