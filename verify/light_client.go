package verify

import (
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LightClient derives the validator set of each epoch of one branch from an anchor, with one hop for
// each epoch through its cutoff header. It is safe for concurrent use.
type LightClient struct {
	anchor *Anchor

	// insertionMutex keeps the set that verifies a proof from being replaced before the proof is inserted.
	insertionMutex sync.Mutex

	mutex sync.RWMutex
	// sets[i] is the set of epoch anchor.GetEpoch()+i, and proofs[i] leads from it to sets[i+1].
	sets   []*types.ValidatorSet
	proofs []*types.EpochProof
}

// NewLightClient returns a light client that trusts genesis.
func NewLightClient(genesis *types.Genesis, scheme types.Scheme) (*LightClient, error) {
	anchor, err := NewGenesisAnchor(genesis, scheme)
	if err != nil {
		return nil, err
	}
	return anchor.NewLightClient(), nil
}

// NewLightClient returns a light client that knows only the anchor's epoch.
func (a *Anchor) NewLightClient() *LightClient {
	return &LightClient{anchor: a, sets: []*types.ValidatorSet{a.checkpoint.Validators}}
}

// FollowEpochProofs returns a light client for the branch that proofs describe. They are consecutive
// and ascending. Those before the anchor's epoch are skipped.
func (a *Anchor) FollowEpochProofs(proofs []*types.EpochProof) (*LightClient, error) {
	client := a.NewLightClient()
	for index, proof := range proofs {
		height := proof.Header.Context.Height
		if index > 0 && height <= proofs[index-1].Header.Context.Height {
			return nil, newInvalidError("epoch proof of height %d is repeated or out of order", height)
		}
		if height > 0 && a.GetEpochLength().GetEpoch(height) < a.GetEpoch() {
			continue
		}
		if err := client.AddEpochProof(proof); err != nil {
			return nil, err
		}
	}
	return client, nil
}

// GetAnchor returns the root of trust.
func (c *LightClient) GetAnchor() *Anchor { return c.anchor }

// GetLastEpoch returns the highest epoch whose validators are known. The next epoch proof to add is
// the one of this epoch's cutoff.
func (c *LightClient) GetLastEpoch() types.Epoch {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.anchor.GetEpoch() + types.Epoch(len(c.proofs))
}

// GetEpochProofs returns all verified epoch proofs in ascending order. The caller must not modify them.
func (c *LightClient) GetEpochProofs() []*types.EpochProof {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clip(c.proofs)
}

// GetEpochProofsTo returns the known epoch proofs that lead from the anchor to the epoch of height >= 1.
func (c *LightClient) GetEpochProofsTo(height types.Height) []*types.EpochProof {
	proofs := c.GetEpochProofs()
	hopCount := max(c.anchor.GetEpochLength().GetEpoch(height), c.anchor.GetEpoch()) - c.anchor.GetEpoch()
	return append([]*types.EpochProof{}, proofs[:min(hopCount, types.Epoch(len(proofs)))]...)
}

// GetValidators returns the validator set of height, or ErrUntrusted if its epoch is not known.
func (c *LightClient) GetValidators(height types.Height) (*types.ValidatorSet, error) {
	if height < 1 || height > types.MaxExactInteger {
		return nil, newInvalidError("height %d is out of range", height)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	epoch, firstEpoch := c.anchor.GetEpochLength().GetEpoch(height), c.anchor.GetEpoch()
	if lastEpoch := firstEpoch + types.Epoch(len(c.proofs)); epoch < firstEpoch || epoch > lastEpoch {
		return nil, newUntrustedError("height %d is in epoch %d, and the epoch proofs cover epochs %d to %d", height, epoch, firstEpoch, lastEpoch)
	}
	return c.sets[epoch-firstEpoch], nil
}

// GetContextValidators returns the validator set of the height of context, or ErrUntrusted unless context
// names it. The two differ after a fork, when the light client has followed another branch than context's.
func (c *LightClient) GetContextValidators(context *types.Context) (*types.ValidatorSet, error) {
	validators, err := c.GetValidators(context.Height)
	if err == nil && validators.GetHash() != context.ValidatorsHash {
		return nil, newUntrustedError("height %d names validator set %s, but its epoch has set %s", context.Height, context.ValidatorsHash, validators.GetHash())
	}
	return validators, err
}

// FindValidators returns the known validator set with hash.
func (c *LightClient) FindValidators(hash types.Hash) (*types.ValidatorSet, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, set := range slices.Backward(c.sets) {
		if set.GetHash() == hash {
			return set, true
		}
	}
	return nil, false
}

// GetCheckpoint returns a checkpoint of the last known epoch.
func (c *LightClient) GetCheckpoint() *Checkpoint {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	checkpoint := c.anchor.checkpoint
	checkpoint.Epoch += types.Epoch(len(c.proofs))
	checkpoint.Validators = c.sets[len(c.proofs)]
	return &checkpoint
}

// AddEpochProof verifies proof and learns the next epoch's validators from it. A valid proof for an
// earlier epoch changes nothing; if it certifies another header, the error is ErrConflictingEpochProof.
// A proof that skips an epoch fails with ErrUntrusted.
func (c *LightClient) AddEpochProof(proof *types.EpochProof) error {
	conflicting, err := c.insertEpochProof(proof, insertNew)
	if conflicting != nil {
		return fmt.Errorf("%w at height %d", ErrConflictingEpochProof, proof.Header.Context.Height)
	}
	return err
}

// ReplaceEpochProof is AddEpochProof for a node that has executed the block of proof, and so knows its
// branch. It drops a known proof of another header and all later ones, and returns that proof.
func (c *LightClient) ReplaceEpochProof(proof *types.EpochProof) (replaced *types.EpochProof, err error) {
	return c.insertEpochProof(proof, insertReplacing)
}

// RestoreEpochProofs adds the consecutive proofs that the caller verified earlier and kept in its own storage,
// up to the first that fails. Never pass proofs from another party: it checks the signatures of only the first,
// which binds them to the chain, and of any that does not name the set before it.
func (c *LightClient) RestoreEpochProofs(proofs []*types.EpochProof) error {
	for _, proof := range proofs {
		mode := insertNew
		if _, err := c.GetContextValidators(&proof.Header.Context); err == nil && proof != proofs[0] {
			mode = insertVerified
		}
		if _, err := c.insertEpochProof(proof, mode); err != nil {
			return err
		}
	}
	return nil
}

type insertionMode int

const (
	insertNew insertionMode = iota
	insertReplacing
	insertVerified
)

func (c *LightClient) insertEpochProof(proof *types.EpochProof, mode insertionMode) (conflicting *types.EpochProof, err error) {
	c.insertionMutex.Lock()
	defer c.insertionMutex.Unlock()
	next, err := c.verifyEpochProof(proof, mode != insertVerified)
	if err != nil {
		return nil, fmt.Errorf("epoch proof of height %d: %w", proof.Header.Context.Height, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := int(c.anchor.GetEpochLength().GetEpoch(proof.Header.Context.Height) - c.anchor.GetEpoch())
	if index < len(c.proofs) && c.proofs[index].Header != proof.Header {
		if conflicting = c.proofs[index]; mode == insertReplacing {
			c.sets, c.proofs = c.sets[:index+1], slices.Clip(c.proofs[:index]) // Callers of GetEpochProofs share the array.
		}
	}
	if index == len(c.proofs) {
		c.sets, c.proofs = append(c.sets, next), append(c.proofs, proof)
	}
	return conflicting, nil
}

func (c *LightClient) verifyEpochProof(proof *types.EpochProof, checksSignatures bool) (next *types.ValidatorSet, err error) {
	context, epochLength := &proof.Header.Context, c.anchor.GetEpochLength()
	current, err := c.GetValidators(context.Height)
	if err != nil {
		return nil, err
	}
	if cutoff := epochLength.GetCutoffHeight(epochLength.GetEpoch(context.Height)); context.Height != cutoff {
		return nil, newInvalidError("the cutoff of its epoch is height %d", cutoff)
	}
	if next = proof.NextValidators; next == nil {
		next = current
	}
	if next.GetHash() != context.NextValidatorsHash {
		return nil, newInvalidError("the next validators have hash %s, the header names %s", next.GetHash(), context.NextValidatorsHash)
	}
	if !checksSignatures {
		return next, nil
	}
	if err := c.VerifyCommit(&proof.Header, proof.Commit); err != nil {
		return nil, err
	}
	if newValidators := findNewValidators(current, next); len(newValidators) > 0 {
		if err := c.anchor.scheme.VerifyPossession(newValidators); err != nil {
			return nil, newInvalidError("%w", err)
		}
	}
	return next, nil
}

// findNewValidators returns the validators of next whose key and proof of possession are not in current.
func findNewValidators(current, next *types.ValidatorSet) (validators []types.Validator) {
	for _, validator := range next.GetValidators() {
		index, isFound := current.FindPublicKey(validator.PublicKey)
		if !isFound || current.GetValidator(index).ProofOfPossession != validator.ProofOfPossession {
			validators = append(validators, validator)
		}
	}
	return validators
}

// VerifyCommit checks that a quorum of the derived set precommitted header.
func (c *LightClient) VerifyCommit(header *types.Header, commit types.Certificate) error {
	return c.verifyCertificates(&header.Context, header.GetCommit(commit))
}

// VerifyConfirmation checks both certificates of a block, and that the confirmed context follows it.
func (c *LightClient) VerifyConfirmation(confirmation *Confirmation) error {
	header, next := &confirmation.Header, &confirmation.NextContext
	if next.Height != header.Context.Height+1 || next.ParentHash != header.GetHash() || next.ParentTime != header.Payload.Time {
		return newInvalidError("the confirmed context of height %d does not follow the header of height %d", next.Height, header.Context.Height)
	}
	return c.verifyCertificates(&header.Context, confirmation.GetStatements()...)
}

// verifyCertificates checks certificates of the height of context with one batch of pairings. The
// derived set alone decides: a quorum that signs a false validators hash must remain provable.
func (c *LightClient) verifyCertificates(context *types.Context, certificates ...types.SignedStatement) error {
	validators, err := c.GetValidators(context.Height)
	if err != nil {
		return err
	}
	if err = c.verifyQuorums(validators, certificates); err == nil {
		return nil
	}
	if context.ValidatorsHash != validators.GetHash() {
		return newUntrustedError("height %d names validator set %s, but its epoch has set %s: %w",
			context.Height, context.ValidatorsHash, validators.GetHash(), err)
	}
	return newInvalidError("%w", err)
}

func (c *LightClient) verifyQuorums(validators *types.ValidatorSet, certificates []types.SignedStatement) error {
	checks := make([]types.SignatureCheck, len(certificates))
	for index, certificate := range certificates {
		var err error
		if checks[index], err = certificate.NewCheck(c.anchor.GetChainID(), validators); err != nil {
			return err
		}
		if power := validators.SumPower(certificate.Signers); !validators.IsQuorum(power) {
			return fmt.Errorf("%s certificate of height %d has power %d of %d: %w",
				certificate.Type, certificate.Height, power, validators.GetTotalPower(), types.ErrNoQuorum)
		}
	}
	if !c.anchor.scheme.Verify(checks...) {
		return fmt.Errorf("certificate of height %d: %w", certificates[0].Height, types.ErrInvalidSignature)
	}
	return nil
}
