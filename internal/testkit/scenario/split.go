package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// forkRound is above the restart fence of a twin, and its proposer does not depend on who is absent.
	forkRound = 3
	// amnesiaRound is the next round whose block has batches.
	amnesiaRound = forkRound + 2
	// planLead is the first estimate of the time to compute and publish a plan.
	planLead = time.Second
	// planLeadHeights is the least distance from the tip to the height of a published plan, in which the nodes read it.
	planLeadHeights = 3
	// descendantCount is the number of heights that each branch builds in fork-descendants.
	descendantCount = 50
)

// getForkLoadDuration covers the lost rounds of the split, and the start of the twins.
func getForkLoadDuration(options *Options) time.Duration {
	return 8*time.Second + 12*options.BlockInterval + time.Duration(options.ValidatorCount)*50*time.Millisecond
}

var equivocationScenario = definition{
	name: "equivocation", summary: "Twinned keys make honest validators commit two blocks in one round",
	getLoadDuration: getForkLoadDuration,
	execute:         func(r *run) error { return r.runSplit(types.Equivocation) },
}

var amnesiaScenario = definition{
	name: "amnesia", summary: "Twinned keys make honest validators commit two blocks in different rounds",
	getLoadDuration: getForkLoadDuration,
	execute:         func(r *run) error { return r.runSplit(types.Amnesia) },
}

var forkDescendantsScenario = definition{
	name: "fork-descendants", summary: "Honest validators build 50 heights on each branch of a fork, across an epoch",
	getLoadDuration: func(options *Options) time.Duration {
		return getForkLoadDuration(options) + descendantCount*options.BlockInterval
	},
	configure: func(init *devnet.InitOptions) { init.Parameters.EpochLength = descendantCount - 10 },
	execute:   (*run).runForkDescendants,
}

// fork is two blocks that honest validators committed at one height, each with a receipt from it.
type fork struct {
	height   types.Height
	commits  [2]*verify.ProofFile
	receipts [2]*verify.ProofFile
}

// newView returns the schedule of height as it is while nobody is absent or excluded.
func (r *run) newView(height types.Height) *schedule.View {
	return &schedule.View{Context: types.Context{Height: height}, Validators: r.validators}
}

// getHighestTip returns the highest height that any validator has committed.
func (r *run) getHighestTip() (highest types.Height, err error) {
	for node := range r.ValidatorCount {
		tip, err := r.getHeight(node)
		if err != nil {
			return 0, err
		}
		highest = max(highest, tip)
	}
	return highest, nil
}

// newSplitPlan plans a fork of class at the first height from height on whose proposers suit it.
func (r *run) newSplitPlan(class types.EvidenceClass, height types.Height) (*splitPlan, error) {
	rounds := [2]types.Round{forkRound, forkRound}
	if class == types.Amnesia {
		rounds[0] = amnesiaRound
	}
	// Each side's proposer must hold that side's batch.
	for slices.Contains(r.branches[1], r.newView(height).GetProposer(rounds[0])) || !slices.Contains(r.faulty, r.newView(height).GetProposer(rounds[1])) {
		height++
	}
	batch, err := r.signTransfer("second-side", 1, height-2)
	if err != nil {
		return nil, err
	}
	// It fails for lack of funds, so the balances stay those that the load expects.
	firstSideBatch, err := r.signTransfer("first-side", types.MaxAmount, height-1)
	if err != nil {
		return nil, err
	}
	return &splitPlan{Height: height, SecondSide: r.branches[1], Rounds: rounds, FirstSideBatch: firstSideBatch.Bytes, SecondSideBatch: batch.Bytes}, nil
}

// publishSplit returns the height of a split that the nodes know before they reach it. The chain does not wait
// for this process, so a plan that is late is replaced. It has then only lost messages.
func (r *run) publishSplit(class types.EvidenceClass) (types.Height, error) {
	for lead := planLead; ; lead *= 2 {
		tip, err := r.getHighestTip()
		if err != nil {
			return 0, err
		}
		if split := r.plan.Split; split != nil && tip+planLeadHeights <= split.Height {
			return split.Height, nil
		}
		if r.plan.Split, err = r.newSplitPlan(class, tip+planLeadHeights+types.Height(lead/r.BlockInterval)); err != nil {
			return 0, err
		}
		r.logf("splitting the honest validators %d to %d at height %d; the tip is %d", len(r.branches[0]), len(r.branches[1]), r.plan.Split.Height, tip)
		if err := r.publishPlan(); err != nil {
			return 0, err
		}
	}
}

// stageFork splits the honest validators, under load, so that their commits form evidence of class.
func (r *run) stageFork(class types.EvidenceClass) (*fork, error) {
	faulty, sides := r.chooseSplit()
	r.branches = sides[:]
	if err := r.startCluster(faulty); err != nil {
		return nil, err
	}
	if err := r.restrictLoad(slices.Concat(sides[0], faulty)); err != nil {
		return nil, err
	}
	if _, err := r.startLoad("fork"); err != nil {
		return nil, err
	}
	height, err := r.publishSplit(class)
	if err != nil {
		return nil, err
	}
	for node := range r.ValidatorCount {
		if err := r.waitForHeight(node, height-1); err != nil {
			return nil, err
		}
	}
	r.plan.Split.IsDivided = true
	if err := cmp.Or(r.publishPlan(), r.waitForTwins()); err != nil {
		return nil, err
	}
	staged := &fork{height: height}
	if err := r.collectFork(staged); err != nil {
		return nil, err
	}
	r.logf("height %d was committed in round %d on one side and in round %d on the other", height, staged.commits[0].Commit.Round, staged.commits[1].Commit.Round)
	return staged, errors.Join(r.saveProof("commit-a", staged.commits[0]), r.saveProof("commit-b", staged.commits[1]),
		r.saveProof("receipt-a", staged.receipts[0]), r.saveProof("receipt-b", staged.receipts[1]))
}

func (r *run) waitForTwins() error {
	for _, validator := range r.faulty {
		if err := r.waitUntil("the twin of "+r.getName(validator)+" has caught up", func() (bool, error) {
			_, err := os.Stat(filepath.Join(r.cluster.GetHomeDirectory(r.getName(validator)), twinReadyName))
			return true, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// collectFork releases both sides, and reads their proofs.
func (r *run) collectFork(staged *fork) (err error) {
	var clients [2]*client.Client
	for side := range clients {
		if clients[side], err = r.newClient(r.branches[side]...); err != nil {
			return err
		}
		defer clients[side].Close()
	}
	r.plan.Split.IsReleased = true
	if err := r.publishPlan(); err != nil {
		return err
	}
	for side, sideClient := range clients {
		if staged.commits[side], err = r.getCommitProof(r.branches[side][0], staged.height); err != nil {
			return err
		}
		result, err := sideClient.GetTransferAt(r.ctx, types.Position{Height: staged.height})
		if err != nil {
			return fmt.Errorf("read the first transfer of height %d on side %d: %w", staged.height, side+1, err)
		}
		text, err := result.BuildReceiptFile()
		if err != nil {
			return err
		}
		if staged.receipts[side], err = verify.DecodeProofFile(text); err != nil {
			return err
		}
	}
	return nil
}

// signTransfer returns a batch that moves amount between two accounts of the workload.
func (r *run) signTransfer(reference string, amount types.Amount, checkedHeight types.Height) (*types.Bundle, error) {
	accounts, err := tablefile.ReadFile(filepath.Join(r.getWorkPath(workloadName), bench.AccountsFileName), tablefile.Options{}, tablefile.ReadAccounts)
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName))
	if err != nil {
		return nil, err
	}
	debit, credit := accounts[0], accounts[len(accounts)-1]
	firm, _ := config.Genesis.FindFirm(debit.Firm)
	key := config.Keys[slices.IndexFunc(config.Keys, func(key client.FirmKey) bool { return key.Firm == debit.Firm })].PrivateKey
	body := types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{{Firm: firm, Key: key.GetPublicKey()}},
		Transfers: []types.Transfer{{Debit: debit.ID, Credit: credit.ID, Amount: amount, Asset: debit.Asset, Reference: reference}},
	}
	home, err := r.loadFirmHome(config.Genesis, debit.Firm)
	if err != nil {
		return nil, err
	}
	return signAndAttest(&body, key, home)
}

func (r *run) runSplit(class types.EvidenceClass) error {
	staged, err := r.stageFork(class)
	if err != nil {
		return err
	}
	r.plan.Split.AreTwinsSilent = true
	if err := cmp.Or(r.publishPlan(), r.waitUntilStalled(r.branches[1][0])); err != nil {
		return err
	}
	if _, err := r.showFork("stalled_node", r.branches[1][0], class, staged.commits[:]...); err != nil {
		return err
	}
	if err := r.showForkAndCheckCommit("running_node", class, staged.commits[:]...); err != nil {
		return err
	}
	// Whatever the commits are, the confirm certificates of two receipts name a third.
	file, verdict := verify.CompareProofs(r.anchor, staged.receipts[0], staged.receipts[1])
	r.checkCulprits("the two receipts", verdict)
	if r.recordMeasurement("receipts_culprit_power", float64(verdict.CulpritPower)); file == nil || 3*verdict.CulpritPower < verdict.TotalPower {
		r.failf("the two receipts have verdict %s with power %d of %d, expected at least a third", verdict.Result, verdict.CulpritPower, verdict.TotalPower)
	}
	return nil
}

// showForkAndCheckCommit is commitFork for evidence of class.
func (r *run) showForkAndCheckCommit(name string, class types.EvidenceClass, proofs ...*verify.ProofFile) error {
	verdict, err := r.commitFork(name, proofs...)
	if err == nil {
		r.checkForkVerdict(name, verdict, class)
	}
	return err
}

// commitFork is submitFork on the witness, whose chain must then commit the evidence in time.
func (r *run) commitFork(name string, proofs ...*verify.ProofFile) (verify.Verdict, error) {
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return verify.Verdict{}, err
	}
	verdict, err := r.submitFork(name, r.getWitness(), proofs...)
	if err == nil {
		_, err = r.checkCommitted(name, r.getWitness(), tip+1, r.listVerdictOffenses(verdict))
	}
	return verdict, err
}

// waitUntilStalled returns once node has committed nothing for two block intervals.
func (r *run) waitUntilStalled(node int) error {
	var lastHeight types.Height
	var lastChange time.Time
	return r.waitUntil(r.getName(node)+" stalls", func() (bool, error) {
		height, err := r.getHeight(node)
		if height != lastHeight {
			lastHeight, lastChange = height, time.Now()
		}
		return time.Since(lastChange) > 2*r.BlockInterval, err
	})
}

func (r *run) runForkDescendants() error {
	r.plan.RecordsSignatures = true
	staged, err := r.stageFork(types.Equivocation)
	if err != nil {
		return err
	}
	var proofs [2][]*verify.ProofFile
	var branches [2][]*verify.Branch
	for side := range proofs {
		for height := staged.height; height <= staged.height+descendantCount; height++ {
			proof, err := r.getCommitProof(r.branches[side][0], height)
			if err != nil {
				return err
			}
			branch, err := proof.VerifyBranch(r.anchor)
			if err != nil {
				return fmt.Errorf("commit %d of side %d: %w", height, side+1, err)
			}
			proofs[side], branches[side] = append(proofs[side], proof), append(branches[side], branch)
		}
	}
	r.logf("both branches have %d further heights; comparing every pair", descendantCount)
	namingCount := 0
	for _, first := range branches[0] {
		for _, second := range branches[1] {
			_, verdict := verify.CompareBranches(first, second)
			r.checkCulprits(fmt.Sprintf("the pair of commits %d and %d", first.GetHeight(), second.GetHeight()), verdict)
			namingCount += min(len(verdict.Culprits), 1)
		}
	}
	r.recordMeasurement("commit_pairs_naming_only_faulty", float64(namingCount))
	pairCount, guiltyCount, err := r.checkSignedStatements()
	if err != nil {
		return err
	}
	if r.recordMeasurement("honest_statement_pairs", float64(pairCount)); guiltyCount != len(r.faulty) {
		r.failf("the audit found a contradiction of %d faulty validators, expected all %d", guiltyCount, len(r.faulty))
	}
	// Once the culprits leave the set, neither side is a quorum any more, so the load must end first.
	r.loads.Wait()
	return r.showDescendants(proofs)
}

// showLastDescendant shows the witness a commit of the second side. The node answers with the pair that names the most
// power, which may be forward_lunatic if one branch ran ahead of the other.
func (r *run) showLastDescendant(foreign *verify.ProofFile) error {
	const name = "last_descendant"
	verdict, err := r.commitFork(name, foreign)
	if err != nil {
		return err
	}
	expectedClass := types.Lunatic
	isInverted, err := r.hasTimeInversion(foreign)
	if isInverted && verdict.Class == types.ForwardLunatic.String() {
		expectedClass = types.ForwardLunatic
	}
	r.checkForkVerdict(name, verdict, expectedClass)
	return err
}

// hasTimeInversion compares the headers in foreign with the witness's cutoffs and its header of the same height. It
// reports whether, in some pair, the lower height has a parent time that is not lower.
func (r *run) hasTimeInversion(foreign *verify.ProofFile) (bool, error) {
	contexts := []types.Context{foreign.Header.Context}
	for _, proof := range foreign.EpochProofs {
		contexts = append(contexts, proof.Header.Context)
	}
	isInverted := func(lower, higher types.Context) bool {
		return lower.Height < higher.Height && lower.ParentTime >= higher.ParentTime
	}
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return false, err
	}
	for height, length := types.Height(1), r.anchor.GetEpochLength(); height <= tip; height++ {
		if height != foreign.GetHeight() && height != length.GetCutoffHeight(length.GetEpoch(height)) {
			continue
		}
		own, err := r.getCommitProof(r.getWitness(), height)
		if err != nil {
			return false, err
		}
		for _, other := range contexts {
			if isInverted(own.Header.Context, other) || isInverted(other, own.Header.Context) {
				return true, nil
			}
		}
	}
	return false, nil
}

// showDescendants shows headers that honest validators signed on one branch to the other.
func (r *run) showDescendants(proofs [2][]*verify.ProofFile) error {
	const stride = 10
	if err := r.showLastDescendant(proofs[1][descendantCount]); err != nil {
		return err
	}
	for side := range proofs {
		for offset := 0; offset < descendantCount; offset += stride {
			response, err := r.submitProofs(r.branches[side][0], proofs[1-side][offset])
			if err != nil {
				return err
			}
			if len(response.Cases) == 0 {
				r.failf("side %d returned no evidence for the other side's height %d", side+1, proofs[1-side][offset].GetHeight())
			}
			for _, entry := range response.Cases {
				r.judgeEvidence(fmt.Sprintf("evidence %s of side %d", entry.Id, side+1), entry.ProofFile)
			}
		}
	}
	return nil
}
