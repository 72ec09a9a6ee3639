package verify

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxComparedCertificates bounds the certificates of one height and type with which the others are compared, so
// that the work is linear. One suffices to detect a fork; more find stronger evidence among three or more branches.
const maxComparedCertificates = 8

// disputedStatus replaces the status of an outcome from AuditReport.DisputedHeight on in AuditReport.StatusCounts.
const disputedStatus = "disputed"

// Audit checks many proof files and compares them with each other. It keeps each distinct certificate and
// each outcome, and no file. It is safe for concurrent use, and the order of the calls does not affect its report.
type Audit struct {
	anchor    *Anchor
	fileNames []string

	mutex         sync.Mutex
	verdictCounts map[Result]int
	failures      map[int]FailedFile
	// evidenceFiles holds the evidence files with a commit or confirm certificate, by file index.
	evidenceFiles map[int]checkedFile
	outcomes      []*provenOutcome // By file index; nil unless the file is a valid receipt.
	certificates  map[certificateKey]*auditedCertificate
	validatorSets map[types.Hash]*storedSet
	// Of branchCount verified blocks, historyBranchCount are in the history of the anchor's block.
	branchCount, historyBranchCount int
}

type certificateKey struct {
	statement      types.Statement
	validatorsHash types.Hash
}

// auditedCertificate is the certificate that the first of fileIndexes has for a statement.
type auditedCertificate struct {
	verifiedStatement
	firstFileIndex int
	fileIndexes    []int
}

// AuditReport is the result of an Audit. Files are in the order of NewAudit's fileNames.
type AuditReport struct {
	FileCount     int            `json:"file_count"`
	VerdictCounts map[Result]int `json:"verdict_counts"`
	// Basis is the weakest among the verified blocks.
	Basis *Basis `json:"basis"`
	// StatusCounts counts the outcomes of the valid receipts, without Copies. One from DisputedHeight on counts as "disputed",
	// and by its own status in DisputedCounts.
	StatusCounts   map[string]int `json:"status_counts"`
	DisputedCounts map[string]int `json:"disputed_counts"`
	// SettledAmounts sums the transfers that StatusCounts has as settled, as decimal strings of minor units.
	SettledAmounts map[types.Asset]string `json:"settled_amounts"`
	Copies         []CopiedFile           `json:"copies"`
	// EarlierStages are the waiting and pending receipts whose end is in Original. The counts omit them.
	EarlierStages []CopiedFile `json:"earlier_stages,omitempty"`
	// MissingLegCount counts the legs of settled groups and trades that no file has, and CyclePositionCount the settled positions
	// of cycles. SettledAmounts omits both.
	MissingLegCount    int `json:"missing_leg_count,omitempty"`
	CyclePositionCount int `json:"cycle_position_count,omitempty"`
	// Failures are the files that prove nothing.
	Failures []FailedFile `json:"failures"`
	// DisputedHeight is the lowest height whose block or results the files prove to have forked, or 0. Nothing is final from there on.
	DisputedHeight types.Height `json:"disputed_height,omitempty"`
	// Forks are the conflicts that prove it, in ascending order of height. Two branches can conflict at many. Fork is the first.
	Forks          []Fork                 `json:"forks"`
	Fork           *Fork                  `json:"fork,omitempty"`
	DoublePayments []AuditedDoublePayment `json:"double_payments"`
}

// CopiedFile is a receipt of the same outcome as the earlier file Original.
type CopiedFile struct {
	File     string `json:"file"`
	Original string `json:"original"`
}

// FailedFile is a file whose verdict has exit status 1.
type FailedFile struct {
	File    string `json:"file"`
	Verdict Result `json:"verdict"`
	Reason  string `json:"reason"`
}

// Fork is a height whose certificates contradict each other or later ones, or an evidence file that proves a fork. If it
// does so without another file, it is both Files.
type Fork struct {
	Height types.Height `json:"height"`
	// Files hold the strongest Evidence, and ConflictingFiles any of the contradictory certificates.
	Files            [2]string `json:"files"`
	ConflictingFiles []string  `json:"conflicting_files"`
	Evidence         Verdict   `json:"evidence"`
	// hasEvidenceFile says that one of Files is an evidence file, which CheckProofs does not accept in a pair.
	hasEvidenceFile bool
	disputedHeight  types.Height
}

// AuditedDoublePayment is a double payment with the further proof for its first and last payments.
type AuditedDoublePayment struct {
	*DoublePayment
	FurtherProof *FurtherProof `json:"further_proof,omitempty"`
}

// NewAudit returns an audit of fileNames. Give it an anchor with a caching scheme.
func NewAudit(anchor *Anchor, fileNames []string) *Audit {
	return &Audit{
		anchor: anchor, fileNames: fileNames, verdictCounts: map[Result]int{}, failures: map[int]FailedFile{}, evidenceFiles: map[int]checkedFile{},
		outcomes: make([]*provenOutcome, len(fileNames)), certificates: map[certificateKey]*auditedCertificate{},
		validatorSets: map[types.Hash]*storedSet{},
	}
}

// CheckFile returns the verdict for data, the content of fileNames[fileIndex]. Call it once for each file.
func (a *Audit) CheckFile(fileIndex int, data []byte) Verdict {
	checked := checkFile(a.anchor, data)
	verdict, fileName := checked.verdict, a.fileNames[fileIndex]
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.verdictCounts[verdict.Result]++
	if verdict.GetExitCode() != 0 {
		a.failures[fileIndex] = FailedFile{File: fileName, Verdict: verdict.Result, Reason: verdict.Reason}
	}
	if len(checked.evidenceCertificates) > 0 {
		a.evidenceFiles[fileIndex] = checked
	}
	if checked.branch != nil {
		a.addBranch(fileIndex, checked.branch)
	}
	if verdict.Outcome != nil {
		a.outcomes[fileIndex] = newProvenOutcome(checked.proofFile, fileName)
	}
	return verdict
}

// addBranch requires the mutex.
func (a *Audit) addBranch(fileIndex int, branch *Branch) {
	if a.branchCount++; a.anchor.isInHistory(branch) {
		a.historyBranchCount++
	}
	for _, certificate := range slices.Concat(branch.cutoffs, branch.finals) {
		a.addCertificate(fileIndex, certificate)
	}
}

// addCertificate copies what it keeps, so that the decoded file is freed. It requires the mutex.
func (a *Audit) addCertificate(fileIndex int, certificate *verifiedStatement) {
	key := certificateKey{certificate.Statement, certificate.validators.hash}
	if a.validatorSets[key.validatorsHash] == nil {
		a.validatorSets[key.validatorsHash] = certificate.validators
	}
	known := a.certificates[key]
	if known == nil {
		known = &auditedCertificate{firstFileIndex: len(a.fileNames)}
		a.certificates[key] = known
	}
	if known.fileIndexes = append(known.fileIndexes, fileIndex); fileIndex < known.firstFileIndex {
		known.firstFileIndex, known.verifiedStatement = fileIndex, *certificate
		known.validators, known.context = a.validatorSets[key.validatorsHash], new(*certificate.context)
	}
}

// BuildReport compares the files that have been checked.
func (a *Audit) BuildReport() *AuditReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	certificates := slices.SortedFunc(maps.Values(a.certificates), func(left, right *auditedCertificate) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), compareCertificates(left, right))
	})
	report := &AuditReport{
		FileCount: len(a.fileNames), VerdictCounts: maps.Clone(a.verdictCounts), Failures: []FailedFile{},
		Basis: a.anchor.getBasis(a.branchCount > 0 && a.historyBranchCount == a.branchCount),
		Forks: a.findForks(certificates), DoublePayments: []AuditedDoublePayment{},
	}
	for _, fileIndex := range slices.Sorted(maps.Keys(a.failures)) {
		report.Failures = append(report.Failures, a.failures[fileIndex])
	}
	for _, fileIndex := range slices.Sorted(maps.Keys(a.evidenceFiles)) {
		if fork := a.findEvidenceFork(fileIndex, certificates); fork != nil {
			report.Forks = append(report.Forks, *fork)
		}
	}
	slices.SortStableFunc(report.Forks, func(left, right Fork) int { return cmp.Compare(left.Height, right.Height) })
	if len(report.Forks) > 0 {
		report.Fork = &report.Forks[0]
		report.DisputedHeight = slices.MinFunc(report.Forks, func(left, right Fork) int { return cmp.Compare(left.disputedHeight, right.disputedHeight) }).disputedHeight
	}
	var outcomes []*provenOutcome
	outcomes, report.Copies = removeCopies(a.outcomes)
	report.sumOutcomes(report.removeEarlierStages(outcomes))
	for _, doublePayment := range findDoublePayments(a.anchor, outcomes) {
		payments := doublePayment.Payments
		report.DoublePayments = append(report.DoublePayments,
			AuditedDoublePayment{doublePayment, findFurtherProof(payments[0].Height, payments[len(payments)-1].Height)})
	}
	return report
}

// GetExitCode returns 0 if every file proves something and none conflicts with another, and otherwise 1.
func (r *AuditReport) GetExitCode() int {
	return min(len(r.Failures)+len(r.Forks)+len(r.DoublePayments), 1)
}

// findForks compares the certificates of each height with each other and with those of the next proven height, and
// those of a handover with the cutoffs up to the next handover. That misses no conflict: the rule of rising time is
// transitive, and a cutoff that denies a handover also denies every later one below it. A cutoff is also compared with
// the last handover of its own validator set, because only that pair need share signers.
func (a *Audit) findForks(sortedCertificates []*auditedCertificate) []Fork {
	certificatesByHeight := map[types.Height][]*auditedCertificate{}
	for _, certificate := range sortedCertificates {
		certificatesByHeight[certificate.Height] = append(certificatesByHeight[certificate.Height], certificate)
	}
	forks := []Fork{}
	heights := slices.Sorted(maps.Keys(certificatesByHeight))
	isCutoff := func(certificate *auditedCertificate) bool {
		return certificate.isCutoffPrecommit(a.anchor.GetEpochLength())
	}
	laterByHeight, handoverHeight := map[types.Height][]*auditedCertificate{}, types.Height(0)
	handoverHeightsBySet := map[types.Hash]types.Height{}
	for index, height := range heights {
		certificates := certificatesByHeight[height]
		if index > 0 {
			laterByHeight[heights[index-1]] = slices.Clip(certificates)
		}
		comparedHeights := map[types.Height]bool{}
		for _, certificate := range certificates {
			if isCutoff(certificate) {
				comparedHeights[handoverHeight], comparedHeights[handoverHeightsBySet[certificate.validators.hash]] = true, true
			}
		}
		for comparedHeight := range comparedHeights {
			if comparedHeight > 0 && comparedHeight != heights[index-1] {
				laterByHeight[comparedHeight] = append(laterByHeight[comparedHeight], certificates...)
			}
		}
		for _, certificate := range certificates {
			if isCutoff(certificate) && certificate.context.IsHandover() {
				handoverHeight, handoverHeightsBySet[certificate.validators.hash] = height, height
			}
		}
	}
	for _, height := range heights {
		if fork := a.findFork(certificatesByHeight[height], laterByHeight[height]); fork != nil {
			forks = append(forks, *fork)
		}
	}
	return forks
}

// compareCertificates orders the certificates of one height. One file has two precommits there only at a cutoff.
func compareCertificates(left, right *auditedCertificate) int {
	return cmp.Or(cmp.Compare(left.firstFileIndex, right.firstFileIndex), cmp.Compare(left.Type, right.Type), cmp.Compare(left.Round, right.Round),
		slices.Compare(left.ContextHash[:], right.ContextHash[:]), slices.Compare(left.ValueHash[:], right.ValueHash[:]))
}

// findFork returns the strongest conflict of one of certificates with a later one or with one of next, or nil.
func (a *Audit) findFork(certificates, next []*auditedCertificate) *Fork {
	search := forkSearch{audit: a, isConflicting: map[*auditedCertificate]bool{}}
	comparedCounts := map[types.StatementType]int{}
	for index, lower := range certificates {
		if comparedCounts[lower.Type]++; comparedCounts[lower.Type] > maxComparedCertificates {
			continue
		}
		for _, higher := range slices.Concat(certificates[index+1:], next) {
			search.considerPair(lower, higher)
		}
	}
	return search.finishFork()
}

// findEvidenceFork returns the fork that an evidence file proves, alone or with one of certificates, or nil.
func (a *Audit) findEvidenceFork(fileIndex int, certificates []*auditedCertificate) *Fork {
	search, evidence := forkSearch{audit: a, isConflicting: map[*auditedCertificate]bool{}}, a.evidenceFiles[fileIndex]
	for _, statement := range evidence.evidenceCertificates {
		own := &auditedCertificate{verifiedStatement: *statement, firstFileIndex: fileIndex, fileIndexes: []int{fileIndex}}
		for _, certificate := range certificates {
			if certificate.Height < own.Height {
				search.considerPair(certificate, own)
			} else {
				search.considerPair(own, certificate)
			}
		}
	}
	fork, verdict, name := search.finishFork(), evidence.verdict, a.fileNames[fileIndex]
	if verdict.IsFork {
		verdict.Culprits = append([]Culprit{}, verdict.Culprits...)
		fork = cmp.Or(fork, &Fork{ConflictingFiles: []string{name}, disputedHeight: verdict.Height})
		fork.disputedHeight = min(fork.disputedHeight, getDisputedHeight(verdict.Statements[0].Statement, verdict.Statements[1].Statement))
		fork.Height, fork.Files, fork.Evidence = verdict.Height, [2]string{name, name}, verdict
	}
	if fork != nil {
		fork.hasEvidenceFile = true
	}
	return fork
}

// forkSearch collects the conflicts of one Fork.
type forkSearch struct {
	audit          *Audit
	fork           *Fork
	best           judgment
	disputedHeight types.Height
	isConflicting  map[*auditedCertificate]bool
}

func (s *forkSearch) considerPair(lower, higher *auditedCertificate) {
	pair := judgePair(&lower.verifiedStatement, &higher.verifiedStatement, s.audit.anchor.GetEpochLength())
	if pair.result == NoConflict {
		return
	}
	s.isConflicting[lower], s.isConflicting[higher] = true, true
	s.disputedHeight = min(cmp.Or(s.disputedHeight, lower.Height), getDisputedHeight(lower.Statement, higher.Statement))
	if names := s.audit.fileNames; s.fork == nil || compareStrength(pair, s.best, types.MaxExactInteger) > 0 {
		s.best, s.fork = pair, &Fork{Height: lower.Height, Files: [2]string{names[lower.firstFileIndex], names[higher.firstFileIndex]}}
	}
}

// getDisputedHeight returns the lowest height that two conflicting certificates dispute. A context holds the hash and the results of its parent.
func getDisputedHeight(first, second types.Statement) types.Height {
	if first.Height == second.Height && first.ContextHash != second.ContextHash {
		return max(first.Height-1, 1)
	}
	return min(first.Height, second.Height)
}

// finishFork returns nil if no pair conflicts.
func (s *forkSearch) finishFork() *Fork {
	fork := s.fork
	if fork == nil {
		return nil
	}
	var fileIndexes []int
	for certificate := range s.isConflicting {
		fileIndexes = append(fileIndexes, certificate.fileIndexes...)
	}
	slices.Sort(fileIndexes)
	for _, fileIndex := range slices.Compact(fileIndexes) {
		fork.ConflictingFiles = append(fork.ConflictingFiles, s.audit.fileNames[fileIndex])
	}
	fork.Evidence, fork.disputedHeight = s.best.newVerdict(s.audit.anchor), s.disputedHeight
	if fork.Evidence.Culprits == nil {
		fork.Evidence.Culprits = []Culprit{}
	}
	return fork
}
