package proofvectors

import (
	"bytes"
	"cmp"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// addAlteredCases adds attempts to turn valid evidence against another validator.
func (g *evidenceGenerator) addAlteredCases() {
	type side = types.EvidenceStatement
	otherChain := proofchain.New(newPinnedParameters(), evidencePowers...)
	validators := g.chain.Genesis.Validators
	for _, change := range []struct {
		name, description string
		apply             func(first, second *side)
	}{
		{"bitmap-adds-honest-signer", "The bitmap lists v000, which did not sign.", func(_, second *side) { second.Signers.Add(0) }},
		{"bitmap-omits-signer", "The bitmap omits a signer.", func(_, second *side) { second.Signers.Remove(1) }},
		{"bit-beyond-set", "Bit 7 is set in a set of 7.", func(_, second *side) { second.Signers.Add(7) }},
		{"bitmap-too-long", "The bitmap has a trailing zero byte.", func(_, second *side) { second.Signers = append(second.Signers, 0) }},
		{"no-signers", "No signer, and the point at infinity.", func(_, second *side) { second.Signers, second.Signature = types.Bitmap{0}, crypto.BLSSignature{0x40} }},
		{"signature-at-infinity", "The signature is the point at infinity.", func(_, second *side) { second.Signature = crypto.BLSSignature{0x40} }},
		{"signature-off-curve", "The signature is not on the curve.", func(first, _ *side) { first.Signature[95] ^= 1 }},
		{"signature-outside-subgroup", "The signature is a point of order 3.", func(first, _ *side) { first.Signature = crypto.BLSSignature{95: 2} }},
		{"signatures-swapped", "The errors cancel in an unweighted batch.", func(first, second *side) { first.Signature, second.Signature = second.Signature, first.Signature }},
		{"signature-reused", "The second side repeats the first aggregate.", func(first, second *side) { second.Aggregate = first.Aggregate }},
		{"signer-counted-twice", "One signature is added twice.", func(_, second *side) {
			second.Signature, _ = crypto.AggregateBLS([]crypto.BLSSignature{second.Signature, g.chain.Sign(second.Statement, validators, 1).Signature})
		}},
		{"signed-for-other-chain", "The same keys signed the second statement under another chain id.", func(_, second *side) {
			second.Aggregate = otherChain.Sign(second.Statement, validators, 1, 2)
		}},
		{"altered-type", "The type is not the signed one.", func(first, second *side) { first.Type, second.Type = types.Precommit, types.Precommit }},
		{"altered-height", "The height is not the signed one.", func(_, second *side) { second.Height++ }},
		{"altered-round", "Honest prevotes of two rounds are presented as one round.", func(_, second *side) {
			second.Round = 1
			second.Aggregate, second.Round = g.chain.Sign(second.Statement, validators, 0), 0
		}},
		{"altered-parent-time", "The parent time is not the signed one.", func(_, second *side) { second.ParentTime++ }},
		{"altered-context", "The context hash is not the signed one.", func(first, _ *side) { first.ContextHash[0] ^= 1 }},
		{"altered-value", "The value hash is not the signed one.", func(first, _ *side) { first.ValueHash[1] ^= 1 }},
		{"height-zero", "A signed statement of height 0.", func(_, second *side) {
			second.Height = 0
			second.Aggregate = g.chain.Sign(second.Statement, validators, 1)
		}},
		{"height-beyond-limit", "A signed statement of height 2^53.", func(_, second *side) {
			second.Height = types.MaxExactInteger + 1
			second.Aggregate = g.chain.Sign(second.Statement, validators, 1)
		}},
		{"confirm-with-round", "A signed confirm of round 1.", func(_, second *side) {
			second.Type, second.Round = types.Confirm, 1
			second.Aggregate = g.chain.Sign(second.Statement, validators, 1)
		}},
		{"timeout", "An honest timeout has no context, which is not a different context.", func(_, second *side) {
			second.Statement = types.Statement{Type: types.Timeout, Height: second.Height}
			second.Aggregate = g.chain.Sign(second.Statement, validators, 0)
		}},
		{"timeout-with-unsigned-fields", "An honest timeout with a context that its signature does not cover.", func(_, second *side) {
			second.Type, second.ParentTime = types.Timeout, 1
			second.Aggregate = g.chain.Sign(second.Statement, validators, 0)
		}},
	} {
		file := g.newEquivocation()
		change.apply(&file.First.Statement, &file.Second.Statement)
		g.addData(expectFailure(verify.Invalid), GenesisName, change.name, change.description, file.Encode())
	}
	file := g.newEquivocation()
	file.ChainID = otherChain.ID
	g.addData(expectFailure(verify.Untrusted), GenesisName, "other-chain-id", "The file is for another chain.", file.Encode())
	g.addAlteredText()
}

func (g *evidenceGenerator) addAlteredText() {
	text := g.newEquivocation().Encode()
	g.addData(expectCulprits(types.Equivocation, 2, 20, "v001", "v002"), GenesisName, "unaltered", "The file that the altered cases start from.", text)
	for _, change := range []struct{ name, description, original, replacement string }{
		{"listed-culprits", "A file never lists its culprits.", `"first": {`, `"culprits": ["v000"], "first": {`},
		{"repeated-member", "round appears twice.", `"round": 0,`, `"round": 1, "round": 0,`},
		{"missing-member", "round is missing.", `"round": 0,`, ``},
		{"null-epoch-proofs", "epoch_proofs is null.", `"epoch_proofs": []`, `"epoch_proofs": null`},
		{"unknown-type", "The type has no such name.", `"prevote"`, `"vote"`},
		{"unknown-version", "The version is 2.", `"version": 1`, `"version": 2`},
	} {
		g.addData(expectFailure(verify.Invalid), GenesisName, change.name, change.description, bytes.Replace(text, []byte(change.original), []byte(change.replacement), 1))
	}
	g.addData(expectFailure(verify.Invalid), GenesisName, "trailing-data", "A second value follows.", append(bytes.Clone(text), "{}\n"...))
	g.addData(expectFailure(verify.Invalid), GenesisName, "truncated", "The file ends early.", text[:len(text)/2])
}

// addForgedSetCases adds evidence under validator sets that a faulty quorum, or nobody, certified.
func (g *evidenceGenerator) addForgedSetCases() {
	const height = epochLength + 1
	prevote := g.getStatement(types.Prevote, height, 0)
	attackers := proofchain.NewValidatorSet(20, 1, 1)
	// certify returns evidence that attackers[0] signs as the bits of signers in the set of members.
	certify := func(members []types.Validator, signers types.Bitmap, cutoffSigners ...int) *verify.EvidenceFile {
		set, err := types.NewValidatorSet(members)
		if err != nil {
			panic(err)
		}
		proof := &types.EpochProof{Header: g.chain.EpochProofs[0].Header, NextValidators: set}
		proof.Header.Context.NextValidatorsHash = set.GetHash()
		proof.Commit = g.chain.SignCommit(&proof.Header, g.chain.Genesis.Validators, cutoffSigners...)
		newSide := func(statement types.Statement) verify.EvidenceSide {
			aggregate := types.Aggregate{Signers: signers, Signature: g.chain.Sign(statement, attackers, 0).Signature}
			return verify.EvidenceSide{EpochProofs: []*types.EpochProof{proof}, Statement: types.EvidenceStatement{
				SignedStatement: types.SignedStatement{Statement: statement, Aggregate: aggregate}, ValidatorsHash: set.GetHash(),
			}}
		}
		return g.newFile(newSide(prevote), newSide(withOtherValue(prevote)))
	}
	add := func(expected Expectation, name, description string, file *verify.EvidenceFile) {
		g.addData(expected, GenesisName, name, description, file.Encode())
	}
	firstBit, keyName := types.Bitmap{1}, "key:"+attackers.GetValidator(0).PublicKey.String()[:16]
	add(expectCulprits(types.Equivocation, height, 1, "v020"), "registered-newcomer", "A genesis admin key of its firm registered the key.",
		certify(cloneValidators(attackers), firstBit))
	members := cloneValidators(attackers)
	members[0].Name, members[0].Firm = "v001", proofchain.GetFirmName(1)
	add(expectCulprits(types.Equivocation, height, 1, keyName), "borrowed-name", "The set gives the name and firm of v001 to another key; only the key is named.", certify(members, firstBit))
	members = cloneValidators(attackers)
	members[0].Name = "v001"
	members[0].RegistrationSignature = proofchain.GetFirmKey(0).Sign(members[0].GetRegistrationBytes())
	add(expectCulprits(types.Equivocation, height, 1, keyName), "name-of-another-firm", "firm00 registered a key under the name of firm01's validator.", certify(members, firstBit))

	members = []types.Validator{*g.chain.Genesis.Validators.GetValidator(4), *attackers.GetValidator(0)}
	members[1].PublicKey = subtractKey(members[1].PublicKey, members[0].PublicKey)
	add(expectFailure(verify.Invalid), "rogue-key", "The second key is the attacker's minus v004's, so the attacker signs for both. It has no proof of possession.",
		certify(members, types.Bitmap{3}))
	members[1].PublicKey, members[1].ProofOfPossession = crypto.BLSPublicKey{0xc0}, crypto.BLSSignature{0x40}
	add(expectFailure(verify.Invalid), "key-at-infinity", "A key of the set is the point at infinity.", certify(append(cloneValidators(attackers)[1:], members[1]), firstBit))
	add(expectFailure(verify.Invalid), "set-without-quorum", "Power 40 of 60 signed the cutoff header.", certify(cloneValidators(attackers), firstBit, 0, 1, 2, 3))

	file := certify(cloneValidators(attackers), firstBit)
	file.First.EpochProofs, file.Second.EpochProofs = []*types.EpochProof{}, []*types.EpochProof{}
	add(expectFailure(verify.Untrusted), "set-without-epoch-proof", "Nothing leads from the genesis to the set.", file)
	file = certify(cloneValidators(attackers), firstBit)
	file.First.EpochProofs[0].Header, file.First.EpochProofs[0].Commit = g.chain.EpochProofs[0].Header, g.chain.EpochProofs[0].Commit
	add(expectFailure(verify.Invalid), "set-is-not-the-certified-one", "The real cutoff header names another set.", file)
	file = g.newEquivocation()
	file.Second.EpochProofs = g.chain.NewCommitFile(height).EpochProofs
	add(expectFailure(verify.Untrusted), "epoch-proofs-pass-the-set", "The epoch proofs end at another set than the statement's.", file)
}

func subtractKey(minuend, subtrahend crypto.BLSPublicKey) crypto.BLSPublicKey {
	var left, right gnark.G2Affine
	_, leftErr := left.SetBytes(minuend[:])
	_, rightErr := right.SetBytes(subtrahend[:])
	if err := cmp.Or(leftErr, rightErr); err != nil {
		panic(err)
	}
	return left.Sub(&left, &right).Bytes()
}
