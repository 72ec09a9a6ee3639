package bench

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// accountZipfExponent skews the choice among a firm's accounts of one asset.
const accountZipfExponent = 1.1

// population is the generated firms and accounts, with the distributions that traffic is drawn from.
type population struct {
	seed   uint64
	firms  []string
	assets []types.Asset
	// firmBounds and assetBounds are cumulative probabilities.
	firmBounds, assetBounds []float64
	// pools is indexed by firm*len(assets) + asset.
	pools []accountPool
}

// accountPool is a run of account indexes of one firm and asset, busiest first.
type accountPool struct {
	firstIndex, count int
	ranks             *rand.Zipf
}

func newPopulation(validators []tablefile.Validator, options GenerateOptions) *population {
	p := &population{seed: options.Seed}
	for _, validator := range validators {
		p.firms = append(p.firms, validator.Firm)
	}
	p.firms = slices.Compact(p.firms)
	for _, code := range []string{"USD", "EUR", "GBP"}[:min(3, options.AccountCount/len(p.firms))] {
		asset, _ := types.NewAsset(code, tablefile.DefaultDecimals) // The codes are valid.
		p.assets = append(p.assets, asset)
	}
	firmShares, assetShares := computeZipfShares(len(p.firms)), computeZipfShares(len(p.assets))

	random := rand.New(rand.NewPCG(options.Seed, 3))
	spareCount, share, firstIndex := options.AccountCount-len(p.firms)*len(p.assets), 0.0, 0
	for _, firmShare := range firmShares {
		for _, assetShare := range assetShares {
			share += firmShare * assetShare
			count := len(p.pools) + 1 + int(math.Round(share*float64(spareCount))) - firstIndex
			p.pools = append(p.pools, accountPool{firstIndex, count, rand.NewZipf(random, accountZipfExponent, 1, uint64(count-1))})
			firstIndex += count
		}
	}

	setShare(firmShares, 0, options.TopFirmShare)
	setShare(firmShares, len(firmShares)-1, options.LastFirmShare)
	p.firmBounds, p.assetBounds = accumulateShares(firmShares), accumulateShares(assetShares)
	return p
}

// setShare makes the element at index that share of the new sum, unless share is 0. The sum of shares must be 1.
func setShare(shares []float64, index int, share float64) {
	if share > 0 && len(shares) > 1 {
		shares[index] = (1 - shares[index]) * share / (1 - share)
	}
}

// writeAccounts funds busy accounts well. One in twenty of the others is nearly empty, so that some
// outcomes depend on the order of execution.
func (p *population) writeAccounts(writer *tablefile.Writer) {
	random := rand.New(rand.NewPCG(p.seed, 1))
	for poolIndex, pool := range p.pools {
		firm, asset := p.firms[poolIndex/len(p.assets)], p.assets[poolIndex%len(p.assets)]
		for rank := range pool.count {
			balance := 10_000_000 + random.Uint64N(90_000_000) + 100_000_000_000/uint64(rank+1)
			if rank >= 10 && random.IntN(20) == 0 {
				balance = random.Uint64N(100_000)
			}
			writer.WriteRow(formatUint(getAccountID(pool.firstIndex+rank)), firm, asset.GetCode(), asset.FormatAmount(types.Amount(balance)))
		}
	}
}

func (p *population) drawFirm(random *rand.Rand) int { return drawIndex(p.firmBounds, random) }

func (p *population) drawAsset(random *rand.Rand) int { return drawIndex(p.assetBounds, random) }

func (p *population) drawAccount(firm, asset int) types.AccountID {
	pool := &p.pools[firm*len(p.assets)+asset]
	return getAccountID(pool.firstIndex + int(pool.ranks.Uint64()))
}

// getAccountID scatters account indexes over 12-digit identifiers, so that busy accounts are not neighbors.
func getAccountID(index int) types.AccountID {
	return types.AccountID(100_000_000_000 + permuteBits(uint64(index), 39))
}

// permuteBits is a bijection on integers of bitCount bits.
func permuteBits(value uint64, bitCount uint) uint64 {
	mask := uint64(math.MaxUint64) >> (64 - bitCount)
	for _, oddMultiplier := range []uint64{0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9} {
		value = (value + 1) * oddMultiplier & mask
		value ^= value >> (bitCount / 2)
	}
	return value
}

// computeZipfShares returns count shares proportional to 1/rank.
func computeZipfShares(count int) []float64 {
	shares, total := make([]float64, count), 0.0
	for rank := range shares {
		total += 1 / float64(rank+1)
	}
	for rank := range shares {
		shares[rank] = 1 / float64(rank+1) / total
	}
	return shares
}

func accumulateShares(shares []float64) []float64 {
	bounds := slices.Clone(shares)
	for index := 1; index < len(bounds); index++ {
		bounds[index] += bounds[index-1]
	}
	return bounds
}

func drawIndex(bounds []float64, random *rand.Rand) int {
	index, _ := slices.BinarySearch(bounds, random.Float64()*bounds[len(bounds)-1])
	return index
}
