package devnet

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxGeneratedFirmCount is the number of firms of a generated set with at least that many validators.
	MaxGeneratedFirmCount = 40
	// maxFirmShare keeps every firm clear of one third of the power, given four firms or more.
	maxFirmShare = 0.28
	// meanPower is the mean power of a generated validator.
	meanPower = 1000
)

// GenerateValidators returns count validators of unequal power, spread evenly over up to 40 firms. Power
// falls with the firm's number, and from four validators up no firm holds more than 28% of it.
func GenerateValidators(count int, seed uint64) ([]tablefile.Validator, error) {
	if count < 1 || count > types.MaxValidators {
		return nil, fmt.Errorf("validator count is %d, expected 1 to %d", count, types.MaxValidators)
	}
	firmShares := computeFirmShares(min(count, MaxGeneratedFirmCount))
	random := rand.New(rand.NewPCG(seed, 0))
	weights, firmWeights := make([]float64, count), make([]float64, len(firmShares))
	for index := range weights {
		weights[index] = 0.5 + random.Float64()
		firmWeights[index*len(firmShares)/count] += weights[index]
	}
	validators := make([]tablefile.Validator, count)
	for index, weight := range weights {
		firm := index * len(firmShares) / count
		power := firmShares[firm] * weight / firmWeights[firm] * float64(count*meanPower)
		validators[index] = tablefile.Validator{Name: fmt.Sprintf("v%03d", index), Firm: fmt.Sprintf("firm%02d", firm), Power: types.Power(power)}
	}
	return validators, nil
}

// computeFirmShares returns the steepest power law, up to exponent 0.8, that respects maxFirmShare.
func computeFirmShares(firmCount int) []float64 {
	shares := make([]float64, firmCount)
	for tenths := 8; tenths >= 0; tenths-- {
		total := 0.0
		for rank := range shares {
			shares[rank] = math.Pow(float64(rank+2), -float64(tenths)/10)
			total += shares[rank]
		}
		for rank := range shares {
			shares[rank] /= total
		}
		if shares[0] <= maxFirmShare {
			break
		}
	}
	return shares
}
