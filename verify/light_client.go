package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LightClient derives the validator set of each epoch of one branch from an anchor, with one hop through
// the cutoff header of each epoch, or of each run of epochs with one set. It is safe for concurrent use.
type LightClient struct {
	anchor *Anchor

	// insertionMutex keeps the set that verifies a proof from being replaced before the proof is inserted.
	insertionMutex sync.Mutex

	mutex sync.RWMutex
	// steps[i] is what proofs[i] proves. Each starts at the epoch after the one before.
	steps  []epochStep
	proofs []*types.EpochProof
	// lastSet is the next set of the last step, whole.
	lastSet *types.ValidatorSet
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
	return &LightClient{anchor: a}
}

// FollowEpochProofs returns a light client for the branch that proofs describe. They are
// ascending. Those before the anchor's epoch are skipped.
func (a *Anchor) FollowEpochProofs(proofs []*types.EpochProof) (*LightClient, error) {
	if a.branches != nil && len(proofs) >= minCachedProofs {
		return a.branches.followOnce(proofs, a.followEpochProofsInParallel)
	}
	return a.followEpochProofs(proofs)
}

func (a *Anchor) followEpochProofs(proofs []*types.EpochProof) (*LightClient, error) {
	client := a.NewLightClient()
	for index, proof := range proofs {
		height := proof.Header.Context.Height
		if index > 0 && height <= proofs[index-1].Header.Context.Height {
			return nil, newInvalidError("epoch proof of height %d is repeated or out of order", height)
		}
		if height > 0 && a.GetEpochLength().GetEpoch(height) < a.GetEpoch() {
			continue
		}
		if epoch := a.GetEpochLength().GetEpoch(height); height > 0 && epoch < client.GetLastEpoch() {
			return nil, newInvalidError("epoch proof of height %d is the second one of epoch %d", height, epoch)
		}
		if err := client.FollowEpochProof(proof); err != nil {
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
	epoch, _ := c.getLastSet()
	return epoch
}

// getLastSet requires the mutex.
func (c *LightClient) getLastSet() (types.Epoch, *types.ValidatorSet) {
	if len(c.steps) == 0 {
		return c.anchor.GetEpoch(), c.anchor.checkpoint.Validators
	}
	return c.steps[len(c.steps)-1].epoch + 1, c.lastSet
}

// getStoredSet returns the set of epoch, or the last one if epoch is later.
func (c *LightClient) getStoredSet(epoch types.Epoch) *storedSet {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if index := c.findStep(epoch); index > 0 {
		return c.steps[index-1].next
	}
	return newStoredSet(c.anchor.checkpoint.Validators)
}

// GetEpochProofs returns all verified epoch proofs in ascending order: one for each epoch, unless FollowEpochProof
// added some. The caller must not modify them.
func (c *LightClient) GetEpochProofs() []*types.EpochProof {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clip(c.proofs)
}

// GetValidators returns the validator set of height, or ErrUntrusted if its epoch is not known.
func (c *LightClient) GetValidators(height types.Height) (*types.ValidatorSet, error) {
	if height < 1 || height > types.MaxExactInteger {
		return nil, newInvalidError("height %d is out of range", height)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	epoch, firstEpoch := c.anchor.GetEpochLength().GetEpoch(height), c.anchor.GetEpoch()
	lastEpoch, lastSet := c.getLastSet()
	if epoch < firstEpoch || epoch > lastEpoch {
		return nil, newUntrustedError("height %d is in epoch %d, and the epoch proofs cover epochs %d to %d", height, epoch, firstEpoch, lastEpoch)
	}
	if epoch == lastEpoch {
		return lastSet, nil
	}
	return c.steps[c.findStep(epoch)].validators.getSet(), nil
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
	for _, step := range slices.Backward(c.steps) {
		if step.next.hash == hash {
			return step.next.getSet(), true
		}
	}
	if first := c.anchor.checkpoint.Validators; first.GetHash() == hash {
		return first, true
	}
	return nil, false
}

// ExportCheckpoint returns the checkpoint file that pins commit, which the light client has verified. genesis is its anchor.
func (c *LightClient) ExportCheckpoint(genesis *types.Genesis, commit *CommitProof) (*Checkpoint, error) {
	validators, err := c.GetContextValidators(&commit.Header.Context)
	if err != nil {
		return nil, err
	}
	checkpoint := NewCheckpoint(genesis, c.GetEpochProofsTo(commit.GetHeight()), c.anchor.GetEpochLength().GetEpoch(commit.GetHeight()), validators)
	checkpoint.Version, checkpoint.Block = pinnedBlockFileVersion, &PinnedBlock{CommitProof: *commit, Ancestors: []Ancestor{}, Proof: []types.Hash{}}
	return checkpoint, nil
}

// GetCheckpoint returns the last known epoch and its set, for NewCheckpointAnchor. A file needs ExportCheckpoint.
func (c *LightClient) GetCheckpoint() *Checkpoint {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	checkpoint := c.anchor.checkpoint
	checkpoint.Epoch, checkpoint.Validators = c.getLastSet()
	checkpoint.Block = nil
	return &checkpoint
}

// AddEpochProof verifies proof and learns the next epoch's validators from it. A valid proof for an
// earlier epoch changes nothing; if it certifies another header, the error is ErrConflictingEpochProof.
// It is for nodes, which keep the long form of every epoch's proof: one that skips an epoch fails with ErrUntrusted.
func (c *LightClient) AddEpochProof(proof *types.EpochProof) error {
	conflicting, err := c.insertEpochProof(proof, insertNew)
	if conflicting != nil {
		return fmt.Errorf("%w at height %d", ErrConflictingEpochProof, proof.Header.Context.Height)
	}
	return err
}

// FollowEpochProof is AddEpochProof for the proofs of GetEpochProofsBetween, which can skip epochs and hold the
// changes of a set. It ignores a proof of an epoch that it has passed.
func (c *LightClient) FollowEpochProof(proof *types.EpochProof) error {
	_, err := c.insertEpochProof(proof, insertShort)
	return err
}

// RestoreShortEpochProofs is RestoreEpochProofs for proofs that the caller verified with FollowEpochProof. It checks
// only the signatures of the last proof that it is given.
func (c *LightClient) RestoreShortEpochProofs(proofs []*types.EpochProof) error {
	for index, proof := range proofs {
		mode := insertShort | insertVerified
		if index == len(proofs)-1 {
			mode = insertShort
		}
		if _, err := c.insertEpochProof(proof, mode); err != nil {
			return err
		}
	}
	return nil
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
	insertReplacing insertionMode = 1 << iota
	insertVerified
	insertShort
	insertNew insertionMode = 0
)

func (c *LightClient) insertEpochProof(proof *types.EpochProof, mode insertionMode) (conflicting *types.EpochProof, err error) {
	c.insertionMutex.Lock()
	defer c.insertionMutex.Unlock()
	height := proof.Header.Context.Height
	if mode&insertShort != 0 && height > 0 && c.anchor.GetEpochLength().GetEpoch(height) < c.GetLastEpoch() {
		return nil, nil
	}
	step, next, err := c.verifyEpochProof(proof, mode)
	if err != nil {
		return nil, fmt.Errorf("epoch proof of height %d: %w", height, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findStep(step.epoch)
	if index < len(c.steps) && c.steps[index].epoch == step.epoch && c.proofs[index].Header != proof.Header {
		if conflicting = c.proofs[index]; mode == insertReplacing {
			c.steps, c.proofs = c.steps[:index], slices.Clip(c.proofs[:index]) // Callers of GetEpochProofs share the array.
		}
	}
	if index == len(c.steps) {
		c.steps, c.proofs, c.lastSet = append(c.steps, step), append(c.proofs, proof), next
	}
	return conflicting, nil
}

func (c *LightClient) verifyEpochProof(proof *types.EpochProof, mode insertionMode) (step epochStep, next *types.ValidatorSet, err error) {
	context, length := &proof.Header.Context, c.anchor.GetEpochLength()
	step.epoch = length.GetEpoch(context.Height)
	step.firstEpoch = step.epoch
	last := c.GetCheckpoint()
	validators := last.Validators
	isInRange := context.Height >= 1 && context.Height <= types.MaxExactInteger
	if mode&insertShort != 0 && isInRange && step.epoch > last.Epoch && context.ClaimsValidatorsSince(last.Epoch) {
		step.firstEpoch = last.Epoch
	} else if validators, err = c.GetValidators(context.Height); err != nil {
		return step, nil, err
	}
	if cutoff := length.GetCutoffHeight(step.epoch); context.Height != cutoff {
		return step, nil, newInvalidError("the cutoff of its epoch is height %d", cutoff)
	}
	if next, err = deriveNextValidators(proof, validators, mode); err != nil {
		return step, nil, err
	}
	step.validators = c.getStoredSet(step.epoch)
	step.next = step.validators.storeSuccessor(next, proof.ValidatorChanges)
	step.shortProof = shortenEpochProof(proof, validators)
	if mode&insertVerified != 0 {
		return step, next, nil
	}
	if err := c.verifyCertificatesOfSet(validators, context, proof.Header.GetCommit(proof.Commit)); err != nil {
		return step, nil, err
	}
	// The evidence of a denied handover needs the handover to be evident from its context.
	if step.isHandover() && !context.IsHandover() {
		return step, nil, newInvalidError("it changes the validator set, but names the next set as its own")
	}
	if newValidators := findNewValidators(validators, next); len(newValidators) > 0 {
		if err := c.anchor.scheme.VerifyPossession(newValidators); err != nil {
			return step, nil, newInvalidError("%w", err)
		}
	}
	return step, next, nil
}

func deriveNextValidators(proof *types.EpochProof, current *types.ValidatorSet, mode insertionMode) (next *types.ValidatorSet, err error) {
	context := &proof.Header.Context
	if next = cmp.Or(proof.NextValidators, current); proof.ValidatorChanges != nil {
		if mode&insertShort == 0 || proof.NextValidators != nil || context.Version == types.ContextVersion1 {
			return nil, newInvalidError("validator_changes needs a header of version 2 or 4 and no next_validators, and nodes do not exchange it")
		}
		if next, err = current.ApplyChanges(proof.ValidatorChanges); err != nil {
			return nil, newInvalidError("%w", err)
		}
	}
	if next.GetHash() != context.NextValidatorsHash {
		return nil, newInvalidError("the next validators have hash %s, the header names %s", next.GetHash(), context.NextValidatorsHash)
	}
	if next.GetHash() == current.GetHash() {
		return current, nil // A copy for each proof would take memory that the size of a file does not bound.
	}
	return next, nil
}

// findNewValidators returns the validators of next whose key and proof of possession are not in current.
func findNewValidators(current, next *types.ValidatorSet) (validators []types.Validator) {
	if current == next {
		return nil
	}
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
	statements := confirmation.GetStatements()
	if confirmation.Successor == nil {
		return c.verifyCertificates(&header.Context, statements...)
	}
	// The successor can be the first height of another validator set.
	if err := c.verifyCertificates(&header.Context, statements[0]); err != nil {
		return err
	}
	return c.verifyCertificates(next, statements[1])
}

// verifyCertificates checks certificates of the height of context with one batch of pairings. The
// derived set alone decides: a quorum that signs a false validators hash must remain provable.
func (c *LightClient) verifyCertificates(context *types.Context, certificates ...types.SignedStatement) error {
	validators, err := c.GetValidators(context.Height)
	if err != nil {
		return err
	}
	return c.verifyCertificatesOfSet(validators, context, certificates...)
}

func (c *LightClient) verifyCertificatesOfSet(validators *types.ValidatorSet, context *types.Context, certificates ...types.SignedStatement) error {
	err := c.verifyQuorums(validators, certificates)
	if err == nil {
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
