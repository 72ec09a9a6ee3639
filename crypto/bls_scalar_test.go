package crypto

import (
	"math/big"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func TestSecretMultiplicationEqualsThatOfTheLibrary(t *testing.T) {
	centers := []*big.Int{new(big.Int), big.NewInt(16), eigenvalue, new(big.Int).Mul(eigenvalue, eigenvalue), new(big.Int).Lsh(big.NewInt(1), 128)}
	for index := range byte(8) {
		centers = append(centers, new(big.Int).SetBytes(new(HashBytes([]byte{index}))[:]))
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
