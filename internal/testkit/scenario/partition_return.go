package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// oldVoteHeightCount heights of three votes from each of 200 validators are 25,000 votes.
	oldVoteHeightCount = 42
	// badSignaturePeriod is the number of old votes for each one that has an invalid signature.
	badSignaturePeriod = 50
	// maxPlantingCount bounds the faulty validators; each has one conflict of each kind.
	maxPlantingCount = 6
	// returnHeightCount is the number of heights after the return that the load covers.
	returnHeightCount = 20
)

func getReturnLoadDuration(options *Options) time.Duration {
	return 2*time.Second + returnHeightCount*options.BlockInterval
}

var partitionReturnScenario = definition{
	name: "partition-return", summary: "A validator that was cut off returns with 25,000 old votes, some in conflict",
	getLoadDuration: getReturnLoadDuration,
	execute:         (*run).runPartitionReturn,
}

// plantedVotes is what the returning validator holds, and what one other node holds.
type plantedVotes struct {
	returning, other []types.SignedStatement
	offenses         []offense
}

func (r *run) runPartitionReturn() error {
	faulty := r.chooseMinority(maxPlantingCount)
	honest := r.listOthers(faulty)
	// The others must be a quorum without it.
	returning := slices.MinFunc(honest, func(left, right int) int { return cmp.Compare(r.sumPower([]int{left}), r.sumPower([]int{right})) })
	r.branches = [][]int{append(slices.DeleteFunc(honest, func(index int) bool { return index == returning }), returning)}
	if err := r.cluster.PlanPartitions([][]string{{r.getName(returning)}}); err != nil {
		return err
	}
	if err := r.startCluster(faulty); err != nil {
		return err
	}
	if err := r.restrictLoad(r.listOthers([]int{returning})); err != nil {
		return err
	}
	baseline, err := r.runBaseline()
	if err != nil {
		return err
	}
	r.logf("cutting off %s for %v", r.getName(returning), r.PartitionDuration)
	healTime := time.Now().Add(r.PartitionDuration)
	if err := r.cluster.Partition(r.getName(returning)); err != nil {
		return err
	}
	planted, err := r.plantDuringPartition(returning, healTime)
	if err != nil {
		return err
	}
	disturbed, err := r.startLoad("return")
	if err != nil {
		return err
	}
	if err := cmp.Or(wait.ForDelay(r.ctx, time.Until(healTime)), r.checkReturn(returning, planted)); err != nil {
		return err
	}
	r.checkP99Rise(baseline, disturbed)
	return r.checkOffenseCount(r.getWitness(), len(planted.offenses))
}

// plantDuringPartition keeps the load up, so that there is real history to catch up with, and hands out
// the votes shortly before healTime.
func (r *run) plantDuringPartition(returning int, healTime time.Time) (*plantedVotes, error) {
	loadDuration := getReturnLoadDuration(&r.Options)
	for number := 1; number == 1 || time.Until(healTime) > loadDuration+loadDuration/2; number++ {
		if _, err := r.runLoad(fmt.Sprintf("partition%d", number)); err != nil {
			return nil, err
		}
	}
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return nil, err
	}
	planted, err := r.signOldVotes(returning, max(tip, oldVoteHeightCount))
	if err != nil {
		return nil, err
	}
	r.recordMeasurement("old_votes", float64(len(planted.returning)))
	startTime := time.Now()
	if err := cmp.Or(r.submitVotes(r.branches[0][1], planted.other...), r.submitVotes(returning, planted.returning...)); err != nil {
		return nil, err
	}
	r.logf("%s took %d votes in %v", r.getName(returning), len(planted.returning), time.Since(startTime).Round(time.Millisecond))
	// The other node forwards its divergent vote now, while the returning validator cannot hear it.
	return planted, wait.ForDelay(r.ctx, max(4*time.Second, time.Until(healTime)-loadDuration/4))
}

// signOldVotes returns everyone's real votes of the heights up to lastHeight, with forgeries and conflicts among them.
func (r *run) signOldVotes(returning int, lastHeight types.Height) (*plantedVotes, error) {
	planted, everyone := new(plantedVotes), r.listOthers(nil)
	next, err := r.getCommitProof(r.getWitness(), lastHeight+1)
	if err != nil {
		return nil, err
	}
	kinds := make([]int, len(r.faulty))
	for height := lastHeight; height > lastHeight-oldVoteHeightCount; height-- {
		proof, err := r.getCommitProof(r.getWitness(), height)
		if err != nil {
			return nil, err
		}
		offender := -1
		if rank := int(height) % len(r.faulty); kinds[rank] < conflictKindCount && proof.Commit.Signers.Contains(r.faulty[rank]) {
			offender = r.faulty[rank]
			r.plantConflict(planted, proof, offender, kinds[rank])
			kinds[rank]++
		}
		header, round := &proof.Header, proof.Commit.Round
		for _, statement := range []types.Statement{
			header.GetStatement(types.Prevote, round), header.GetStatement(types.Precommit, round), header.Context.GetConfirmStatement(&next.Header.Context),
		} {
			signatures := r.forger.signEach(statement, everyone)
			for _, signer := range everyone {
				vote := r.forger.aggregate(statement, signatures, []int{signer})
				switch choice := r.random.IntN(2 * badSignaturePeriod); {
				case signer == offender:
					continue
				case choice == 0:
					vote.Signature = signatures[(signer+1)%len(signatures)]
				case choice == 1:
					// This one would convict its signer, if its signature were not checked.
					vote.Statement = withValue(statement, 0)
				}
				planted.returning = append(planted.returning, vote)
			}
		}
		next = proof
	}
	r.random.Shuffle(len(planted.returning), func(left, right int) {
		planted.returning[left], planted.returning[right] = planted.returning[right], planted.returning[left]
	})
	if slices.Max(kinds) < conflictKindCount {
		return nil, fmt.Errorf("no faulty validator signed %d of the last %d commits that %s missed", conflictKindCount, oldVoteHeightCount, r.getName(returning))
	}
	return planted, nil
}

// The kinds of planted conflict.
const (
	// amongOldVotes is two votes that the returning validator holds.
	amongOldVotes = iota
	// withCertificate is one such vote and the height's commit certificate.
	withCertificate
	// withRemoteVote is one such vote and a single vote on another node, which agrees with the chain.
	withRemoteVote
	// withRemoteDivergence is the reverse, so the other node's forward is lost in the partition.
	withRemoteDivergence
	conflictKindCount
)

func (r *run) plantConflict(planted *plantedVotes, proof *verify.ProofFile, offender, kind int) {
	// No certificate holds a vote of the round after the commit.
	agreeing := proof.Header.GetStatement(types.Prevote, proof.Commit.Round+1)
	sign := func(statement types.Statement) types.SignedStatement { return r.forger.sign(statement, offender) }
	switch divergent := withValue(agreeing, 1); kind {
	case amongOldVotes:
		planted.returning = append(planted.returning, sign(agreeing), sign(divergent))
	case withCertificate:
		planted.returning = append(planted.returning, sign(withValue(proof.Header.GetStatement(types.Precommit, proof.Commit.Round), 1)))
	case withRemoteVote:
		planted.returning, planted.other = append(planted.returning, sign(divergent)), append(planted.other, sign(agreeing))
	case withRemoteDivergence:
		planted.returning, planted.other = append(planted.returning, sign(agreeing)), append(planted.other, sign(divergent))
	}
	planted.offenses = append(planted.offenses, r.declareOffense(offender, proof.GetHeight(), types.Equivocation))
}

// checkReturn heals the partition, and requires that every planted conflict is proved and committed in time.
func (r *run) checkReturn(returning int, planted *plantedVotes) error {
	witness := r.getWitness()
	tip, err := r.getHeight(witness)
	if err != nil {
		return err
	}
	lastSeenHeight, err := r.getHeight(returning)
	if err != nil {
		return err
	}
	r.logf("healing at height %d; %s is at height %d", tip, r.getName(returning), lastSeenHeight)
	healTime := time.Now()
	if err := r.cluster.Heal(); err != nil {
		return err
	}
	var missing []offense
	err = r.waitUntil("every planted conflict is proved", func() (bool, error) {
		heights, err := r.findCommitHeights(witness)
		missing = slices.DeleteFunc(slices.Clone(planted.offenses), func(identity offense) bool {
			_, isListed := heights[identity]
			return isListed
		})
		return len(missing) == 0 || time.Since(healTime) > 3*evidenceDeadline, err
	})
	if err != nil || len(missing) > 0 {
		return cmp.Or(err, fmt.Errorf("%d of %d planted conflicts were not proved: %+v", len(missing), len(planted.offenses), missing))
	}
	r.checkPromise("conflicts_proved_ms", toMilliseconds(time.Since(healTime)), toMilliseconds(evidenceDeadline))
	lastHeight, err := r.checkCommitted("planted_conflicts", witness, tip+1, planted.offenses)
	if err != nil {
		return err
	}
	if err := r.waitForHeight(returning, lastHeight); err != nil {
		return err
	}
	lostRoundCount, err := r.countLostRounds(witness, tip+2, tip+returnHeightCount)
	r.checkTarget("lost_rounds", float64(lostRoundCount), 0)
	return err
}
