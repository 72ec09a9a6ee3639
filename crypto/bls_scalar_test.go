package crypto

import (
	"math/big"
	"strings"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func TestSecretMultiplicationEqualsThatOfTheLibrary(t *testing.T) {
	centers := []*big.Int{new(big.Int), big.NewInt(16), eigenvalue, new(big.Int).Mul(eigenvalue, eigenvalue), new(big.Int).Lsh(big.NewInt(1), 128)}
	for index := range byte(8) {
		centers = append(centers, new(big.Int).SetBytes(new(HashBytes([]byte{index}))[:]))
	}
	// The digits start at 1, which moves the edges of the split by shift.
	shift, _ := new(big.Int).SetString(strings.Repeat("1", 2*halfScalarBytes), 16)
	shift.Mul(shift, new(big.Int).Add(eigenvalue, big.NewInt(1)))
	for _, center := range centers[:5] {
		centers = append(centers, new(big.Int).Add(center, shift))
	}
	for _, center := range centers {
		point := hashToCurve(signatureDomain, center.Bytes())
		for offset := range int64(5) {
			scalar := new(big.Int).Add(center, big.NewInt(offset-2))
			split := newSecretScalar(scalar.Mod(scalar, fr.Modulus()))
			if actual, expected := split.multiplyPoint(&point), new(gnark.G1Affine).ScalarMultiplication(&point, scalar); actual != *expected {
				t.Errorf("the product with %x is %v, expected %v", scalar, actual, expected)
			}
		}
	}
}
