package verify_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

type callCountingScheme struct {
	types.BLSScheme
	callCount int
}

func (s *callCountingScheme) Verify(checks ...types.SignatureCheck) bool {
	s.callCount++
	return s.BLSScheme.Verify(checks...)
}

func (s *callCountingScheme) VerifyPossession(validators []types.Validator) error {
	s.callCount++
	return s.BLSScheme.VerifyPossession(validators)
}

func readCachingAnchor(t testing.TB, name string, scheme types.Scheme) *verify.Anchor {
	t.Helper()
	anchor, err := verify.DecodeAnchor(readProofVector(t, name), verify.NewCachingScheme(scheme))
	if err != nil {
		t.Fatal(err)
	}
	return anchor
}

func TestCachingSchemeSkipsRepeatedChecksAndAcceptsNoAlteration(t *testing.T) {
	scheme := new(callCountingScheme)
	anchor, receipt := readCachingAnchor(t, proofvectors.GenesisName, scheme), readProofVector(t, "valid/receipt-after-three-epochs.json")
	verify.CheckProofs(anchor, receipt)
	scheme.callCount = 0
	if verdict := verify.CheckProofs(anchor, receipt); verdict.Result != verify.Valid || scheme.callCount != 0 {
		t.Errorf("the second check is %s after %d calls of the scheme, expected valid after 0", verdict.Result, scheme.callCount)
	}
	expectAlterationsRefused(t, anchor)
}

func TestCachingSchemeKeepsTheVerdictOfEveryVector(t *testing.T) {
	var manifest proofvectors.Manifest
	if err := types.DecodeJSON(readProofVector(t, proofvectors.ManifestName), &manifest); err != nil {
		t.Fatal(err)
	}
	anchors := map[string]*verify.Anchor{}
	for _, vector := range append(manifest.Cases, manifest.Cases...) {
		if anchors[vector.Anchor] == nil {
			anchors[vector.Anchor] = readCachingAnchor(t, vector.Anchor, types.BLSScheme{})
		}
		if verdict := verify.CheckProofs(anchors[vector.Anchor], readProofVector(t, vector.File)); verdict.Result != vector.Verdict {
			t.Errorf("%s is %s, expected %s", vector.File, verdict.Result, vector.Verdict)
		}
	}
}

func BenchmarkCheckReceipt(b *testing.B) {
	receipt := readProofVector(b, "valid/receipt-settled.json")
	for name, anchor := range map[string]*verify.Anchor{
		"uncached": readVectorAnchor(b, proofvectors.GenesisName), "cached": readCachingAnchor(b, proofvectors.GenesisName, types.BLSScheme{}),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verify.CheckProofs(anchor, receipt)
			}
		})
	}
}

func TestCachingSchemeRemembersEachCheckOfAnAcceptedCallAndNoneOfARefusedOne(t *testing.T) {
	key := crypto.NewBLSPrivateKey(crypto.Seed{1})
	validators := requireSuccess(types.NewValidatorSet([]types.Validator{{Name: "v", Firm: "firm", Power: 1, PublicKey: key.GetPublicKey()}}))
	newCheck := func(message, signedMessage string) types.SignatureCheck {
		aggregate := types.Aggregate{Signers: types.NewBitmap(1, 0), Signature: key.Sign([]byte(signedMessage))}
		return types.SignatureCheck{Validators: validators, Message: []byte(message), Aggregate: aggregate}
	}
	counter := new(callCountingScheme)
	scheme, first, second, invalid := verify.NewCachingScheme(counter), newCheck("a", "a"), newCheck("b", "b"), newCheck("a", "b")
	if scheme.Verify(first, invalid) || !scheme.Verify(first, second) || scheme.Verify(first, invalid) || scheme.Verify(invalid) {
		t.Fatal("a call with an invalid check is accepted, or one without is refused")
	}
	if counter.callCount = 0; !scheme.Verify(second) || counter.callCount != 0 {
		t.Errorf("a check of an accepted call is refused or takes %d further calls", counter.callCount)
	}
}
