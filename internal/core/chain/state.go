// Package chain is the replicated state machine: the ledger, the evidence registry, epochs, absence
// and the history accumulator. It derives the context of each height from the committed blocks.
package chain

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Causes for which CheckBatch refuses a batch.
var (
	// ErrBatchExpired means that no later block can include the batch.
	ErrBatchExpired = errors.New("batch has expired")
	// ErrBatchEarly means that this state has not committed the batch's checked height yet.
	ErrBatchEarly = errors.New("checked height of the batch is not committed")
	// ErrUnauthorized means that a signer is not a key of its firm with the needed role.
	ErrUnauthorized = errors.New("batch is not authorized")
	// ErrBatchCommitted means that FindBatch finds the batch.
	ErrBatchCommitted = errors.New("batch is already committed")
)

// State is the state after the last committed block. All methods are safe for concurrent use.
type State struct {
	scheme types.Scheme
	// mutex guards ledger and extendedUses. head is replaced only under the write lock, and may be read without it.
	mutex  sync.RWMutex
	ledger *ledger.Ledger
	head   atomic.Pointer[head]

	// postedRowsByFirm caches the PostedRows of each types.FirmID.
	postedRowsByFirm sync.Map
}

// NewState returns the state before the first block. It checks genesis, including the proofs of
// possession, and that accountsFile is the file that genesis names.
func NewState(genesis *types.Genesis, accountsFile io.Reader, scheme types.Scheme) (*State, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	if err := scheme.VerifyPossession(genesis.Validators.GetValidators()); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	genesisLedger, err := ledger.New(genesis, accountsFile)
	if err != nil {
		return nil, err
	}
	chainID := genesis.GetChainID()
	first := &head{directory: genesisLedger.GetDirectory(), registry: evidence.NewRegistry(), view: &schedule.View{
		ChainID: chainID, Validators: genesis.Validators,
		Context: types.Context{
			Version: genesis.GetContextVersion(), Height: 1, ParentHash: chainID, ParentTime: genesis.Time, ResultsRoot: crypto.HashMerkleRoot(0, nil),
		},
	}}
	if first.directory.Protocol >= types.Protocol4 {
		first.recentHashes = recentHashes{chainID}
	}
	return assembleState(genesisLedger, first, scheme), nil
}

func assembleState(content *ledger.Ledger, current *head, scheme types.Scheme) *State {
	current.instructions = content.GetInstructions()
	current.completeView(content.GetRoots())
	state := &State{scheme: scheme, ledger: content}
	state.setHead(current)
	return state
}

// Commit applies result and makes every open execution stale. It panics unless result was computed
// on the current state.
func (s *State) Commit(result *Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.parent != s.head.Load() {
		panic(fmt.Sprintf("result of height %d was not computed on the state that decides height %d", result.Block.GetHeight(), s.GetView().GetHeight()))
	}
	s.ledger.Apply(result.update, result.next.directory)
	s.setHead(result.next)
}

// Replace installs the content of other, which must not be used afterwards, and makes every open
// execution stale.
func (s *State) Replace(other *State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledger = other.ledger
	s.setHead(other.head.Load().withStopPolicy(s.head.Load().stopPolicy))
}

// EnforceStops makes the state refuse the block at a scheduled stop, unless completedUpgrades names its
// upgrade. A node calls it once before it takes new blocks; a replay of stored blocks does not.
func (s *State) EnforceStops(completedUpgrades []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setHead(s.head.Load().withStopPolicy(stopPolicy{isEnforced: true, completedUpgrades: completedUpgrades}))
}

// ListMissingUpgrades returns the upgrades with a stop at or below height that neither this release nor completedUpgrades has.
func (s *State) ListMissingUpgrades(height types.Height, completedUpgrades []string) []string {
	return s.head.Load().listMissingUpgrades(height, completedUpgrades)
}

// AdoptCommittedProtocol prepares the replay of the next block, which is committed and leads to nextContext. A
// quorum that passed the stop of a protocol upgrade on a release without protocol 2 executed it in protocol 1.
func (s *State) AdoptCommittedProtocol(nextContext types.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.head.Load()
	if current.view.IsLeavingProtocol1() && nextContext.Version == types.ContextVersion1 {
		copied := current.withStopPolicy(current.stopPolicy)
		copied.view.Protocol, copied.view.IsProtocol3Due = types.Protocol1, false
		s.setHead(copied)
	}
}

// PreviewAction is ledger.Execution.PreviewAction at the start of the next block, whose view it returns.
func (s *State) PreviewAction(signer types.Signer, reference string, payload []byte) (*ledger.Preview, *schedule.View) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	current := s.head.Load()
	execution := s.ledger.Begin(current.view, current.registry, s.scheme)
	preview := execution.PreviewAction(signer, reference, payload)
	preview.Revived = s.ledger.FindRevivedInstruction(preview.Directory, signer.Firm, current.view.Context.ParentTime)
	return preview, current.view
}

// DecodePeerResults is ledger.DecodePeerResults with the current directory and the derived salt key.
func (s *State) DecodePeerResults(block *types.Block, data []byte) (*ledger.Results, error) {
	directory, view := s.GetDirectory()
	results, err := ledger.DecodePeerResults(directory, view.GetHeight(), block, data)
	if err == nil {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		s.ledger.ReplaceSaltKey(results, block.GetHeight())
	}
	return results, err
}

// GetView returns the view of the next height to decide.
func (s *State) GetView() *schedule.View { return s.head.Load().view }

// GetEvidenceRegistry returns the registry after the last committed block.
func (s *State) GetEvidenceRegistry() *evidence.Registry { return s.head.Load().registry }

// GetDirectory returns the immutable directory, and the view of the height that starts from it.
func (s *State) GetDirectory() (*ledger.Directory, *schedule.View) {
	current := s.head.Load()
	return current.directory, current.view
}

// GetFirms returns all firms, indexed by id. The caller must not modify them.
func (s *State) GetFirms() []ledger.Firm { return s.head.Load().directory.Firms }

// GetAssets returns all assets. The caller must not modify them.
func (s *State) GetAssets() []ledger.Asset { return s.head.Load().directory.Assets }

// FindFirm returns the firm with name.
func (s *State) FindFirm(name string) (ledger.Firm, bool) {
	firm, isFound := s.head.Load().directory.FindFirm(name)
	if !isFound {
		return ledger.Firm{}, false
	}
	return *firm, true
}

// GetKeyRoles returns the roles that key has in firm, which are none if either is unknown.
func (s *State) GetKeyRoles(firm types.FirmID, key crypto.Ed25519PublicKey) types.Roles {
	return s.head.Load().directory.GetKeyRoles(firm, key)
}

// IsAuditor reports whether key may read every account and transfer.
func (s *State) IsAuditor(key crypto.Ed25519PublicKey) bool {
	return slices.Contains(s.head.Load().directory.Auditors, key)
}

// GetAccount returns the account with id, open or closed.
func (s *State) GetAccount(id types.AccountID) (types.Account, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.GetAccount(id)
}

// GetAccounts returns those accounts of ids that exist, in order, all at the returned committed height.
func (s *State) GetAccounts(ids []types.AccountID) ([]types.Account, types.Height) {
	accounts := make([]types.Account, 0, len(ids))
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, id := range ids {
		if account, isFound := s.ledger.GetAccount(id); isFound {
			accounts = append(accounts, account)
		}
	}
	return accounts, s.GetView().GetHeight() - 1
}

// ProveAccount returns the proof of the account with id, and the context whose state root it leads to.
func (s *State) ProveAccount(id types.AccountID) (*types.AccountProof, types.Context, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	current := s.head.Load()
	proof, isFound := s.ledger.ProveAccount(id)
	if isFound {
		proof.RemainderHash = current.remainderHash
	}
	return proof, current.view.Context, isFound
}

// GetReferenceDigests returns the digests of the committed blocks, and the last of their heights.
func (s *State) GetReferenceDigests() (ledger.ReferenceDigests, types.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.GetReferenceDigests(), s.GetView().GetHeight() - 1
}

// FindBatch returns the position of the first outcome of the batch with id, if it is in the window.
func (s *State) FindBatch(id types.Hash) (types.Position, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ledger.FindBatch(id)
}

// FindReference returns the position of the outcome that answers query, if it is in the window.
func (s *State) FindReference(firm types.FirmID, query types.ReferenceQuery) (types.Position, bool) {
	position := s.FindReferences(firm, []types.ReferenceQuery{query})[0]
	return position, position.Height != 0
}

// FindReferences is FindReference for each of queries, and several times faster. A position has height 0 if there is none.
func (s *State) FindReferences(firm types.FirmID, queries []types.ReferenceQuery) []types.Position {
	// A commit waits for at most maxLockedCount lookups.
	const maxLockedCount = 1024
	positions := make([]types.Position, len(queries))
	for first := 0; first < len(queries); first += maxLockedCount {
		end := min(first+maxLockedCount, len(queries))
		s.mutex.RLock()
		s.ledger.FindReferences(positions[first:end], firm, queries[first:end])
		s.mutex.RUnlock()
	}
	return positions
}

// IsRowInWindow reports whether the window has a use that makes the row of batch a duplicate in the next block.
func (s *State) IsRowInWindow(batch *types.Batch, row int) bool {
	return slices.ContainsFunc(action.AppendRowQueries(nil, &batch.BatchBody, row), func(query types.ReferenceQuery) bool {
		_, isFound := s.FindReference(batch.GetRowFirm(row), query)
		return isFound
	})
}

// CheckBatch reports why the next block should not include batch. It checks no signature. Of several causes it returns the
// first of ErrBatchCommitted, ErrBatchExpired, ErrOtherBranch, ErrUnauthorized and ErrBatchEarly.
func (s *State) CheckBatch(batch *types.Batch) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	position, _ := s.ledger.FindBatch(batch.ID)
	return s.checkBatch(batch, position)
}

// CheckBundle reports why the next block should not include bundle: the error of CheckBatch for one of its batches, or that of
// CheckAttesters. A committed batch only repeats, so it is a cause only if all are committed or it has left its window.
func (s *State) CheckBundle(bundle *types.Bundle) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	committedCount, positions := 0, s.ledger.FindBatches(bundle.Batches)
	for index, batch := range bundle.Batches {
		err := s.checkBatch(batch, positions[index])
		if errors.Is(err, ErrBatchCommitted) {
			if committedCount++; committedCount < len(bundle.Batches) && s.checkValidity(batch) == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
	}
	return s.CheckAttesters(bundle)
}

// CheckSigners reports whether a signer of bundle makes the next block invalid. From types.Protocol4 on, each must have its role
// before the block, unless its batch only repeats. An unknown key costs several times its work to verify.
func (s *State) CheckSigners(bundle *types.Bundle) error {
	current := s.head.Load()
	for _, batch := range bundle.Batches {
		if current.view.Protocol >= types.Protocol4 && !current.directory.IsAuthorized(batch) {
			if _, isCommitted := s.FindBatch(batch.ID); !isCommitted {
				return fmt.Errorf("%w: a signer of batch %s is not a key of its firm with the needed role", ErrUnauthorized, batch.ID)
			}
		}
	}
	return nil
}

// checkBatch takes the position at which batch is committed, or zero.
func (s *State) checkBatch(batch *types.Batch, position types.Position) error {
	if position.Height != 0 {
		return fmt.Errorf("%w at height %d", ErrBatchCommitted, position.Height)
	}
	err := s.checkValidity(batch)
	if (err == nil || errors.Is(err, ErrBatchEarly)) && !s.head.Load().directory.IsAuthorized(batch) {
		return fmt.Errorf("%w: a signer is not a key of its firm with the needed role", ErrUnauthorized)
	}
	return err
}

// checkValidity reports why batch would make the next block invalid. It requires the read lock.
func (s *State) checkValidity(batch *types.Batch) error {
	current := s.head.Load()
	height, window := current.view.GetHeight(), current.view.Parameters.ReferenceWindow
	if batch.CheckedHeight >= height {
		return fmt.Errorf("%w: it is %d, and the last committed height is %d", ErrBatchEarly, batch.CheckedHeight, height-1)
	}
	if !batch.IsInWindow(height, window) {
		return fmt.Errorf("%w: checked height %d is more than %d below height %d", ErrBatchExpired, batch.CheckedHeight, window, height)
	}
	if err := s.checkWindowProtocol(batch); err != nil {
		return fmt.Errorf("%w: %w", ErrBatchExpired, err)
	}
	return current.checkCheckedBlock(batch)
}
