package founding

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Registration is one founder's signed, public part of the genesis.
type Registration struct {
	Version     int               `json:"version"`
	CharterHash types.Hash        `json:"charter_hash"`
	Firm        string            `json:"firm"`
	Keys        []types.FirmKey   `json:"keys"`
	Bond        types.Amount      `json:"bond,string"`
	Validators  []types.Validator `json:"validators"`
	// OwnershipProofs has one for each of Validators if the chain has a predecessor, whose keys are public.
	OwnershipProofs []action.OwnershipProof `json:"ownership_proofs,omitempty"`
	// AccountsHash is the SHA-256 of the firm's share of the accounts file, which has its opening
	// accounts and its part of the salt seed. It is zero for a chain with a predecessor.
	AccountsHash types.Hash `json:"accounts_hash"`
	// DefaultAccounts are among the firm's opening accounts, at most one for each asset.
	DefaultAccounts []action.NewAccount `json:"default_accounts,omitempty"`
	// SigningKey is an admin key among Keys, or among the firm's keys in the predecessor.
	SigningKey crypto.Ed25519PublicKey `json:"signing_key"`
	Signature  crypto.Ed25519Signature `json:"signature"`
}

func (r Registration) getSigningBytes() []byte {
	r.Signature = crypto.Ed25519Signature{}
	hash := hashDocument("zuvaro/founder-registration/v1", r)
	return append(types.NewSigningBytes("zuvaro/founder/v1", r.CharterHash), hash[:]...)
}

// RegisterValidator makes the firm's claim to the keys of validator.
func RegisterValidator(validator *types.Validator, adminKey *crypto.Ed25519PrivateKey) (err error) {
	validator.RegistrationSignature, err = adminKey.TrySign(validator.GetRegistrationBytes())
	validator.RegistrationKey = adminKey.GetPublicKey()
	return err
}

// Sign binds the registration to charter, and signs it and its validators with adminKey.
func (r *Registration) Sign(charter *Charter, adminKey *crypto.Ed25519PrivateKey) (err error) {
	r.Version, r.CharterHash, r.SigningKey = FormatVersion, charter.GetHash(), adminKey.GetPublicKey()
	for index := range r.Validators {
		if err := RegisterValidator(&r.Validators[index], adminKey); err != nil {
			return err
		}
	}
	r.Signature, err = adminKey.TrySign(r.getSigningBytes())
	return err
}

func hasAdminKey(keys []types.FirmKey, publicKey crypto.Ed25519PublicKey) bool {
	return slices.ContainsFunc(keys, func(key types.FirmKey) bool { return key.PublicKey == publicKey && key.Roles&types.RoleAdmin != 0 })
}

// Validate checks everything that needs no other registration.
func (r *Registration) Validate(charter *Charter, scheme types.Scheme) error {
	if charter.Predecessor != nil && slices.ContainsFunc(charter.Predecessor.Firms, func(firm types.GenesisFirm) bool { return firm.Inherited == nil }) {
		return errors.New("an earlier release exported the charter, which can lack references, thresholds, suspensions and frozen bonds; run founding export again with this release")
	}
	if err := r.checkAuthority(charter); err != nil {
		return fmt.Errorf("registration of firm %q: %w", r.Firm, err)
	}
	if err := r.checkValidators(charter, scheme); err != nil {
		return fmt.Errorf("registration of firm %q: %w", r.Firm, err)
	}
	return nil
}

func (r *Registration) checkAuthority(charter *Charter) error {
	switch {
	case r.Version != FormatVersion:
		return fmt.Errorf("it has version %d, expected %d", r.Version, FormatVersion)
	case r.CharterHash != charter.GetHash():
		return fmt.Errorf("it is for charter %s, not for %s", r.CharterHash, charter.GetHash())
	case !slices.Contains(charter.Founders, r.Firm):
		return errors.New("the charter does not name it as a founder")
	case len(r.Keys) > action.MaxFirmKeys:
		return fmt.Errorf("it has %d keys, the limit is %d", len(r.Keys), action.MaxFirmKeys)
	case !hasAdminKey(r.Keys, r.SigningKey) || !r.SigningKey.Verify(r.getSigningBytes(), r.Signature):
		return errors.New("it is not signed by one of its admin keys, or was changed afterwards")
	}
	if inherited, isInherited := charter.FindInheritedFirm(r.Firm); isInherited {
		if !hasAdminKey(inherited.Keys, r.SigningKey) || r.Bond != inherited.Bond || !r.AccountsHash.IsZero() || len(r.DefaultAccounts) > 0 {
			return errors.New("it must be signed by an admin key of the predecessor, keep its bond, and add no account")
		}
	}
	return nil
}

// FindInheritedFirm returns the firm with name as the predecessor left it.
func (c *Charter) FindInheritedFirm(name string) (types.GenesisFirm, bool) {
	genesis := c.newGenesis()
	id, isFound := genesis.FindFirm(name)
	if !isFound || c.Predecessor == nil {
		return types.GenesisFirm{}, false
	}
	return genesis.Firms[id], true
}

func (r *Registration) checkValidators(charter *Charter, scheme types.Scheme) error {
	if len(r.Validators) == 0 {
		return nil
	}
	validators, err := types.NewValidatorSet(r.Validators)
	if err != nil {
		return err
	}
	for index := range r.Validators {
		validator := &r.Validators[index]
		if validator.Firm != r.Firm || !hasAdminKey(r.Keys, validator.RegistrationKey) ||
			!validator.RegistrationKey.Verify(validator.GetRegistrationBytes(), validator.RegistrationSignature) {
			return fmt.Errorf("validator %q of firm %q is not registered by one of its admin keys", validator.Name, validator.Firm)
		}
	}
	if required := ledger.GetRequiredBond(&charter.Parameters, validators.GetTotalPower()); r.Bond < required {
		return fmt.Errorf("its bond is %s %s, and power %d requires %s", charter.BondAsset.FormatAmount(r.Bond), charter.BondAsset.GetCode(),
			validators.GetTotalPower(), charter.BondAsset.FormatAmount(required))
	}
	if charter.Predecessor != nil && len(r.OwnershipProofs) != len(r.Validators) {
		return fmt.Errorf("it has %d ownership proofs for %d validators; validator init of this release writes one", len(r.OwnershipProofs), len(r.Validators))
	}
	for index := range min(len(r.OwnershipProofs), len(r.Validators)) {
		if err := r.OwnershipProofs[index].Verify(scheme, &r.Validators[index]); err != nil {
			return err
		}
	}
	return scheme.VerifyPossession(r.Validators)
}
