package types

// Work is the cost of checking and executing, in units of one row. Its weights are fixed, so every validator computes the same
// value. From Protocol4 on, Parameters.MaxBlockWork bounds that of a block.
type Work uint64

// The weights of Work.
const (
	// RowWork is that of a row or a leg.
	RowWork Work = 1
	// SignatureWork is that of a signature of a signer, an entry node or an attester.
	SignatureWork Work = 8
)

// GetWork returns the work of the rows and signatures. An action counts by its size, which bounds its legs and votes.
func (b *BatchBody) GetWork() Work {
	return RowWork*Work(b.getRowEquivalent()) + SignatureWork*Work(len(b.Signers))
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
