// Package bench generates workloads, replays them open loop through the SDK, and checks the results
// against an independent ledger model.
package bench

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The files of a workload directory.
const (
	ValidatorsFileName = "validators.csv"
	AccountsFileName   = "accounts.csv"
	TransfersFileName  = "transfers.csv"
	FaultsFileName     = "faults.csv"
)

const (
	maxGeneratedAccountCount = 100_000_000
	maxGeneratedDuration     = 24 * time.Hour
	// unknownAccountCount account indexes after the population's are left unused, for rows that fail.
	unknownAccountCount = 1000
	// overdraftAmount exceeds every balance that a generated workload can reach.
	overdraftAmount = 1e17
)

// GenerateOptions describes a workload. The validators and accounts depend only on Seed, ValidatorCount
// and AccountCount, so workloads that differ in the rest can run on one devnet. A WaitShare only adds accounts.
type GenerateOptions struct {
	ValidatorCount int
	AccountCount   int
	Seed           uint64
	// Rate is the mean number of rows a second outside the burst.
	Rate     float64
	Duration time.Duration
	// GroupShare is the share of rows that are in atomic groups.
	GroupShare float64
	// FailureShare is the share of rows that are made to fail.
	FailureShare float64
	// WaitShare is the share of rows that precede their funding, and wait.
	WaitShare float64
	// TopFirmShare and LastFirmShare are the shares of the rows that the first and the last firm send; 0 leaves one to the Zipf law.
	TopFirmShare, LastFirmShare float64
	// BurstRate, if not 0, replaces Rate for BurstDuration from BurstStart.
	BurstRate     float64
	BurstStart    time.Duration
	BurstDuration time.Duration
}

// NewGenerateOptions returns the reference workload.
func NewGenerateOptions() GenerateOptions {
	return GenerateOptions{
		ValidatorCount: 200, AccountCount: 1_000_000, Seed: 1, Rate: 15_000, Duration: time.Minute,
		GroupShare: 0.01, FailureShare: 0.01, BurstStart: 20 * time.Second, BurstDuration: 5 * time.Second,
	}
}

// Validate checks the range of every option.
func (o *GenerateOptions) Validate() error {
	isShare := func(value float64) bool { return value >= 0 && value < 1 }
	isRate := func(value float64) bool { return value >= 0 && value <= 1e7 }
	switch firmCount := min(o.ValidatorCount, devnet.MaxGeneratedFirmCount); {
	case o.ValidatorCount < 1 || o.ValidatorCount > types.MaxValidators:
		return fmt.Errorf("validator count is %d, expected 1 to %d", o.ValidatorCount, types.MaxValidators)
	case o.AccountCount < firmCount || o.AccountCount > maxGeneratedAccountCount:
		return fmt.Errorf("account count is %d, expected %d (one for each firm) to %d", o.AccountCount, firmCount, maxGeneratedAccountCount)
	case o.Duration < time.Millisecond || o.Duration > maxGeneratedDuration:
		return fmt.Errorf("duration is %v, expected 1ms to %v", o.Duration, maxGeneratedDuration)
	case !isRate(o.Rate) || !isRate(o.BurstRate) || o.Rate*o.Duration.Seconds() < 1:
		return fmt.Errorf("rate %v and burst rate %v must be at most 10,000,000 and give at least one row in %v", o.Rate, o.BurstRate, o.Duration)
	case !isShare(o.GroupShare) || !isShare(o.FailureShare) || !isShare(o.TopFirmShare) || !isShare(o.LastFirmShare) || !isShare(o.WaitShare):
		return errors.New("the group, failure, wait, top firm and last firm shares must be at least 0 and below 1")
	case o.TopFirmShare > 0 && o.LastFirmShare > 0:
		return fmt.Errorf("top firm share is %v and last firm share is %v, expected at most one above 0", o.TopFirmShare, o.LastFirmShare)
	case o.BurstRate > 0 && (o.BurstStart < 0 || o.BurstDuration <= 0 || o.BurstStart+o.BurstDuration > o.Duration):
		return fmt.Errorf("the burst from %v for %v is not within the duration %v", o.BurstStart, o.BurstDuration, o.Duration)
	}
	return nil
}

// Generate writes a workload to outputDirectory and returns its row count.
func Generate(outputDirectory string, options GenerateOptions) (rowCount int, err error) {
	validators, err := devnet.GenerateValidators(options.ValidatorCount, options.Seed)
	if err != nil {
		return 0, err
	}
	if err := options.Validate(); err != nil {
		return 0, err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return 0, err
	}
	population := newPopulation(validators, options)
	generator := &rowGenerator{options: options, population: population, random: rand.New(rand.NewPCG(options.Seed, 2))}
	generator.referenceSource = rand.NewChaCha8(sha256.Sum256([]byte(formatUint(options.Seed))))
	columns := slices.Clone(transferColumns)
	if options.WaitShare > 0 {
		columns = append(columns, "wait")
	}
	err = errors.Join(
		tablefile.WriteFile(filepath.Join(outputDirectory, ValidatorsFileName), []string{"validator", "firm", "power"},
			func(writer *tablefile.Writer) {
				for _, validator := range validators {
					writer.WriteRow(validator.Name, validator.Firm, formatUint(validator.Power))
				}
			}),
		tablefile.WriteFile(filepath.Join(outputDirectory, AccountsFileName), []string{"account", "firm", "asset", "balance"},
			func(writer *tablefile.Writer) {
				population.writeAccounts(writer)
				generator.writeQueueAccounts(writer)
			}),
		tablefile.WriteFile(filepath.Join(outputDirectory, TransfersFileName), columns, generator.writeRows),
	)
	return generator.rowCount, err
}

type rowGenerator struct {
	options    GenerateOptions
	population *population
	random     *rand.Rand
	rowCount   int
	// referenceSource depends only on the seed, and never fails.
	referenceSource *rand.ChaCha8
	// sequences are in the order of their next row's time. waitingCount counts the waiting rows that are written.
	sequences    []waitSequence
	waitingCount int
}

func (g *rowGenerator) writeRows(writer *tablefile.Writer) {
	const meanGroupSize = 3
	share := g.options.GroupShare
	groupProbability := share / (meanGroupSize - (meanGroupSize-1)*share)
	dueCounts := computeDueCounts(g.options, g.random)
	totalCount := dueCounts[len(dueCounts)-1]
	for millisecond, dueCount := range dueCounts {
		offset := strconv.Itoa(millisecond)
		for g.rowCount < dueCount {
			if g.writeSequenceRow(writer, millisecond) {
				continue
			}
			size, group := 1, ""
			// The last row stands alone, because transfer submit refuses a file that may end inside a group.
			if totalCount-g.rowCount > 2 && g.random.Float64() < groupProbability {
				size = min(2+int(g.random.ExpFloat64()*1.44), types.MaxGroupTransfers, totalCount-g.rowCount-1)
				group = "g" + strconv.Itoa(g.rowCount+1)
			}
			// The rows of a group alternate in direction between two firms, as in delivery versus payment.
			firms := [2]int{g.population.drawFirm(g.random), g.population.drawFirm(g.random)}
			for index := range size {
				g.writeRow(writer, g.drawTransfer(firms[index%2], firms[1-index%2]), group, offset, "")
			}
		}
	}
}

func (g *rowGenerator) writeRow(writer *tablefile.Writer, row types.Transfer, group, offset, wait string) {
	reference := uuid.Must(uuid.NewRandomFromReader(g.referenceSource)).String()
	cells := []string{formatUint(row.Debit), formatUint(row.Credit), row.Asset.FormatAmount(row.Amount), row.Asset.GetCode(), reference, group, offset, wait}
	if g.options.WaitShare == 0 {
		cells = cells[:len(cells)-1]
	}
	writer.WriteRow(cells...)
	g.rowCount++
}

// drawAmount is log-normal with a median of 200.00.
func (g *rowGenerator) drawAmount() types.Amount {
	return 1 + types.Amount(20_000*math.Exp(1.5*g.random.NormFloat64()))
}

func (g *rowGenerator) drawTransfer(debitFirm, creditFirm int) types.Transfer {
	population := g.population
	asset := population.drawAsset(g.random)
	transfer := types.Transfer{
		Debit:  population.drawAccount(debitFirm, asset),
		Credit: population.drawAccount(creditFirm, asset),
		Amount: g.drawAmount(),
		Asset:  population.assets[asset],
	}
	switch failure := g.random.Float64() / g.options.FailureShare; {
	case failure < 0.2:
		transfer.Credit = getAccountID(g.options.AccountCount + g.random.IntN(unknownAccountCount))
	case failure < 0.4:
		transfer.Credit = population.drawAccount(creditFirm, (asset+1)%len(population.assets))
	case failure < 1:
		transfer.Amount += overdraftAmount
	}
	return transfer
}

// computeDueCounts returns, for each millisecond, the number of rows scheduled up to it. The rate swings
// by 15% over 20 s, with log-normal noise every 100 ms and exponential noise every millisecond.
func computeDueCounts(options GenerateOptions, random *rand.Rand) []int {
	weights := make([]float64, options.Duration.Milliseconds())
	totalWeight, noise := 0.0, 0.0
	for millisecond := range weights {
		if millisecond%100 == 0 {
			noise = math.Exp(0.25 * random.NormFloat64())
		}
		weights[millisecond] = (1 + 0.15*math.Sin(2*math.Pi*float64(millisecond)/20_000)) * noise * random.ExpFloat64()
		totalWeight += weights[millisecond]
	}
	dueCounts, dueCount := make([]int, len(weights)), 0.0
	for millisecond, weight := range weights {
		rate, sinceBurst := options.Rate, time.Duration(millisecond)*time.Millisecond-options.BurstStart
		if options.BurstRate > 0 && sinceBurst >= 0 && sinceBurst < options.BurstDuration {
			rate = options.BurstRate
		}
		dueCount += weight / totalWeight * rate * options.Duration.Seconds()
		dueCounts[millisecond] = int(math.Round(dueCount))
	}
	return dueCounts
}

func formatUint[T ~uint32 | ~uint64](value T) string { return strconv.FormatUint(uint64(value), 10) }
