package archive

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// entry is one archived height, with all that authenticates it.
type entry struct {
	store.Commit
	// Exactly one of confirm and successor is set; either certifies NextContext. The successor is the
	// commit of the next height.
	confirm   *types.Aggregate
	successor *verify.CommitProof
	// encodedBlock is decoded only when the body is needed.
	encodedBlock []byte
	// frame, unless it is nil, is the compressed frame that holds only this entry. writeSegment copies it.
	frame []byte
	// isCertified says that verifyCertificates has succeeded, which a receipt would otherwise repeat three times.
	isCertified atomic.Bool
}

// readStoredEntry reads height, which is below the tip, from blockStore.
func readStoredEntry(blockStore *store.Store, height types.Height) (*entry, error) {
	committed, err := blockStore.ReadCommitted(height)
	if err != nil {
		return nil, err
	}
	return newEntry(committed, func() (*store.Commit, error) { return blockStore.ReadCommit(height + 1) })
}

// newEntry calls readNextCommit if committed has no confirm certificate.
func newEntry(committed *store.Committed, readNextCommit func() (*store.Commit, error)) (*entry, error) {
	archived := &entry{Commit: committed.Commit, confirm: committed.Confirm, encodedBlock: committed.Block.AppendTo(nil)}
	if archived.confirm == nil {
		next, err := readNextCommit()
		if err != nil {
			return nil, err
		}
		archived.successor = &verify.CommitProof{Header: next.Header, Commit: next.Certificate}
	}
	return archived, nil
}

// appendTo repeats the header and the contexts; compression removes the copies.
func (e *entry) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(e.Certificate.AppendTo(e.Header.AppendTo(buffer)), e.encodedBlock)
	buffer = codec.AppendBool(e.NextContext.AppendTo(codec.AppendBytes(buffer, e.Results)), e.confirm != nil)
	if e.confirm != nil {
		return e.confirm.AppendTo(buffer)
	}
	return e.successor.AppendTo(buffer)
}

func readEntry(reader *codec.Reader) *entry {
	decoded := &entry{Commit: store.Commit{Header: types.ReadHeader(reader), Certificate: types.ReadCertificate(reader)}}
	decoded.encodedBlock, decoded.Results = reader.ReadBytes(math.MaxInt32), reader.ReadBytes(math.MaxInt32)
	if decoded.NextContext = types.ReadContext(reader); reader.ReadBool() {
		decoded.confirm = new(types.ReadAggregate(reader))
	} else {
		decoded.successor = verify.ReadCommitProof(reader)
	}
	return decoded
}

// verifyCertificates authenticates the header and the next context.
func (e *entry) verifyCertificates(lightClient *verify.LightClient) (err error) {
	if e.isCertified.Load() {
		return nil
	}
	defer func() { e.isCertified.Store(err == nil) }()
	if e.confirm != nil {
		return lightClient.VerifyConfirmation(&verify.Confirmation{
			CommitProof: verify.CommitProof{Header: e.Header, Commit: e.Certificate}, NextContext: e.NextContext, Confirm: *e.confirm,
		})
	}
	if e.successor.Header.Context != e.NextContext || e.NextContext.ParentHash != e.Header.GetHash() {
		return errors.New("the next header does not follow the block")
	}
	return errors.Join(lightClient.VerifyCommit(&e.Header, e.Certificate), lightClient.VerifyCommit(&e.successor.Header, e.successor.Commit))
}

// decodeBlock returns the block, whose body matches the entry's header.
func (e *entry) decodeBlock() (*types.Block, error) {
	block, err := types.DecodeBlock(e.encodedBlock)
	if err == nil && block.Header != e.Header {
		return nil, errors.New("the block does not have the certified header")
	}
	return block, err
}

// verifyContent checks the certificates, the body and the results, without executing the block.
func (e *entry) verifyContent(lightClient *verify.LightClient) (*store.Committed, error) {
	if err := e.verifyCertificates(lightClient); err != nil {
		return nil, err
	}
	block, err := e.decodeBlock()
	if err != nil {
		return nil, err
	}
	results, err := ledger.DecodeResults(block, e.Results)
	if err != nil {
		return nil, err
	}
	if root := results.GetRoot(); root != e.NextContext.ResultsRoot {
		return nil, fmt.Errorf("results have root %s, expected %s", root, e.NextContext.ResultsRoot)
	}
	return &store.Committed{Commit: e.Commit, Block: block, Confirm: e.confirm}, nil
}
