package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Tenure is a run of epochs in which a validator has one consensus key and one power.
type Tenure struct {
	PublicKey crypto.BLSPublicKey
	Name      string
	Firm      string
	Power     types.Power
	// LastHeight is 0 until a cutoff ends the tenure.
	LastHeight types.Height
	// IsConvicted is set in every tenure of a validator once an offense of any of its keys commits.
	IsConvicted bool
}

// IsExpired reports whether no evidence can name the tenure's key any more. A confirm of the last
// height also states the context of the height after it.
func (t *Tenure) IsExpired(firstUnexpiredHeight types.Height) bool {
	return t.LastHeight != 0 && t.LastHeight+1 < firstUnexpiredHeight
}

func (t *Tenure) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, t.PublicKey[:]...), t.Name), t.Firm)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(t.Power)), uint64(t.LastHeight))
	return codec.AppendBool(buffer, t.IsConvicted)
}

func readTenure(reader *codec.Reader) (tenure Tenure) {
	reader.ReadInto(tenure.PublicKey[:])
	tenure.Name, tenure.Firm = reader.ReadString(types.MaxNameLength), reader.ReadString(types.MaxNameLength)
	tenure.Power, tenure.LastHeight, tenure.IsConvicted = types.Power(reader.ReadUint64()), types.ReadHeight(reader), reader.ReadBool()
	return tenure
}

// validatorIdentity stays the same when a validator's keys rotate.
type validatorIdentity struct{ firm, name string }

func (d *Directory) getConvictedValidators() map[validatorIdentity]bool {
	convicted := map[validatorIdentity]bool{}
	for index := range d.Tenures {
		if tenure := &d.Tenures[index]; tenure.IsConvicted {
			convicted[validatorIdentity{tenure.Firm, tenure.Name}] = true
		}
	}
	return convicted
}

// GetConvicted returns the convicted members of validators, or nil if there is none.
func (d *Directory) GetConvicted(validators *types.ValidatorSet) types.Bitmap {
	var indexes []int
	if convicted := d.getConvictedValidators(); len(convicted) > 0 {
		for index := range validators.GetCount() {
			if validator := validators.GetValidator(index); convicted[validatorIdentity{validator.Firm, validator.Name}] {
				indexes = append(indexes, index)
			}
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	return types.NewBitmap(validators.GetCount(), indexes...)
}

// Convict returns the directory after offenses. Each freezes its firm's bond, or before types.Protocol3 only a validator's first.
func (d *Directory) Convict(offenses []types.Offense, protocol types.ProtocolVersion) *Directory {
	next := d
	for offenseIndex := range offenses {
		index := slices.IndexFunc(next.Tenures, func(tenure Tenure) bool { return tenure.PublicKey == offenses[offenseIndex].Validator })
		if index < 0 || (next.Tenures[index].IsConvicted && protocol < types.Protocol3) {
			continue
		}
		if next == d {
			next = d.clone()
		}
		offender := next.Tenures[index]
		if firm, isKnown := next.FindFirm(offender.Firm); isKnown {
			if protocol >= types.Protocol3 {
				firm.OffenseCount = firm.countOffenses() + 1
			}
			firm.IsBondFrozen = true
		}
		for index := range next.Tenures {
			if tenure := &next.Tenures[index]; tenure.Firm == offender.Firm && tenure.Name == offender.Name {
				tenure.IsConvicted = true
			}
		}
	}
	if next == d {
		return d
	}
	return next.seal()
}

// FixNextValidators returns the directory after the cutoff of the epoch that ends at lastHeight, and
// the next epoch's set: the roster without convicted validators and without those of firms that are
// not active. If nobody would remain, current stays, so that the set is never empty.
func (d *Directory) FixNextValidators(current *types.ValidatorSet, lastHeight, firstUnexpiredHeight types.Height) (*Directory, *types.ValidatorSet) {
	next, convicted := d.clone(), d.getConvictedValidators()
	isConvicted := func(validator *types.Validator) bool {
		return convicted[validatorIdentity{validator.Firm, validator.Name}]
	}
	if roster := filterValidators(d.Roster, isConvicted); roster != nil {
		next.Roster = roster
	}
	validators := filterValidators(next.Roster, func(validator *types.Validator) bool {
		firm, isKnown := d.FindFirm(validator.Firm)
		return isConvicted(validator) || !isKnown || firm.Status != FirmActive
	})
	if validators == nil || validators.GetHash() == current.GetHash() {
		validators = current // It has its keys decompressed already.
	}
	next.recordTenures(validators, lastHeight)
	// A conviction is remembered for as long as the roster lists the validator.
	next.Tenures = slices.DeleteFunc(next.Tenures, func(tenure Tenure) bool {
		return tenure.IsExpired(firstUnexpiredHeight) && (!tenure.IsConvicted || findValidator(next.Roster, tenure.Name) < 0)
	})
	return next.seal(), validators
}

// findValidator returns the index of the validator with name, or -1.
func findValidator(validators *types.ValidatorSet, name string) int {
	return slices.IndexFunc(validators.GetValidators(), func(validator types.Validator) bool { return validator.Name == name })
}

// filterValidators returns validators without those for which isRemoved holds, or nil if none remains.
func filterValidators(validators *types.ValidatorSet, isRemoved func(*types.Validator) bool) *types.ValidatorSet {
	remaining := slices.DeleteFunc(slices.Clone(validators.GetValidators()), func(validator types.Validator) bool { return isRemoved(&validator) })
	switch len(remaining) {
	case 0:
		return nil
	case validators.GetCount():
		return validators
	}
	filtered, err := types.NewValidatorSet(remaining)
	if err != nil {
		panic(fmt.Sprintf("a subset of a valid validator set is invalid: %v", err))
	}
	return filtered
}

// recordTenures ends at lastHeight the tenures that validators does not continue, and starts its new ones.
func (d *Directory) recordTenures(validators *types.ValidatorSet, lastHeight types.Height) {
	continued := types.NewBitmap(validators.GetCount())
	for tenureIndex := range d.Tenures {
		tenure := &d.Tenures[tenureIndex]
		if tenure.LastHeight != 0 {
			continue
		}
		if index, isFound := validators.FindPublicKey(tenure.PublicKey); isFound && validators.GetValidator(index).Power == tenure.Power {
			continued.Add(index)
		} else {
			tenure.LastHeight = lastHeight
		}
	}
	for index := range validators.GetCount() {
		if validator := validators.GetValidator(index); !continued.Contains(index) {
			d.Tenures = append(d.Tenures, Tenure{PublicKey: validator.PublicKey, Name: validator.Name, Firm: validator.Firm, Power: validator.Power})
		}
	}
}
