package blackbox

import (
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// settlementPrefix starts the references of the settlement workload.
const settlementPrefix = "clearing-"

// settlementAssetCodes are those of the accounts of the settlement workload, which the other clients leave alone.
var settlementAssetCodes = []string{"CASH", "GILT"}

// SettlementRecord is what the clients of the settlement workload were told. Each holds the key of one firm.
type SettlementRecord struct {
	AccountsFile []byte
	// Blocks is the chain from height 1, from the disks after the run. Ends come from the ledger itself, so no answer implies them.
	Blocks []EncodedBlock
	// Answers has an element for each row of each submission, each end that was awaited, and each lookup.
	Answers  []SettlementAnswer
	Reads    []SettlementRead
	Listings []EntryListing
}

// EncodedBlock is a block with its stored results.
type EncodedBlock struct {
	Block, Results []byte
}

// AnswerKind says which call gave a SettlementAnswer.
type AnswerKind uint8

// The kinds of answer.
const (
	SubmissionAnswer AnswerKind = iota
	EndAnswer
	LookupAnswer
)

// SettlementAnswer is what the owner of a reference was told about it. Answer is zero for "not found".
type SettlementAnswer struct {
	Interval
	Kind AnswerKind
	ledgermodel.Key
	Answer
	// ReceiptError is the verifier's verdict, unless the receipt is valid and proves the answer.
	ReceiptError string
}

// SettlementRead is what the client of Reader read. Only the fields of one call are set.
type SettlementRead struct {
	Interval
	Reader types.FirmID
	// Height and Accounts are the answer of GetAccounts.
	Height   types.Height
	Accounts []AccountState
	// LegsOf is the argument of GetLegs. Positions is its answer, or that of GetTransferAt.
	LegsOf    ledgermodel.Key
	Positions []types.Position
	// Instructions are the open ones that ListInstructions gave, if IsInstructionList.
	IsInstructionList bool
	Instructions      []ListedInstruction
}

// AccountState is the part of an account that instructions change.
type AccountState struct {
	ID                types.AccountID
	Balance, Reserved types.Amount
}

// ListedInstruction is an open instruction with the number of legs that the reader got.
type ListedInstruction struct {
	ledgermodel.Key
	LegCount int
}

// EntryListing is the whole feed of Firm, or the whole statement of one of its accounts, up to Until.
type EntryListing struct {
	Firm        types.FirmID
	IsStatement bool
	AccountID   types.AccountID
	Until       types.Position
	Entries     []BookedEntry
}

// BookedEntry is one debit or credit.
type BookedEntry struct {
	types.Position
	Account types.AccountID
	IsDebit bool
	Amount  types.Amount
}

func isSettlementAccount(account types.Account) bool {
	return slices.Contains(settlementAssetCodes, account.Asset.GetCode())
}

// generateSettlementAccounts gives each firm an account of each asset. One has the id 0, which a cycle's leg also has on its absent side.
func generateSettlementAccounts(validators []tablefile.Validator) (accounts []tablefile.Account) {
	const idStep, balance = 1_000_000, 1000
	for _, validator := range validators {
		if slices.ContainsFunc(accounts, func(account tablefile.Account) bool { return account.Firm == validator.Firm }) {
			continue
		}
		for _, code := range settlementAssetCodes {
			asset, _ := types.NewAsset(code, tablefile.DefaultDecimals) // The codes are valid.
			accounts = append(accounts, tablefile.Account{ID: types.AccountID(len(accounts) * idStep), Firm: validator.Firm, Asset: asset, Balance: balance})
		}
	}
	return accounts
}

// readChain returns the blocks from height 1 that any of the stopped validators stores. AuditDisks verifies them.
func readChain(cluster *devnet.Devnet) (blocks []EncodedBlock, err error) {
	for _, name := range cluster.ListNames("") {
		home, err := config.LoadHome(cluster.GetHomeDirectory(name))
		if err != nil {
			return nil, err
		}
		log, err := store.Open(readOnlyFS{}, home.Config.DataDirectory, store.Options{})
		if err != nil {
			return nil, err
		}
		for err == nil {
			var committed *store.Committed
			if committed, err = log.ReadCommitted(types.Height(len(blocks) + 1)); err == nil {
				blocks = append(blocks, EncodedBlock{committed.Block.AppendTo(nil), slices.Clone(committed.Results)})
			}
		}
		if closeErr := log.Close(); closeErr != nil || !errors.Is(err, store.ErrNotFound) {
			return nil, errors.Join(err, closeErr)
		}
	}
	return blocks, nil
}
