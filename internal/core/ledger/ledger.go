package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Ledger is the committed state. Accounts and references are in pointer-free arrays.
type Ledger struct {
	saltSeed     crypto.Seed
	accounts     accountTable
	tree         accountTree
	window       referenceWindow
	directory    *Directory
	digests      ReferenceDigests
	instructions *InstructionSet
	// spareBuffers is nil while an execution uses them.
	spareBuffers atomic.Pointer[executionBuffers]
	// These are the largest counts of the recent blocks with batches. They size the buffers of the next execution.
	lastAccountCount, lastEntryCount int
}

// New returns the ledger of a valid genesis. accountsFile must have the hash that genesis names.
func New(genesis *types.Genesis, accountsFile io.Reader) (*Ledger, error) {
	file, hash, err := readAccountsFile(accountsFile)
	if err != nil {
		return nil, err
	}
	if hash != genesis.AccountsHash {
		return nil, fmt.Errorf("accounts file has SHA-256 %s, but the genesis names %s", hash, genesis.AccountsHash)
	}
	directory, err := newDirectory(genesis)
	if err != nil {
		return nil, err
	}
	if err := file.bindToGenesis(directory); err != nil {
		return nil, err
	}
	ledger, err := assembleLedger(&Snapshot{saltSeed: file.saltSeed, records: file.records, directory: directory.seal(), instructions: new(InstructionSet)})
	if err == nil {
		ledger.IndexWindow()
	}
	return ledger, err
}

// assembleLedger builds the account index and the tree over content, and keeps its slices. The balances
// are those in content.records.
func assembleLedger(content *Snapshot) (*Ledger, error) {
	ledger := &Ledger{saltSeed: content.saltSeed, directory: content.directory, digests: content.digests, instructions: content.instructions}
	for index := range content.records {
		if record := &content.records[index]; int(record.firm) >= len(ledger.directory.Firms) {
			return nil, fmt.Errorf("account %d belongs to unknown firm %d", record.id, record.firm)
		}
	}
	ledger.accounts.records = content.records
	if err := ledger.accounts.indexRecords(0); err != nil {
		return nil, err
	}
	if err := ledger.markInstructionAccounts(); err != nil {
		return nil, err
	}
	ledger.tree = accountTree{table: &ledger.accounts, reservations: ledger.instructions.reservations, saltCipher: newSaltCipher(ledger.deriveSaltKey("zuvaro/account-salts/v1", nil))}
	ledger.tree.buildLevels(ledger.directory.Assets)
	ledger.window.heights = content.heights
	return ledger, nil
}

// markInstructionAccounts derives the flags of the accounts from the instructions.
func (l *Ledger) markInstructionAccounts() error {
	for instruction := range l.instructions.GetOpenInstructions() {
		for legIndex := range instruction.Legs {
			leg, isQueued := &instruction.Legs[legIndex], instruction.queue.isQueued && int(instruction.queue.leg) == legIndex
			if !leg.IsReserved && !isQueued {
				continue
			}
			index, isFound := l.accounts.findIndex(leg.Debit)
			if !isFound {
				return fmt.Errorf("%w: instruction %d debits the unknown account %d", types.ErrMalformed, instruction.sequence, leg.Debit)
			}
			record := &l.accounts.records[index]
			record.hasReservation, record.mayHaveQueue = record.hasReservation || leg.IsReserved, record.mayHaveQueue || isQueued
		}
	}
	return nil
}

// IndexWindow prepares the reference window for lookups. The roots must be authentic, because forged
// keys can fill a segment of the table.
func (l *Ledger) IndexWindow() {
	initializeWindow(&l.window, l.window.heights, len(l.accounts.records))
}

// saltKey is an AES-128 key from which salts are derived.
type saltKey [16]byte

func (l *Ledger) deriveSaltKey(tag string, data []byte) saltKey {
	hash := crypto.HashTagged(tag, slices.Concat(l.saltSeed[:], data))
	return saltKey(hash[:])
}

func (l *Ledger) deriveOutcomeSaltKey(height types.Height) saltKey {
	return l.deriveSaltKey("zuvaro/outcome-salts/v1", binary.BigEndian.AppendUint64(nil, uint64(height)))
}

// ReplaceSaltKey gives unused results of height, which a peer has supplied, the key that execution derives. Their root does not cover
// the key if no outcome takes its salt from it.
func (l *Ledger) ReplaceSaltKey(results *Results, height types.Height) {
	results.setSaltKey(l.deriveOutcomeSaltKey(height))
}

func newSaltCipher(key saltKey) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("AES refused a key of %d bytes: %v", len(key), err))
	}
	return block
}

// Roots are the hashes that together cover every byte of a ledger.
type Roots struct {
	Accounts types.Hash
	// Remainder includes the secret salt seed, so it reveals nothing about references or firms.
	Remainder types.Hash
}

func (l *Ledger) hashRemainder(directory *Directory, heights []heightEntries, digests ReferenceDigests, instructions *InstructionSet) types.Hash {
	windowHash := hashHeights(heights)
	return crypto.HashTagged("zuvaro/ledger/v1", instructions.appendHash(digests.appendTo(slices.Concat(l.saltSeed[:], directory.hash[:], windowHash[:]), directory)))
}

// GetRoots returns the roots of the committed state.
func (l *Ledger) GetRoots() Roots {
	return Roots{Accounts: l.tree.getRoot(), Remainder: l.hashRemainder(l.directory, l.window.heights, l.digests, l.instructions)}
}

// GetDirectory returns the committed directory.
func (l *Ledger) GetDirectory() *Directory { return l.directory }

// GetInstructions returns the committed instructions.
func (l *Ledger) GetInstructions() *InstructionSet { return l.instructions }

// GetAccount returns the account with id, open or closed.
func (l *Ledger) GetAccount(id types.AccountID) (types.Account, bool) {
	index, isFound := l.accounts.findIndex(id)
	if !isFound {
		return types.Account{}, false
	}
	return l.accounts.records[index].toAccount(l.directory.Assets, l.instructions.reservations), true
}

// ProveAccount returns the path from the account with id to Roots.Accounts. The caller fills in
// RemainderHash.
func (l *Ledger) ProveAccount(id types.AccountID) (*types.AccountProof, bool) {
	index, isFound := l.accounts.findIndex(id)
	if !isFound {
		return nil, false
	}
	return l.tree.proveAccount(index, l.directory.Assets), true
}

// FindBatch returns the position of the first outcome of the batch with id, if it is in the window.
func (l *Ledger) FindBatch(id types.Hash) (types.Position, bool) {
	return l.window.findKey(new(getBatchKey(&id)))
}

// Update is the effect of one block, computed but not yet applied.
type Update struct {
	Results *Results
	// Directory is the directory after the block's batches.
	Directory *Directory
	// Instructions are those after the block.
	Instructions *InstructionSet
	// SettledDeadline is the earliest deadline of the instructions that the closing step has settled, or expiry of the mandates that it has charged, or 0.
	SettledDeadline types.Time

	ledger           *Ledger
	changes          []changedAccount
	tree             *treeUpdate
	references       windowOverlay
	buffers          *executionBuffers
	readAccountCount int
	heights          []heightEntries
	digests          ReferenceDigests
	referenceEntries ReferenceEntries
}

// GetRoots returns the roots after Apply(u, directory).
func (u *Update) GetRoots(directory *Directory) Roots {
	return Roots{Accounts: u.tree.root, Remainder: u.ledger.hashRemainder(directory, u.heights, u.digests, u.Instructions)}
}

// Apply commits update, which was computed on the current state, and invalidates all other updates and
// executions. directory is update.Directory after the block's convictions and cutoff.
func (l *Ledger) Apply(update *Update, directory *Directory) {
	l.applyAccounts(update.changes, update.tree.accountCount)
	l.tree.applyUpdate(update.tree)
	l.window.installHeights(update.heights, &update.references)
	l.directory, l.digests, l.instructions = directory, update.digests, update.Instructions
	if entryCount := update.references.entries.getCount(); entryCount > 0 {
		// Under load, small and full blocks alternate. Growing a buffer again costs far more than clearing a large one.
		l.lastAccountCount, l.lastEntryCount = max(update.readAccountCount, l.lastAccountCount*7/8), max(entryCount, l.lastEntryCount*7/8)
		l.spareBuffers.Store(update.buffers)
	}
	update.changes, update.references, update.buffers, update.heights = nil, windowOverlay{}, nil, nil
}

func (l *Ledger) applyAccounts(changes []changedAccount, accountCount int) {
	oldCount := len(l.accounts.records)
	l.accounts.records = resizeArray(l.accounts.records, accountCount)
	for index := range changes {
		if change, record := &changes[index], &l.accounts.records[changes[index].index]; int(change.index) < oldCount {
			record.balance, record.isClosed = change.balance, change.isClosed // A Snapshot may be reading the id, the firm and the asset.
			record.hasReservation, record.mayHaveQueue = change.hasReservation, change.mayHaveQueue
		} else {
			*record = change.accountRecord
		}
	}
	if err := l.accounts.indexRecords(oldCount); err != nil {
		panic(fmt.Sprintf("an execution opened an existing account: %v", err))
	}
}
