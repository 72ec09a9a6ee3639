package scenario

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxExcessBlockShare is the promised bound on the faulty firms' share of the blocks above their share of the power.
	maxExcessBlockShare = 0.05
	// The promised pace is at most paceBurst heights at once, and then paceRate heights an interval.
	paceBurst, paceRate = 3, 1.05
	demotedMeasurement  = "demoted_faulty_power_share"
)

// checkSchedule bounds the faulty firms' share of the blocks, and the pace. A run is much shorter than the 1,000 blocks
// of the promise, so the share is compared with their turns in the plain draw where those exceed their power.
func (r *run) checkSchedule(firstHeight, lastHeight types.Height, elapsed time.Duration) error {
	var turnCount, blockCount, lostRoundCount float64
	for height := firstHeight; height <= lastHeight; height++ {
		proof, err := r.getCommitProof(r.getWitness(), height)
		if err != nil {
			return err
		}
		if slices.Contains(r.faulty, r.newView(height).GetProposer(0)) {
			turnCount++
		}
		if slices.Contains(r.faulty, int(proof.Header.Payload.Proposer)) {
			blockCount++
		}
		lostRoundCount += float64(proof.Commit.Round)
	}
	heightCount := float64(lastHeight - firstHeight + 1)
	r.recordMeasurement("faulty_power_share", r.getShare(r.faulty))
	r.recordMeasurement("lost_rounds", lostRoundCount)
	r.checkPromise("faulty_block_share", blockCount/heightCount, max(r.getShare(r.faulty), turnCount/heightCount)+maxExcessBlockShare)
	r.checkPromise("heights", heightCount, 1+paceBurst+paceRate*float64(elapsed)/float64(r.BlockInterval))
	shares, err := r.observePassedOverFirms()
	r.recordMeasurement(demotedMeasurement, r.demotedShare)
	// An honest process on a busy machine can really be late, so passing it over misses only a target.
	r.checkTarget("passed_over_honest_power_share", shares.honest, 0)
	return err
}

// passedOverShares are the shares of the power of the honest firms that are passed over, and of the demoted faulty ones.
type passedOverShares struct{ honest, demotedFaulty float64 }

// observePassedOverFirms reads what "zuvaro status" shows, and raises r.demotedShare.
func (r *run) observePassedOverFirms() (shares passedOverShares, err error) {
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "http://"+r.cluster.Nodes[r.getWitness()].MetricsAddress+"/statusz", nil)
	if err != nil {
		return shares, err
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return shares, err
	}
	defer response.Body.Close()
	var report health.Report
	if err := json.NewDecoder(response.Body).Decode(&report); err != nil {
		return shares, fmt.Errorf("status of %s: %w", r.getName(r.getWitness()), err)
	}
	for _, firm := range report.PassedOverFirms {
		if share := float64(firm.Power) / float64(report.TotalPower); !slices.Contains(r.faultyFirms, firm.Firm) {
			shares.honest += share
		} else if firm.EndHeight > 0 {
			shares.demotedFaulty += share
		}
	}
	r.demotedShare = max(r.demotedShare, shares.demotedFaulty)
	return shares, nil
}
