package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Directory is the replicated state other than accounts and references: small, and seldom changed.
// It is immutable once shared. A block that changes it works on a clone, and replaces nested slices
// instead of modifying them.
type Directory struct {
	// Protocol is that of the next block, or 0 before types.Protocol3. Rules read it from the view.
	Protocol   types.ProtocolVersion
	Parameters types.Parameters
	// Firms is indexed by types.FirmID.
	Firms     []Firm
	Assets    []Asset
	BondAsset types.Asset
	Auditors  []crypto.Ed25519PublicKey
	// Roster holds the validators from which the next cutoff selects a set.
	Roster *types.ValidatorSet
	// Tenures ties every consensus key that evidence can still name to its firm's bond.
	Tenures []Tenure
	// Enacted holds the enacted proposals whose deadlines had not passed at the last enactment.
	Enacted []EnactedProposal
	// Stop is the last scheduled stop. Its Height is 0 if there is none.
	Stop action.ScheduleStop
	// passedStops holds the passed stops that Stop has replaced in types.Protocol3.
	passedStops []action.ScheduleStop
	// keyGeneration counts the changes of keys in types.Protocol5 that have let a key approve.
	keyGeneration uint64

	hash types.Hash
}

// FirmStatus is a firm's standing in the consortium.
type FirmStatus uint8

// The firm statuses.
const (
	FirmActive FirmStatus = iota
	// FirmSuspended firms neither pay, receive, vote nor validate.
	FirmSuspended
	// FirmRemoved firms may only move their money out.
	FirmRemoved
)

// String returns the status's name.
func (s FirmStatus) String() string { return types.FirmStatusNames[s] }

// Firm is a member of the consortium, present or past.
type Firm struct {
	ID     types.FirmID
	Name   string
	Status FirmStatus
	Keys   []types.FirmKey
	// Bond is in minor units of Directory.BondAsset.
	Bond         types.Amount
	IsBondFrozen bool
	// OffenseCount is 0 until the first offense or bond resolution in types.Protocol3; see Firm.countOffenses.
	OffenseCount uint64
	// resolvedOffenseCount is the highest offense count that no bond resolution may name any more. It is 0 before types.Protocol3.
	resolvedOffenseCount uint64
	// AccountAllowance is the number of accounts that the firm may still open.
	AccountAllowance uint64
	Thresholds       []ApprovalThreshold
	// Groups holds the firm's latest posted groups, oldest first, pending or not.
	Groups []*PendingGroup
	// BIC is empty, or the 11 characters that governance has assigned to this firm alone.
	BIC string
	// DefaultAccounts holds at most one open account of the firm for each asset.
	DefaultAccounts []action.NewAccount
	// Mandates is in ascending order of account, then house.
	Mandates []Mandate
	// keyGrants has each of Keys that has become able to approve in types.Protocol5.
	keyGrants []keyGrant
	// reviewSequence is the sequence number from which closingStep.reviewInstructions continues, or 0 if no review is due.
	reviewSequence uint64
}

// defaultAccountAllowance keeps one firm from filling every node's memory. Governance can raise it.
const defaultAccountAllowance = 100_000

// EnactedProposal keeps a proposal from being enacted again before its deadline.
type EnactedProposal struct {
	Hash     types.Hash
	Deadline types.Time
}

// Asset is a registered asset. Supply is the sum of its balances and, for the bond asset, the bonds.
type Asset struct {
	Asset  types.Asset
	Issuer types.FirmID
	Supply types.Amount
}

func (a *Asset) addSupply(amount types.Amount) error {
	if amount > types.MaxAmount-a.Supply {
		return fmt.Errorf("supply of %s exceeds 2^63-1 minor units", a.Asset)
	}
	a.Supply += amount
	return nil
}

// newDirectory returns the directory of a valid genesis, with only the bonds in the supplies.
func newDirectory(genesis *types.Genesis) (*Directory, error) {
	if len(genesis.Assets) > MaxAssets {
		return nil, fmt.Errorf("genesis has %d assets, the limit is %d", len(genesis.Assets), MaxAssets)
	}
	directory := &Directory{Parameters: genesis.Parameters, BondAsset: genesis.BondAsset, Auditors: genesis.Auditors, Roster: genesis.Validators}
	if protocol := types.ProtocolVersion(genesis.Version); protocol >= types.Protocol3 {
		directory.Protocol = protocol
	}
	if directory.Protocol >= types.Protocol4 {
		directory.Parameters.MaxBlockWork = cmp.Or(genesis.Parameters.MaxBlockWork, types.DefaultMaxBlockWork)
	}
	for _, entry := range genesis.Assets {
		issuer, _ := genesis.FindFirm(entry.Issuer)
		directory.Assets = append(directory.Assets, Asset{Asset: entry.Asset, Issuer: issuer})
	}
	bondAssetIndex, _ := directory.findAsset(genesis.BondAsset)
	for index, firm := range genesis.Firms {
		directory.Firms = append(directory.Firms, Firm{
			ID: types.FirmID(index), Name: firm.Name, Keys: firm.Keys, Bond: firm.Bond, AccountAllowance: defaultAccountAllowance,
		})
		if added, state := &directory.Firms[index], firm.Inherited; state != nil {
			added.Status, added.IsBondFrozen, added.AccountAllowance = FirmStatus(state.GetStatusCode()), state.IsBondFrozen, state.AccountAllowance
		}
		if err := directory.Assets[bondAssetIndex].addSupply(firm.Bond); err != nil {
			return nil, err
		}
	}
	directory.recordTenures(genesis.Validators, 0)
	return directory, nil
}

func (d *Directory) clone() *Directory {
	cloned := *d
	cloned.Firms, cloned.Assets, cloned.Tenures = slices.Clone(d.Firms), slices.Clone(d.Assets), slices.Clone(d.Tenures)
	return &cloned
}

// FindFirm returns the firm with name. The caller must not modify it.
func (d *Directory) FindFirm(name string) (*Firm, bool) {
	for index := range d.Firms {
		if d.Firms[index].Name == name {
			return &d.Firms[index], true
		}
	}
	return nil, false
}

func (d *Directory) findAsset(asset types.Asset) (int, bool) {
	index := slices.IndexFunc(d.Assets, func(entry Asset) bool { return entry.Asset == asset })
	return index, index >= 0
}

// GetKeyRoles returns the roles that key has in firm, which are none if either is unknown.
func (d *Directory) GetKeyRoles(firm types.FirmID, key crypto.Ed25519PublicKey) types.Roles {
	if int(firm) < len(d.Firms) {
		for index, keys := 0, d.Firms[firm].Keys; index < len(keys); index++ {
			if keys[index].PublicKey == key {
				return keys[index].Roles
			}
		}
	}
	return 0
}

// IsAuthorized reports whether every signer of batch is a key of its firm with the needed role.
func (d *Directory) IsAuthorized(batch *types.Batch) bool {
	roles := types.RoleSubmit
	if batch.Kind == types.ActionBatch {
		roles = action.GetRolesInProtocol(batch.Action, d.Protocol)
	}
	for index := range batch.Signers {
		if signer := &batch.Signers[index]; d.GetKeyRoles(signer.Firm, signer.Key)&roles == 0 {
			return false
		}
	}
	return true
}
