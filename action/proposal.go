package action

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Proposal is a list of changes that take effect together or not at all, and at most once.
type Proposal struct {
	ChainID types.Hash `json:"chain_id"`
	Title   string     `json:"title"`
	// Deadline is the block time from which no later block enacts the proposal.
	Deadline types.Time `json:"deadline"`
	Changes  Changes    `json:"changes"`
}

func (p *Proposal) visitFields(v *visitor) {
	v.visitBytes(p.ChainID[:])
	v.visitText(&p.Title, func(title string) error { return validatePrintable("title", title, MaxTitleLength) })
	visitInteger(v, "deadline", &p.Deadline, 1, types.MaxExactInteger)
	visitList(v, "changes", (*[]Change)(&p.Changes), 1, MaxChanges, func(change *Change, v *visitor) {
		changeKinds.visitValue(v, change, Change.visitChange)
	})
	// Otherwise fewer than two thirds of all firms could pass the other changes.
	if p.GetAccusedFirm() != "" && len(p.Changes) > 1 {
		v.recordError(errors.New("resolve_bond must be the only change of its proposal"))
	}
}

// GetAccusedFirm returns the firm whose bond the proposal resolves, or "".
func (p *Proposal) GetAccusedFirm() string {
	for _, change := range p.Changes {
		if resolution := GetBondResolution(change); resolution != nil {
			return resolution.Firm
		}
	}
	return ""
}

// GetHash returns the identity of a valid proposal.
func (p *Proposal) GetHash() types.Hash {
	encoder := new(visitor)
	p.visitFields(encoder)
	return crypto.HashTagged("zuvaro/governance-proposal/v1", encoder.buffer)
}

// GetVoteBytes returns the message that an admin key of firm signs to vote for the proposal with hash.
func GetVoteBytes(chainID, hash types.Hash, firm string) []byte {
	return append(append(types.NewSigningBytes("zuvaro/governance-vote/v1", chainID), hash[:]...), firm...)
}

// Vote is a firm's consent to a proposal. It needs no network and stays valid until the deadline,
// provided that its key keeps the admin role.
type Vote struct {
	Firm      string                  `json:"firm"`
	Key       crypto.Ed25519PublicKey `json:"key"`
	Signature crypto.Ed25519Signature `json:"signature"`
}

// Enact is a proposal with its votes, at most one for each firm. Any firm may submit it.
type Enact struct {
	Proposal Proposal `json:"proposal"`
	Votes    []Vote   `json:"votes"`
	// OwnershipProofs has, from types.Protocol3 on, one proof for each added validator, in order. No vote signs them.
	OwnershipProofs []OwnershipProof `json:"ownership_proofs,omitempty"`
}

func (a *Enact) visitAction(v *visitor) {
	a.Proposal.visitFields(v)
	firms := map[string]bool{}
	visitList(v, "votes", &a.Votes, 0, MaxVotes, func(vote *Vote, v *visitor) {
		v.visitName(&vote.Firm)
		v.visitBytes(vote.Key[:])
		v.visitBytes(vote.Signature[:])
		if firms[vote.Firm] {
			v.recordError(fmt.Errorf("firm %q votes twice", vote.Firm))
		}
		firms[vote.Firm] = true
	})
	if v.hasUnreadBytes() || len(a.OwnershipProofs) > 0 {
		visitList(v, "ownership_proofs", &a.OwnershipProofs, 1, MaxChanges, (*OwnershipProof).visitFields)
	}
}

func (a *Enact) String() string {
	return fmt.Sprintf("enact proposal %s, %q", a.Proposal.GetHash(), a.Proposal.Title)
}

// Sign adds the vote of firm, made with its admin key.
func (a *Enact) Sign(firm string, key *crypto.Ed25519PrivateKey) {
	if err := a.TrySign(firm, key); err != nil {
		panic(err)
	}
}

// TrySign is Sign for a key that may be external, and so may fail.
func (a *Enact) TrySign(firm string, key *crypto.Ed25519PrivateKey) error {
	signature, err := key.TrySign(GetVoteBytes(a.Proposal.ChainID, a.Proposal.GetHash(), firm))
	if err == nil {
		a.AddVote(Vote{Firm: firm, Key: key.GetPublicKey(), Signature: signature})
	}
	return err
}

// AddVote adds vote, in place of an earlier one of the same firm.
func (a *Enact) AddVote(vote Vote) {
	a.Votes = append(slices.DeleteFunc(slices.Clone(a.Votes), func(earlier Vote) bool { return earlier.Firm == vote.Firm }), vote)
}

// VerifyVotes checks the signature of every vote. Only the ledger knows whether a key may vote.
func (a *Enact) VerifyVotes() error {
	hash := a.Proposal.GetHash()
	for _, vote := range a.Votes {
		if !vote.Key.Verify(GetVoteBytes(a.Proposal.ChainID, hash, vote.Firm), vote.Signature) {
			return fmt.Errorf("vote of firm %q is not for this proposal: %w", vote.Firm, types.ErrInvalidSignature)
		}
	}
	return nil
}
