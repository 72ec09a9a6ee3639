package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The limits that the requirements promise.
const (
	evidenceDeadline = 10 * time.Second
	commitDeadline   = 20
)

const (
	// auditedNodeCount is the number of nodes of each branch whose evidence is audited in full.
	auditedNodeCount = 3
	// maxSavedCases bounds the committed evidence that a scenario without a fork saves.
	maxSavedCases = 64
)

// offense is an identity as the checker derives it from a case. A fork report has no validator.
type offense struct {
	validator string
	height    types.Height
	class     string
}

func (r *run) newOffense(validator string, height types.Height, class string) offense {
	if length := r.anchor.GetEpochLength(); class == types.ForwardLunatic.String() {
		height = length.GetFirstHeight(length.GetEpoch(height))
	}
	return offense{validator: validator, height: height, class: class}
}

func (r *run) listOffenses(entry *zuvarov1.EvidenceCase) (offenses []offense) {
	for _, culprit := range entry.Culprits {
		offenses = append(offenses, r.newOffense(culprit.Validator, types.Height(entry.Height), entry.Class))
	}
	if len(offenses) == 0 {
		return []offense{r.newOffense("", types.Height(entry.Height), entry.Class)}
	}
	return offenses
}

// judgeEvidence verifies a file offline, and fails unless it is evidence that names only offenses of faulty validators.
func (r *run) judgeEvidence(origin, text string) verify.Verdict {
	verdict := verify.CheckProofs(r.anchor, []byte(text))
	if verdict.Result != verify.CulpritsNamed && verdict.Result != verify.ForkUnattributed {
		r.failf("%s has verdict %s: %s", origin, verdict.Result, verdict.Reason)
	}
	r.checkCulprits(origin, verdict)
	return verdict
}

func (r *run) checkCulprits(origin string, verdict verify.Verdict) {
	for _, culprit := range verdict.Culprits {
		if index, isFound := r.validators.FindPublicKey(culprit.PublicKey); !isFound || !slices.Contains(r.faulty, index) || culprit.Validator != r.getName(index) {
			r.failf("%s names %s, which did not misbehave, for %s at height %d", origin, culprit.Validator, verdict.Class, verdict.Height)
		} else {
			r.checkDeclared(origin, r.newOffense(culprit.Validator, verdict.Height, verdict.Class))
		}
	}
	if verdict.IsFork && r.isUnderOneThird(r.faulty) {
		r.failf("%s proves a fork at height %d with under a third faulty", origin, verdict.Height)
	}
}

// declareOffense returns the offense that the faulty validator with index is about to commit.
func (r *run) declareOffense(index int, height types.Height, class types.EvidenceClass) offense {
	identity := r.newOffense(r.getName(index), height, class.String())
	r.declaredOffenses = append(r.declaredOffenses, identity)
	return identity
}

// checkDeclared fails unless the validator of identity has committed that offense. A twin can commit any from the split on.
func (r *run) checkDeclared(origin string, identity offense) {
	split := r.plan.Split
	isOfTwin := split != nil && identity.height >= r.newOffense("", split.Height, identity.class).height &&
		slices.Contains(r.getNames(r.faulty), identity.validator)
	if !isOfTwin && !slices.Contains(r.declaredOffenses, identity) {
		r.failf("%s names %s for %s at height %d, which it did not commit", origin, identity.validator, identity.class, identity.height)
	}
}

// saveEvidence is judgeEvidence for a file that also goes to the output directory.
func (r *run) saveEvidence(name, text string) (verify.Verdict, error) {
	path := EvidenceDirectoryName + "/" + name + ".json"
	verdict := r.judgeEvidence(path, text)
	r.report.Evidence = append(r.report.Evidence, EvidenceReport{path, verdict.Result, verdict.Class, verdict.Height, len(verdict.Culprits), verdict.CulpritPower})
	return verdict, r.writeOutput(path, []byte(text))
}

func (r *run) saveProof(name string, file *verify.ProofFile) error {
	return r.writeOutput(ProofDirectoryName+"/"+name+".json", file.Encode())
}

// checkForkVerdict fails unless verdict has class and, except for amnesia, names a third of the power.
func (r *run) checkForkVerdict(origin string, verdict verify.Verdict, class types.EvidenceClass) {
	switch {
	case verdict.Class != class.String() || !verdict.IsFork:
		r.failf("%s has verdict %s and class %q, expected a fork of class %s", origin, verdict.Result, verdict.Class, class)
	case class == types.Amnesia && (verdict.Result != verify.ForkUnattributed || len(verdict.Culprits) > 0):
		r.failf("%s names %d validators for amnesia", origin, len(verdict.Culprits))
	case class != types.Amnesia && 3*verdict.CulpritPower < verdict.TotalPower:
		r.failf("%s names power %d of %d, expected at least a third", origin, verdict.CulpritPower, verdict.TotalPower)
	}
}

// showFork is submitFork for evidence of class.
func (r *run) showFork(name string, node int, class types.EvidenceClass, proofs ...*verify.ProofFile) (verify.Verdict, error) {
	verdict, err := r.submitFork(name, node, proofs...)
	if err == nil {
		r.checkForkVerdict(name, verdict, class)
	}
	return verdict, err
}

// submitFork submits proofs to an honest node. It must answer in time with evidence, which is saved under name, and
// raise its alarm. The caller passes the verdict to checkForkVerdict.
func (r *run) submitFork(name string, node int, proofs ...*verify.ProofFile) (verify.Verdict, error) {
	startTime := time.Now()
	response, err := r.submitProofs(node, proofs...)
	if err != nil {
		return verify.Verdict{}, err
	}
	elapsed := time.Since(startTime)
	if len(response.Cases) == 0 {
		return verify.Verdict{}, fmt.Errorf("%s returned no evidence for %s", r.getName(node), name)
	}
	r.logf("%s answered with %s evidence in %v", r.getName(node), response.Cases[0].Class, elapsed.Round(time.Millisecond))
	r.checkPromise(name+"_ms", toMilliseconds(elapsed), toMilliseconds(evidenceDeadline))
	for _, entry := range response.Cases[1:] {
		r.judgeEvidence(fmt.Sprintf("evidence %s from %s", entry.Id, r.getName(node)), entry.ProofFile)
	}
	verdict, err := r.saveEvidence(name, response.Cases[0].ProofFile)
	if err != nil {
		return verdict, err
	}
	metrics, err := r.readMetrics(node)
	if err == nil && metrics[forkProofsMetric] == 0 {
		r.failf("%s raised no fork alarm", r.getName(node))
	}
	return verdict, err
}

func (r *run) listVerdictOffenses(verdict verify.Verdict) (offenses []offense) {
	for _, culprit := range verdict.Culprits {
		offenses = append(offenses, r.newOffense(culprit.Validator, verdict.Height, verdict.Class))
	}
	if len(offenses) == 0 {
		return []offense{r.newOffense("", verdict.Height, verdict.Class)}
	}
	return offenses
}

// findCommitHeights returns the offenses that node lists, each with the height that committed it, or 0.
func (r *run) findCommitHeights(node int) (map[offense]types.Height, error) {
	cases, err := r.getServices(node).ListEvidence(r.ctx)
	heights := map[offense]types.Height{}
	for _, entry := range cases {
		for _, identity := range r.listOffenses(entry) {
			if heights[identity] == 0 {
				heights[identity] = types.Height(entry.CommittedHeight)
			}
		}
	}
	return heights, err
}

// checkCommitted waits until node has committed all of expected. The last must be committed within the
// deadline after seenHeight, the height being decided when an honest node could first pass it on.
func (r *run) checkCommitted(name string, node int, seenHeight types.Height, expected []offense) (lastHeight types.Height, err error) {
	var missing []offense
	err = r.waitUntil(name+" is committed", func() (bool, error) {
		tip, err := r.getHeight(node)
		if err != nil {
			return false, err
		}
		heights, err := r.findCommitHeights(node)
		missing = slices.DeleteFunc(slices.Clone(expected), func(identity offense) bool {
			lastHeight = max(lastHeight, heights[identity])
			return heights[identity] > 0
		})
		if err == nil && len(missing) > 0 {
			err = wait.ForDelay(r.ctx, r.BlockInterval/2)
		}
		// The list can trail the tip by a moment.
		return len(missing) == 0 || tip > seenHeight+commitDeadline+2, err
	})
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("%s: %d of %d offenses are not committed %d heights after height %d, such as %+v", name, len(missing), len(expected), commitDeadline, seenHeight, missing[0])
	}
	if err != nil {
		return 0, err
	}
	r.logf("%s: %d identities committed by height %d", name, len(expected), lastHeight)
	r.checkPromise(name+"_commit_heights", float64(max(lastHeight, seenHeight)-seenHeight), commitDeadline)
	return lastHeight, nil
}

// checkPromises runs the checks that hold for every scenario, once the load has ended.
func (r *run) checkPromises() {
	r.loads.Wait()
	r.logf("auditing the honest nodes")
	for _, branch := range r.branches {
		if err := r.checkAgreement(branch); err != nil {
			r.failf("%v", err)
		}
		for _, node := range branch[:min(len(branch), auditedNodeCount)] {
			if err := r.auditEvidence(node); err != nil {
				r.failf("audit the evidence of %s: %v", r.getName(node), err)
			}
		}
	}
}

// checkAgreement requires that all of nodes run, reach the first one's height, and have its block there.
// A block hash covers the whole chain before it.
func (r *run) checkAgreement(nodes []int) error {
	height, err := r.getHeight(nodes[0])
	if err != nil {
		return err
	}
	// A stalled branch can have a last block that only some of its nodes hold.
	height = max(height, 2) - 1
	var expected types.Hash
	for _, node := range nodes {
		if r.cluster.GetPID(r.getName(node)) == 0 {
			return fmt.Errorf("honest validator %s has exited: %s", r.getName(node), r.cluster.ReadLogTail(r.getName(node)))
		}
		proof, err := r.getCommitProof(node, height)
		if err != nil {
			return err
		}
		if node == nodes[0] {
			expected = proof.Header.GetHash()
		} else if proof.Header.GetHash() != expected {
			return fmt.Errorf("%s and %s committed different blocks at height %d", r.getName(nodes[0]), r.getName(node), height)
		}
	}
	return nil
}

// auditEvidence verifies offline everything that node lists, and requires that each committed entry
// adds an identity.
func (r *run) auditEvidence(node int) error {
	var cases []*zuvarov1.EvidenceCase
	err := r.waitUntil("the evidence is listed", func() (_ bool, err error) {
		cases, err = r.getServices(node).ListEvidence(r.ctx)
		return true, err
	})
	if err != nil {
		return err
	}
	shouldSave, isCommitted := len(r.report.Evidence) == 0, map[offense]bool{}
	for number, entry := range cases {
		// Pending evidence can be replaced by other evidence of its identities before it is exported.
		if entry.State == "pending" {
			for _, identity := range r.listOffenses(entry)[:len(entry.Culprits)] {
				r.checkDeclared(fmt.Sprintf("pending evidence %s of %s", entry.Id, r.getName(node)), identity)
			}
			continue
		}
		text, err := r.exportEvidence(node, entry.Id)
		if err != nil {
			return err
		}
		var verdict verify.Verdict
		if !shouldSave || number >= maxSavedCases {
			verdict = r.judgeEvidence(fmt.Sprintf("evidence %s of %s", entry.Id, r.getName(node)), text)
		} else if verdict, err = r.saveEvidence(fmt.Sprintf("%03d-%s", number, entry.Class), text); err != nil {
			return err
		}
		if entry.CommittedHeight > 0 && !r.markCommitted(isCommitted, verdict) {
			r.failf("block %d commits %s at height %d again", entry.CommittedHeight, entry.Class, entry.Height)
		}
	}
	return nil
}

// markCommitted reports whether verdict adds an identity to isCommitted.
func (r *run) markCommitted(isCommitted map[offense]bool, verdict verify.Verdict) (isNew bool) {
	identities := r.listVerdictOffenses(verdict)
	if verdict.IsFork {
		identities = append(identities, r.newOffense("", verdict.Height, verdict.Class))
	}
	for _, identity := range identities {
		isNew, isCommitted[identity] = isNew || !isCommitted[identity], true
	}
	return isNew
}

// checkOffenseCount fails unless node's chain has counted exactly expectedCount offenses.
func (r *run) checkOffenseCount(node, expectedCount int) error {
	var count float64
	err := r.waitUntil("no evidence is pending", func() (bool, error) {
		metrics, err := r.readMetrics(node)
		count = metrics[committedOffensesMetric]
		return metrics[pendingMetric] == 0, err
	})
	if r.recordMeasurement("committed_offenses", count); err == nil && int(count) != expectedCount {
		r.failf("%s committed %.0f offenses, expected each of %d exactly once", r.getName(node), count, expectedCount)
	}
	return err
}
