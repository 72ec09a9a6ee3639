package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// No honest validator signs a false context, so these forks cannot be staged by a split. A faulty
// quorum takes part in the real chain, and signs the forged one beside it.

// lunaticEpochLength puts a cutoff to forge, and the removal of the culprits, within a short run.
const lunaticEpochLength = 12

var lunaticScenario = definition{
	name: "lunatic", summary: "A faulty quorum certifies a false state, and a validator set of its own",
	getLoadDuration: func(options *Options) time.Duration {
		return 3*time.Second + 3*lunaticEpochLength*options.BlockInterval
	},
	configure: func(init *devnet.InitOptions) { init.Parameters.EpochLength = lunaticEpochLength },
	execute:   (*run).runLunatic,
}

var forwardLunaticScenario = definition{
	name: "forward-lunatic", summary: "A faulty quorum certifies heights that the chain has not reached",
	getLoadDuration: func(options *Options) time.Duration { return 3*time.Second + 16*options.BlockInterval },
	execute:         (*run).runForwardLunatic,
}

// startForgery starts a cluster with a faulty quorum, under load, and returns its commit of height or a later one.
func (r *run) startForgery(height types.Height) (*verify.ProofFile, error) {
	if err := r.startCluster(r.chooseQuorum()); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.restrictLoad(r.branches[0]), r.waitForHeight(r.getWitness(), height)); err != nil {
		return nil, err
	}
	if _, err := r.startLoad("forgery"); err != nil {
		return nil, err
	}
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return nil, err
	}
	return r.getCommitProof(r.getWitness(), tip+2)
}

// declareForgery declares an offense of every faulty validator.
func (r *run) declareForgery(height types.Height, class types.EvidenceClass) {
	for _, index := range r.faulty {
		r.declareOffense(index, height, class)
	}
}

// runWhileStalled calls step while the faulty validators are frozen.
func (r *run) runWhileStalled(step func() error) error {
	if err := cmp.Or(r.cluster.Pause(r.getNames(r.faulty)...), r.waitUntilStalled(r.getWitness())); err != nil {
		return err
	}
	return cmp.Or(step(), r.cluster.Resume(r.getNames(r.faulty)...))
}

func (r *run) runLunatic() error {
	genuine, err := r.startForgery(lunaticEpochLength)
	if err != nil {
		return err
	}
	r.declareForgery(genuine.GetHeight(), types.Lunatic)
	falseState := r.forger.forgeCommit(genuine, r.faulty, func(header *types.Header) { header.Context.StateRoot = crypto.HashBytes([]byte("false state")) })
	forgedSet, err := r.forgeValidatorSet(genuine)
	if err != nil {
		return err
	}
	if err := cmp.Or(r.saveProof("commit-a", genuine), r.saveProof("commit-b", falseState), r.saveProof("commit-forged-set", forgedSet)); err != nil {
		return err
	}
	var verdict verify.Verdict
	if err := r.runWhileStalled(func() (err error) {
		if verdict, err = r.showFork("false_state", r.getWitness(), types.Lunatic, genuine, falseState); err == nil {
			_, err = r.showFork("stalled_forged_validator_set", r.branches[0][len(r.branches[0])-1], types.Lunatic, genuine, forgedSet)
		}
		return err
	}); err != nil {
		return err
	}
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	// The node is shown only the forged proof, and walks both epoch chains to the cutoff that differs.
	if err := r.showForkAndCheckCommit("forged_validator_set", types.Lunatic, forgedSet); err != nil {
		return err
	}
	convictionHeight, err := r.checkCommitted("false_state", r.getWitness(), tip+1, r.listVerdictOffenses(verdict))
	if err != nil {
		return err
	}
	return r.checkRemoval(convictionHeight)
}

// forgeValidatorSet returns a commit of genuine's height under a set of new keys, which the faulty
// quorum names in a forged copy of the last cutoff header.
func (r *run) forgeValidatorSet(genuine *verify.ProofFile) (*verify.ProofFile, error) {
	// The new keys take the names of honest validators, which no verdict may then print.
	impostors := &forger{chainID: r.forger.chainID}
	var members []types.Validator
	var signers []int
	for number, honest := range r.branches[0] {
		key, member := crypto.NewBLSPrivateKey(crypto.GenerateSeed()), *r.validators.GetValidator(honest)
		member.PublicKey, member.ProofOfPossession = key.GetPublicKey(), key.ProvePossession()
		members, impostors.keys, signers = append(members, member), append(impostors.keys, key), append(signers, number)
	}
	set, err := types.NewValidatorSet(members)
	if err != nil {
		return nil, err
	}
	last := len(genuine.EpochProofs) - 1
	r.declareForgery(genuine.EpochProofs[last].Header.Context.Height, types.Lunatic)
	cutoff := r.forger.forgeCommit(&verify.ProofFile{CommitProof: verify.CommitProof{Header: genuine.EpochProofs[last].Header}}, r.faulty,
		func(header *types.Header) { header.Context.NextValidatorsHash = set.GetHash() })
	forged := impostors.forgeCommit(genuine, signers, func(header *types.Header) { header.Context.ValidatorsHash = set.GetHash() })
	forged.EpochProofs = append(slices.Clone(genuine.EpochProofs[:last]), &types.EpochProof{Header: cutoff.Header, Commit: cutoff.Commit, NextValidators: set})
	return forged, nil
}

// checkRemoval requires that the culprits, and nobody else, leave the set at the next possible epoch.
func (r *run) checkRemoval(convictionHeight types.Height) error {
	length := r.anchor.GetEpochLength()
	epoch := length.GetEpoch(convictionHeight) + 1
	if convictionHeight >= length.GetCutoffHeight(epoch-1) {
		epoch++
	}
	proof, err := r.getCommitProof(r.getWitness(), length.GetFirstHeight(epoch)+1)
	if err != nil {
		return err
	}
	lightClient, err := proof.Verify(r.anchor)
	if err != nil {
		return err
	}
	heights, err := r.findCommitHeights(r.getWitness())
	if err != nil {
		return err
	}
	isConvicted := map[string]bool{}
	for identity, height := range heights {
		isConvicted[identity.validator] = isConvicted[identity.validator] || (height > 0 && height <= convictionHeight)
	}
	remaining := lightClient.GetCheckpoint().Validators
	for index, validator := range r.validators.GetValidators() {
		if _, isMember := remaining.FindPublicKey(validator.PublicKey); (isMember && isConvicted[validator.Name]) || (!isMember && !slices.Contains(r.faulty, index)) {
			r.failf("in epoch %d, membership of %s is %t, and its conviction by height %d is %t", epoch, validator.Name, isMember, convictionHeight, isConvicted[validator.Name])
		}
	}
	r.recordMeasurement("removed_validators", float64(r.ValidatorCount-remaining.GetCount()))
	return nil
}

func (r *run) runForwardLunatic() error {
	const leadHeights, leadIntervals = 1000, 5
	genuine, err := r.startForgery(1)
	if err != nil {
		return err
	}
	// The two forged headers also contradict each other.
	r.declareForgery(genuine.GetHeight(), types.ForwardLunatic)
	r.declareForgery(genuine.GetHeight()+leadHeights, types.Lunatic)
	forgeAhead := func(parentTime types.Time) *verify.ProofFile {
		return r.forger.forgeCommit(genuine, r.faulty, func(header *types.Header) {
			header.Context.Height += leadHeights
			header.Context.ParentTime, header.Payload.Time = parentTime, parentTime+1
		})
	}
	// This header contradicts nothing yet. The node must keep it until the chain's time has passed it.
	contradictionTime := time.Now().Add(leadIntervals * r.BlockInterval)
	response, err := r.submitProofs(r.getWitness(), forgeAhead(types.NewTime(contradictionTime)))
	if err != nil {
		return err
	}
	if response.DeferredCount != 1 {
		return fmt.Errorf("%s deferred %d proofs above its tip, expected 1", r.getName(r.getWitness()), response.DeferredCount)
	}
	if err := r.checkDeferredForgery(); err != nil {
		return err
	}
	outdated := forgeAhead(genuine.Header.Context.ParentTime)
	if err := cmp.Or(r.saveProof("commit-a", genuine), r.saveProof("commit-b", outdated)); err != nil {
		return err
	}
	return r.runWhileStalled(func() error {
		_, err := r.showFork("stalled_node", r.getWitness(), types.ForwardLunatic, genuine, outdated)
		return err
	})
}

// checkDeferredForgery waits for the witness to prove a fork by itself.
func (r *run) checkDeferredForgery() error {
	var found *verify.Verdict
	isJudged := map[string]bool{}
	err := r.waitUntil("the kept header becomes evidence", func() (bool, error) {
		cases, err := r.getServices(r.getWitness()).ListEvidence(r.ctx)
		for _, entry := range cases {
			if isJudged[entry.Id] || entry.CommittedHeight == 0 {
				continue
			}
			text, err := r.exportEvidence(r.getWitness(), entry.Id)
			if err != nil {
				return false, err
			}
			if isJudged[entry.Id] = true; r.judgeEvidence("evidence "+entry.Id, text).IsFork {
				verdict, err := r.saveEvidence("deferred", text)
				found = &verdict
				return true, err
			}
		}
		return false, cmp.Or(err, wait.ForDelay(r.ctx, r.BlockInterval/2))
	})
	if err != nil {
		return err
	}
	r.checkForkVerdict("deferred", *found, types.ForwardLunatic)
	_, err = r.checkCommitted("deferred", r.getWitness(), found.Height, r.listVerdictOffenses(*found))
	return err
}
