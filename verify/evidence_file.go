package verify

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// EvidenceSide is one statement with the way from the trust anchor to its validator set.
type EvidenceSide struct {
	// EpochProofs end at the epoch whose set signed Statement. The two sides of a fork can differ here.
	EpochProofs []*types.EpochProof     `json:"epoch_proofs"`
	Statement   types.EvidenceStatement `json:"statement"`
}

// EvidenceFile is self-contained evidence. It holds no transfer and never expires.
type EvidenceFile struct {
	Envelope
	First  EvidenceSide `json:"first"`
	Second EvidenceSide `json:"second"`
	// FirstContext and SecondContext are the preimages of the context hashes. A denied handover needs both, and a
	// broken parent link the second.
	FirstContext  *types.Context `json:"first_context,omitempty"`
	SecondContext *types.Context `json:"second_context,omitempty"`
}

// NewEvidenceFile returns the file of evidence whose validator sets the light client knows.
func (c *LightClient) NewEvidenceFile(evidence *types.Evidence) (*EvidenceFile, error) {
	first, err := c.newEvidenceSide(evidence.First)
	if err != nil {
		return nil, err
	}
	second, err := c.newEvidenceSide(evidence.Second)
	if err != nil {
		return nil, err
	}
	file := &EvidenceFile{Envelope: NewEnvelope(EvidenceKind, c.anchor.GetChainID()), First: first, Second: second}
	if evidence.Contexts != nil {
		file.FirstContext, file.SecondContext = new(evidence.Contexts[0]), new(evidence.Contexts[1])
	}
	file.Version = file.GetRequiredVersion()
	return file, nil
}

// newEvidenceSide prefers the epoch of the statement's height, and then the last one with its set.
func (c *LightClient) newEvidenceSide(statement types.EvidenceStatement) (EvidenceSide, error) {
	height, epoch := statement.Height, c.GetLastEpoch()+1
	for {
		if validators, err := c.GetValidators(height); err == nil && validators.GetHash() == statement.ValidatorsHash {
			return EvidenceSide{EpochProofs: c.GetEpochProofsTo(height), Statement: statement}, nil
		}
		if epoch == c.anchor.GetEpoch() {
			return EvidenceSide{}, newUntrustedError("no known epoch has validator set %s", statement.ValidatorsHash)
		}
		epoch--
		height = c.anchor.GetEpochLength().GetFirstHeight(epoch)
	}
}

// Encode returns the JSON text.
func (f *EvidenceFile) Encode() []byte { return encodeProof(f) }

// DecodeEvidenceFile decodes an evidence file. It verifies nothing.
func DecodeEvidenceFile(data []byte) (*EvidenceFile, error) {
	file := new(EvidenceFile)
	if err := DecodeFile(data, file, EvidenceKind); err != nil {
		return nil, err
	}
	return file, nil
}

// GetEvidence returns the two statements, with their contexts if the file has both.
func (f *EvidenceFile) GetEvidence() types.Evidence {
	evidence := types.Evidence{First: f.First.Statement, Second: f.Second.Statement}
	if f.FirstContext != nil && f.SecondContext != nil {
		evidence.Contexts = &[2]types.Context{*f.FirstContext, *f.SecondContext}
	}
	return evidence
}

// TrimEpochProofs returns the file without the epoch proofs that follow the last change of each side's validator set. It names the same
// culprits, but may no longer show that the statements are certificates of their epochs, and so a fork.
func (f *EvidenceFile) TrimEpochProofs() *EvidenceFile {
	trimmed := *f
	for _, side := range []*EvidenceSide{&trimmed.First, &trimmed.Second} {
		count := len(side.EpochProofs)
		for count > 0 && side.EpochProofs[count-1].Header.Context.NextValidatorsHash == side.EpochProofs[count-1].Header.Context.ValidatorsHash {
			count--
		}
		side.EpochProofs = side.EpochProofs[:count]
	}
	trimmed.Version = trimmed.GetRequiredVersion()
	return &trimmed
}

// Check verifies the whole file from anchor and applies the naming rules.
func (f *EvidenceFile) Check(anchor *Anchor) Verdict {
	pair, err := f.judgeStatements(anchor)
	if err != nil {
		return NewErrorVerdict(err)
	}
	return pair.newVerdict(anchor)
}

func (f *EvidenceFile) judgeStatements(anchor *Anchor) (judgment, error) {
	if err := anchor.checkChainID(f.ChainID); err != nil {
		return judgment{}, err
	}
	first, err := f.First.verifyStatement(anchor)
	if err != nil {
		return judgment{}, fmt.Errorf("first statement: %w", err)
	}
	second, err := f.Second.verifyStatement(anchor)
	if err != nil {
		return judgment{}, fmt.Errorf("second statement: %w", err)
	}
	if first.context, second.context = f.FirstContext, f.SecondContext; !first.hasOwnContext() || !second.hasOwnContext() {
		return judgment{}, newInvalidError("first_context or second_context does not have its statement's context hash")
	}
	return judgePair(first, second, anchor.GetEpochLength()), nil
}

func (s *EvidenceSide) verifyStatement(anchor *Anchor) (*verifiedStatement, error) {
	client, err := anchor.FollowEpochProofs(s.EpochProofs)
	if err != nil {
		return nil, err
	}
	last := client.GetCheckpoint()
	// A proof that skips epochs can pass the statement's epoch.
	if count := len(s.EpochProofs); count > 0 && s.EpochProofs[count-1].Header.Context.Version != types.ContextVersion1 {
		if own, err := client.GetValidators(s.Statement.Height); err == nil && own.GetHash() == s.Statement.ValidatorsHash {
			last.Epoch, last.Validators = anchor.GetEpochLength().GetEpoch(s.Statement.Height), own
		}
	}
	if last.Validators.GetHash() != s.Statement.ValidatorsHash {
		return nil, newUntrustedError("it names validator set %s, but its epoch proofs end at epoch %d with set %s",
			s.Statement.ValidatorsHash, last.Epoch, last.Validators.GetHash())
	}
	if s.Statement.Type == types.Timeout {
		return nil, newInvalidError("a timeout is never evidence")
	}
	if err := s.Statement.Verify(anchor.scheme, anchor.GetChainID(), last.Validators); err != nil {
		return nil, newInvalidError("%w", err)
	}
	return &verifiedStatement{
		SignedStatement: s.Statement.SignedStatement, validators: newStoredSet(last.Validators),
		isOwnEpoch: last.Epoch == anchor.GetEpochLength().GetEpoch(s.Statement.Height),
	}, nil
}
