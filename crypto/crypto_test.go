package crypto

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

func newLeaves(count int) []Hash {
	leaves := make([]Hash, count)
	for index := range leaves {
		leaves[index] = HashBytes([]byte{byte(index)})
	}
	return leaves
}

func TestMerkleRootMatchesRecursiveDefinition(t *testing.T) {
	var hashSubtree func(leaves []Hash) Hash
	hashSubtree = func(leaves []Hash) Hash {
		if len(leaves) == 1 {
			return leaves[0]
		}
		split := 1
		for 2*split < len(leaves) {
			split *= 2
		}
		left, right := hashSubtree(leaves[:split]), hashSubtree(leaves[split:])
		return sha256.Sum256(append(left[:], right[:]...))
	}
	for count := 1; count < 100; count++ {
		leaves := newLeaves(count)
		if NewMerkleTree(leaves).GetRoot() != HashMerkleRoot(count, []Hash{hashSubtree(leaves)}) {
			t.Errorf("root of %d leaves differs", count)
		}
	}
}

func TestEveryRangeProofLeadsToTheRootAndYieldsLeafProofs(t *testing.T) {
	for leafCount := 1; leafCount < 20; leafCount++ {
		tree := NewMerkleTree(newLeaves(leafCount))
		for first := range leafCount {
			for end := first + 1; end <= leafCount; end++ {
				leaves, proof := tree.GetLeaves()[first:end], tree.ProveRange(first, end-first)
				proved, err := NewMerkleRange(leaves, first, leafCount, proof)
				if err != nil || proved.GetRoot() != tree.GetRoot() {
					t.Fatalf("range %d to %d of %d: %v", first, end, leafCount, err)
				}
				for index := first; index < end; index++ {
					if !slices.Equal(proved.ProveLeaf(index), tree.ProveRange(index, 1)) {
						t.Fatalf("leaf %d of range %d to %d of %d has another proof", index, first, end, leafCount)
					}
				}
				for _, altered := range [][2]int{{first + 1, leafCount}, {first, leafCount + 1}, {first, leafCount - 1}} {
					if other, err := NewMerkleRange(leaves, altered[0], altered[1], proof); err == nil && other.GetRoot() == tree.GetRoot() {
						t.Fatalf("range %d to %d of %d is accepted as %v", first, end, leafCount, altered)
					}
				}
			}
		}
	}
}

func TestPrunedMerkleTreeHasTheRootAndProofsOfTheWholeTree(t *testing.T) {
	for leafCount := range 2*leafRunLength + 10 {
		leaves := newLeaves(leafCount)
		var builder MerkleBuilder
		for _, leaf := range leaves {
			builder.AddLeaf(leaf)
		}
		tree, expected := builder.BuildTree(), NewMerkleTree(leaves)
		if tree.GetRoot() != expected.GetRoot() {
			t.Fatalf("root of %d leaves differs", leafCount)
		}
		for first := range leafCount {
			for _, count := range []int{1, min(11, leafCount-first), leafCount - first} {
				if !slices.Equal(tree.ProveRange(first, count, func(index int) Hash { return leaves[index] }), expected.ProveRange(first, count)) {
					t.Fatalf("proof of %d leaves from index %d of %d differs", count, first, leafCount)
				}
			}
		}
	}
}

func TestEd25519BatchFindsExactlyTheInvalidSignatures(t *testing.T) {
	checks := make([]Ed25519Check, 50)
	for index := range checks {
		key, message := NewEd25519PrivateKey(Seed{byte(index % 7)}), []byte{byte(index)}
		checks[index] = Ed25519Check{Key: key.GetPublicKey(), Message: message, Signature: key.Sign(message)}
	}
	if invalid := VerifyEd25519Batch(checks); invalid != nil {
		t.Fatalf("valid signatures %v are refused", invalid)
	}
	checks[3].Signature[0]++
	checks[20].Message = nil
	checks[41].Key = Ed25519PublicKey{2}
	if invalid := VerifyEd25519Batch(checks); !slices.Equal(invalid, []int{3, 20, 41}) {
		t.Fatalf("invalid indexes are %v", invalid)
	}
	for index, check := range checks {
		if check.Key.Verify(check.Message, check.Signature) == slices.Contains([]int{3, 20, 41}, index) {
			t.Errorf("single verification of %d disagrees with the batch", index)
		}
	}
}

func newBLSKeys(t testing.TB, count int) ([]*BLSPrivateKey, []BLSVerificationKey) {
	privateKeys, keys := make([]*BLSPrivateKey, count), make([]BLSVerificationKey, count)
	for index := range count {
		var err error
		privateKeys[index] = NewBLSPrivateKey(Seed{byte(index), 1})
		if keys[index], err = privateKeys[index].GetPublicKey().Decompress(); err != nil {
			t.Fatal(err)
		}
	}
	return privateKeys, keys
}

func signAll(privateKeys []*BLSPrivateKey, message []byte) (signatures []BLSSignature) {
	for _, key := range privateKeys {
		signatures = append(signatures, key.Sign(message))
	}
	return signatures
}

func TestBLSAggregateVerifiesOnlyForItsSignersAndMessage(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 5)
	message := []byte("message")
	sum, err := AggregateBLS(signAll(privateKeys[:4], message))
	if err != nil || !VerifyBLS(BLSCheck{keys[:4], message, sum}) {
		t.Fatalf("valid aggregate is refused: %v", err)
	}
	var compressed BLSSignature
	copy(compressed[:], new(parseSignature(&sum).Bytes())[:])
	for name, check := range map[string]BLSCheck{
		"other signers": {keys[1:], message, sum}, "other message": {keys[:4], []byte("other"), sum}, "no signer": {nil, message, sum},
		"infinity": {keys[:4], message, BLSSignature{0x40}}, "zero": {keys[:4], message, BLSSignature{}}, "compressed": {keys[:4], message, compressed},
	} {
		if VerifyBLS(check) {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestInvalidBLSSignaturesDoNotCancelInABatch(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 2)
	message := []byte("message")
	signatures := signAll(privateKeys, message)
	if !VerifyBLS(BLSCheck{keys[:1], message, signatures[0]}, BLSCheck{keys[1:], message, signatures[1]}) {
		t.Fatal("valid batch is refused")
	}
	if VerifyBLS(BLSCheck{keys[:1], message, signatures[1]}, BLSCheck{keys[1:], message, signatures[0]}) {
		t.Fatal("swapped signatures, whose errors sum to zero, are accepted")
	}
}

func TestInvalidBLSSignaturesOfOneKeyDoNotCancelInABatch(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 1)
	first, second := []byte("first"), []byte("second")
	if !VerifyBLS(BLSCheck{keys, first, privateKeys[0].Sign(first)}, BLSCheck{keys, second, privateKeys[0].Sign(second)}) {
		t.Fatal("valid batch is refused")
	}
	if VerifyBLS(BLSCheck{keys, first, privateKeys[0].Sign(second)}, BLSCheck{keys, second, privateKeys[0].Sign(first)}) {
		t.Fatal("swapped signatures, whose errors sum to zero, are accepted")
	}
}

func TestBLSPossessionIsBoundToItsKeyAndDomain(t *testing.T) {
	privateKeys, keys := newBLSKeys(t, 2)
	publicKey := privateKeys[0].GetPublicKey()
	if !VerifyBLSPossession(keys, []BLSSignature{privateKeys[0].ProvePossession(), privateKeys[1].ProvePossession()}) {
		t.Fatal("valid proofs are refused")
	}
	for _, proof := range []BLSSignature{privateKeys[1].ProvePossession(), privateKeys[0].Sign(publicKey[:])} {
		if VerifyBLSPossession(keys[:1], []BLSSignature{proof}) {
			t.Error("another key's proof or an ordinary signature is accepted")
		}
	}
}

func TestBLSKeysOutsideTheSubgroupAreRefused(t *testing.T) {
	if _, err := (BLSPublicKey{0xc0}).Decompress(); err == nil {
		t.Error("infinity is accepted")
	}
	onCurveCount := 0
	for value := range byte(20) {
		key := BLSPublicKey{0: 0x80, 95: value}
		if gnark.NewDecoder(bytes.NewReader(key[:]), gnark.NoSubgroupChecks()).Decode(new(gnark.G2Affine)) == nil {
			onCurveCount++
		}
		if _, err := key.Decompress(); err == nil {
			t.Errorf("point with x = %d is accepted", value)
		}
	}
	if onCurveCount == 0 {
		t.Error("no candidate was on the curve")
	}
}

func BenchmarkBLS(b *testing.B) {
	privateKeys, keys := newBLSKeys(b, 200)
	message := []byte("message")
	signatures := signAll(privateKeys, message)
	sum, _ := AggregateBLS(signatures)
	for name, operation := range map[string]func(){
		"sign":          func() { privateKeys[0].Sign(new(GenerateSeed())[:]) },
		"aggregate-200": func() { _, _ = AggregateBLS(signatures) },
		"verify-200":    func() { VerifyBLS(BLSCheck{keys, message, sum}) },
		"verify-1":      func() { VerifyBLS(BLSCheck{keys[:1], message, signatures[0]}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
