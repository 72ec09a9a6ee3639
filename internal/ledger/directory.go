package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Directory is the replicated state other than accounts and references: small, and seldom changed.
// It is immutable once shared. A block that changes it works on a clone, and replaces nested slices
// instead of modifying them.
type Directory struct {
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
func (s FirmStatus) String() string { return [...]string{"active", "suspended", "removed"}[s] }

// Firm is a member of the consortium, present or past.
type Firm struct {
	ID     types.FirmID
	Name   string
	Status FirmStatus
	Keys   []types.FirmKey
	// Bond is in minor units of Directory.BondAsset.
	Bond         types.Amount
	IsBondFrozen bool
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
	for _, entry := range genesis.Assets {
		issuer, _ := genesis.FindFirm(entry.Issuer)
		directory.Assets = append(directory.Assets, Asset{Asset: entry.Asset, Issuer: issuer})
	}
	bondAssetIndex, _ := directory.findAsset(genesis.BondAsset)
	for index, firm := range genesis.Firms {
		directory.Firms = append(directory.Firms, Firm{ID: types.FirmID(index), Name: firm.Name, Keys: firm.Keys, Bond: firm.Bond})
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
	if batch.Kind == types.ActionBatch {
		return false
	}
	for index := range batch.Signers {
		if signer := &batch.Signers[index]; d.GetKeyRoles(signer.Firm, signer.Key)&types.RoleSubmit == 0 {
			return false
		}
	}
	return true
}

// seal computes the hash. The directory must not change afterwards.
func (d *Directory) seal() *Directory {
	rosterHash := d.Roster.GetHash()
	d.hash = crypto.HashTagged("zuvaro/directory/v1", append(d.appendFields(nil), rosterHash[:]...))
	return d
}

func (d *Directory) appendFields(buffer []byte) []byte {
	buffer = codec.AppendList(d.BondAsset.AppendTo(d.Parameters.AppendTo(buffer)), d.Firms, (*Firm).appendTo)
	buffer = codec.AppendList(codec.AppendList(buffer, d.Assets, (*Asset).appendTo), d.Tenures, (*Tenure).appendTo)
	return codec.AppendList(buffer, d.Auditors, types.AppendPublicKey)
}

// AppendTo appends the canonical encoding.
func (d *Directory) AppendTo(buffer []byte) []byte { return d.Roster.AppendTo(d.appendFields(buffer)) }

// ReadDirectory reads what AppendTo wrote. Only its hash shows that the content is consistent.
func ReadDirectory(reader *codec.Reader) *Directory {
	directory := &Directory{
		Parameters: types.ReadParameters(reader), BondAsset: types.ReadAsset(reader),
		Firms: codec.ReadList(reader, math.MaxUint16, readFirm), Assets: codec.ReadList(reader, MaxAssets, readAsset),
		Tenures: codec.ReadList(reader, math.MaxInt32, readTenure), Auditors: codec.ReadList(reader, math.MaxInt32, types.ReadPublicKey),
		Roster: types.ReadValidatorSet(reader),
	}
	if reader.GetError() != nil {
		return nil
	}
	for index := range directory.Firms {
		directory.Firms[index].ID = types.FirmID(index)
	}
	return directory.seal()
}

func (f *Firm) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(append(codec.AppendBytes(buffer, f.Name), byte(f.Status)), f.Keys, (*types.FirmKey).AppendTo)
	return codec.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(f.Bond)), f.IsBondFrozen)
}

func readFirm(reader *codec.Reader) Firm {
	firm := Firm{
		Name: reader.ReadString(types.MaxNameLength), Status: FirmStatus(reader.ReadUint8()),
		Keys: codec.ReadList(reader, math.MaxInt32, types.ReadFirmKey), Bond: types.Amount(reader.ReadUint64()), IsBondFrozen: reader.ReadBool(),
	}
	if firm.Status > FirmRemoved {
		reader.Fail("firm %q has status %d", firm.Name, uint8(firm.Status))
	}
	return firm
}

func (a *Asset) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(a.Asset.AppendTo(buffer), uint16(a.Issuer)), uint64(a.Supply))
}

func readAsset(reader *codec.Reader) Asset {
	return Asset{Asset: types.ReadAsset(reader), Issuer: types.FirmID(reader.ReadUint16()), Supply: types.Amount(reader.ReadUint64())}
}
