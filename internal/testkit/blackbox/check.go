package blackbox

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// checker holds what one Check derives from a record.
type checker struct {
	*Report
	record   *Record
	genesis  *types.Genesis
	anchor   *verify.Anchor
	powers   map[string]types.Power
	accounts map[types.AccountID]Account

	// references describes each submitted reference, by its number.
	references map[uint32]*referenceHistory
	// executions holds one acknowledged submission for each executed operation, in the total order.
	executions []*Submission
	// heights describes each height with an acknowledgement.
	heights map[types.Height]*acknowledgedHeight
	// progress orders the acknowledgements and reads in time.
	progress timeline
	// unseenCounts has the number of unresolved rows that each height executed. modelEndHeight is the first such height, or the maximum.
	unseenCounts   map[types.Height]int
	modelEndHeight types.Height
}

// Check compares a record and the audits of the same run with every promise. It returns an error only for
// input that is malformed or belongs to different chains.
func Check(record *Record, audits []*Audit) (*Report, error) {
	genesis, err := types.DecodeGenesis(record.GenesisFile)
	if err != nil {
		return nil, err
	}
	record, unansweredCount := fillMissingAnswers(record)
	c := &checker{
		Report: &Report{Violations: map[Promise]*Violations{}, Counts: map[string]int{"unanswered_submissions": unansweredCount}}, record: record, genesis: genesis,
		powers: map[string]types.Power{}, references: map[uint32]*referenceHistory{}, heights: map[types.Height]*acknowledgedHeight{},
	}
	if c.anchor, err = verify.NewGenesisAnchor(genesis, types.BLSScheme{}); err != nil {
		return nil, err
	}
	for _, validator := range genesis.Validators.GetValidators() {
		c.powers[validator.Name] = validator.Power
	}
	c.accounts = make(map[types.AccountID]Account, len(record.Accounts))
	for _, account := range record.Accounts {
		c.accounts[account.ID] = account
	}
	maps.Copy(c.Counts, record.FaultCounts)
	for _, count := range record.FalsifiedFields {
		c.Counts["falsified_fields"]++
		c.Counts["falsified_values"] += count
	}
	if err := c.validateInput(audits); err != nil {
		return nil, err
	}
	c.checkAnswers()
	c.checkOrder()
	c.attributeUnresolvedRows(audits)
	c.checkReceipts()
	c.checkReads()
	c.checkListings()
	c.checkModel()
	c.checkConservation()
	if err := c.checkSettlement(); err != nil {
		return nil, err
	}
	c.checkOutages()
	c.checkEvidence(c.checkDisks(audits), audits)
	c.measureRecovery(audits)
	c.checkRecoveryTimes()
	if len(c.executions) == 0 || len(record.Reads) == 0 || len(audits) == 0 {
		c.addViolation(CompleteRecord, "%d executions, %d reads and %d audits, expected some of each", len(c.executions), len(record.Reads), len(audits))
	}
	for _, description := range record.UnansweredReads {
		c.addViolation(AvailableReads, "a read after the last fault has no answer: %s", description)
	}
	return c.Report, nil
}

func (c *checker) validateInput(audits []*Audit) error {
	record := c.record
	for _, audit := range audits {
		if audit.ChainID != c.anchor.GetChainID() {
			return fmt.Errorf("audit %q is of chain %s, the record of chain %s", audit.Label, audit.ChainID, c.anchor.GetChainID())
		}
	}
	hasUnknownAsset := func(account Account) bool { return int(account.AssetIndex) >= len(record.AssetCodes) }
	if len(record.OpeningBalances) != len(record.Accounts) || slices.ContainsFunc(record.Accounts, hasUnknownAsset) {
		return fmt.Errorf("the record has %d opening balances for %d accounts, or an unknown asset", len(record.OpeningBalances), len(record.Accounts))
	}
	for index, submission := range record.Submissions {
		if len(submission.Rows) == 0 || len(submission.Answers) != len(submission.Rows) ||
			slices.ContainsFunc(submission.Rows, func(row Row) bool { return int(row.AssetIndex) >= len(record.AssetCodes) }) {
			return fmt.Errorf("submission %d has %d rows and %d answers, or an unknown asset", index, len(submission.Rows), len(submission.Answers))
		}
	}
	for _, receipt := range record.Receipts {
		if uint(receipt.SubmissionIndex) >= uint(len(record.Submissions)) || uint(receipt.RowIndex) >= uint(len(record.Submissions[receipt.SubmissionIndex].Rows)) {
			return fmt.Errorf("a receipt names row %d of submission %d, which does not exist", receipt.RowIndex, receipt.SubmissionIndex)
		}
	}
	return nil
}

// isQuorum does not use the product's threshold, which is under test.
func (c *checker) isQuorum(power types.Power) bool {
	return 3*power > 2*c.genesis.Validators.GetTotalPower()
}

func (c *checker) sumPower(names map[string]bool) (power types.Power) {
	for name := range names {
		power += c.powers[name]
	}
	return power
}
