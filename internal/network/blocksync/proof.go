package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxCommitObjectBytes bounds a commitProof without results: two contexts and three certificates.
	maxCommitObjectBytes = 4 << 10
	// maxResultsBytes bounds encoded results. They are tiny for transfers, but the rows of posted groups
	// make them up to 2.5 times as large as the slices. In protocol 4 the ledger's budgets bound the legs that a block ends.
	maxResultsBytes = 3 * types.MaxBlockBytesLimit
	// maxEvidenceSectionBytes bounds types.MaxBlockEvidence entries with the largest bitmaps, and
	// maxEvidenceContextsBytes the contexts that the rare evidence of a denied handover adds.
	maxEvidenceSectionBytes  = types.MaxBlockEvidence * 2 * (types.MaxBitmapBytes + 256)
	maxEvidenceContextsBytes = types.MaxBlockEvidence * 2 * 256
	// largestBlockObjectBytes bounds any blockObject. A faulty source can fill that much memory, so it
	// applies to one download at a time, and only after the usual limit has failed repeatedly.
	largestBlockObjectBytes = types.MaxBlockBytesLimit + maxResultsBytes + maxEvidenceSectionBytes + maxEvidenceContextsBytes
)

// commitProof is a stored commit with the certificates that authenticate its next context.
type commitProof struct {
	commit store.Commit
	// confirm is the height's confirm certificate, or nil.
	confirm *types.Aggregate
	// successor is the commit certificate of the next height, or nil. Only a commitObject has one.
	successor *types.SignedStatement
	// validatorsHash names the set under which the certificates of the height were verified. It is not encoded.
	validatorsHash types.Hash
}

func (p *commitProof) getHeight() types.Height { return p.commit.GetHeight() }

func (p *commitProof) appendTo(buffer []byte) []byte {
	buffer = p.commit.NextContext.AppendTo(p.commit.Certificate.AppendTo(p.commit.Header.AppendTo(buffer)))
	return codec.AppendOptional(codec.AppendOptional(codec.AppendBytes(buffer, p.commit.Results), p.confirm), p.successor)
}

func readCommitProof(reader *codec.Reader) *commitProof {
	return &commitProof{
		commit: store.Commit{
			Header: types.ReadHeader(reader), Certificate: types.ReadCertificate(reader),
			NextContext: types.ReadContext(reader), Results: reader.ReadBytes(maxResultsBytes),
		},
		confirm: codec.ReadOptional(reader, types.ReadAggregate), successor: codec.ReadOptional(reader, types.ReadSignedStatement),
	}
}

// provenBlock is the content of a blockObject.
type provenBlock struct {
	*commitProof
	block *types.Block
}

func readProvenBlock(reader *codec.Reader) *provenBlock {
	proven := &provenBlock{commitProof: readCommitProof(reader), block: types.ReadBlock(reader)}
	if reader.GetError() == nil && proven.block.Header != proven.commit.Header {
		reader.Fail("block and commit of height %d have different headers", proven.getHeight())
	}
	return proven
}

// getMaxBlockObjectBytes is the usual limit: slices of maxBlockBytes, and results of the same size.
func getMaxBlockObjectBytes(maxBlockBytes uint64) int64 {
	return 2*int64(maxBlockBytes) + maxEvidenceSectionBytes
}

// checkValidatorSet refuses a proof that was verified under another set than the one that context names.
// The node reads a certificate's signers from the set of the context, so after a faulty quorum has led the
// light client to a forged set, it would attribute them to honest keys.
func (p *commitProof) checkValidatorSet(context *types.Context) error {
	if p.validatorsHash != context.ValidatorsHash {
		return fmt.Errorf("height %d names validator set %s, but its epoch has set %s", context.Height, context.ValidatorsHash, p.validatorsHash)
	}
	return nil
}

func (c *localChain) verifyCertificate(certificate types.SignedStatement, validators *types.ValidatorSet) error {
	return certificate.VerifyQuorum(c.config.Scheme, c.chainID, validators)
}

var errInvalidCertificate = errors.New("a certificate does not hold under this node's validator set")

// verifyCommitProof checks the commit certificate of height, and the other certificates if present.
// The next context is authenticated only if there is a confirm or a successor; the results never are.
func (c *localChain) verifyCommitProof(proof *commitProof, height types.Height) error {
	if proof.getHeight() != height {
		return fmt.Errorf("commit has height %d, expected %d", proof.getHeight(), height)
	}
	header, nextContext := &proof.commit.Header, &proof.commit.NextContext
	if nextContext.Height != height+1 || nextContext.ParentHash != header.GetHash() {
		return fmt.Errorf("next context does not follow the header of height %d", height)
	}
	validators, err := c.config.LightClient.GetValidators(height)
	if err != nil {
		return err
	}
	proof.validatorsHash = validators.GetHash()
	certificates := []types.SignedStatement{header.GetCommit(proof.commit.Certificate)}
	if proof.confirm != nil {
		certificates = append(certificates, types.SignedStatement{Statement: header.Context.GetConfirmStatement(nextContext), Aggregate: *proof.confirm})
	}
	if successor := proof.successor; successor != nil {
		if successor.Type != types.Precommit || successor.Height != height+1 || successor.ContextHash != nextContext.GetHash() {
			return fmt.Errorf("successor certificate is not a commit with the next context of height %d", height)
		}
		certificates = append(certificates, *successor)
	}
	for _, certificate := range certificates {
		if certificate.Height != height {
			if validators, err = c.config.LightClient.GetValidators(certificate.Height); err != nil {
				return err
			}
		}
		if err := c.verifyCertificate(certificate, validators); err != nil {
			return fmt.Errorf("%w: %w", errInvalidCertificate, err)
		}
	}
	return nil
}

// verifyBlockObject decodes the blockObject of height and checks its certificates.
func (c *localChain) verifyBlockObject(chunks [][]byte, height types.Height) (*provenBlock, error) {
	proven, err := codec.Decode(slices.Concat(chunks...), readProvenBlock)
	if err != nil {
		return nil, err
	}
	return proven, c.verifyCommitProof(proven.commitProof, height)
}
