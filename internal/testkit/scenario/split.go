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
	// planLead is the time for a new plan to reach every node before the height that it names.
	planLead = time.Second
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

// getPlanHeight returns the first height that a plan published now can still affect everywhere.
func (r *run) getPlanHeight() (types.Height, error) {
	tip, err := r.getHeight(r.getWitness())
	return tip + 3 + types.Height(planLead/r.BlockInterval), err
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
	height, err := r.getPlanHeight()
	if err != nil {
		return nil, err
	}
	// Both sides need the proposer of forkRound. For amnesia, the first side must decide before it.
	for !slices.Contains(faulty, r.newView(height).GetProposer(forkRound)) || slices.Contains(sides[1], r.newView(height).GetProposer(0)) {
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
	r.plan.Split = &splitPlan{
		Height: height, SecondSide: sides[1], FirstSideBatch: firstSideBatch.Bytes, SecondSideBatch: batch.Bytes, FirstRounds: [2]types.Round{forkRound, forkRound},
	}
	if class == types.Amnesia {
		r.plan.Split.FirstRounds[0] = 0
	}
	r.logf("splitting the honest validators %d to %d at height %d", len(sides[0]), len(sides[1]), height)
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

// collectFork releases the second side, and reads both sides' proofs.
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
func (r *run) signTransfer(reference string, amount types.Amount, checkedHeight types.Height) (*types.Batch, error) {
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

// showForkAndCheckCommit is showFork on the witness, whose chain must then commit the evidence in time.
func (r *run) showForkAndCheckCommit(name string, class types.EvidenceClass, proofs ...*verify.ProofFile) error {
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	verdict, err := r.showFork(name, r.getWitness(), class, proofs...)
	if err == nil {
		_, err = r.checkCommitted(name, r.getWitness(), tip+1, r.listVerdictOffenses(verdict))
	}
	return err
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

// showDescendants shows headers that honest validators signed on one branch to the other.
func (r *run) showDescendants(proofs [2][]*verify.ProofFile) error {
	const stride = 10
	if err := r.showForkAndCheckCommit("last_descendant", types.Lunatic, proofs[1][descendantCount]); err != nil {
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
