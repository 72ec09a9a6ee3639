package referencetable

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	testDirectory = "references"
	testFirmCount = 2
)

// testLimits make a few pages pass through every kind of table and merge.
var testLimits = limits{
	maxRecentCount: 1500, maxFilterBytes: 6000, chunkPageCount: 1, maxFanIn: 3, segmentSize: 3 * pageSize,
	importPause: time.Nanosecond, confirmTimeout: time.Minute, catchUpTimeout: time.Minute,
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type modelUse struct {
	query    types.ReferenceQuery
	position types.Position
}

type firmForm struct {
	firm types.FirmID
	form string
}

// testChain is a chain with a plain map of its uses, which it reads from the outcomes.
type testChain struct {
	*chaintest.Fixture
	t       testing.TB
	random  *rand.Rand
	state   *chain.State
	store   *store.Store
	history *history.History
	results []*chain.Result
	uses    map[firmForm][]modelUse
	// queries has a sample of each firm's uses, and variants of those.
	queries   [testFirmCount][]types.ReferenceQuery
	rowPrefix string
	// onCommit, if set, gets each result.
	onCommit func(*chain.Result)
}

func newTestChain(t testing.TB, protocol types.ProtocolVersion) *testChain {
	parameters := types.NewDefaultParameters()
	parameters.ReferenceWindow = 4
	c := &testChain{
		Fixture: chaintest.NewFixture(chaintest.Options{Parameters: parameters, Protocol: protocol}), t: t, random: rand.New(rand.NewPCG(1, 2)),
		store: chaintest.Must(store.Open(crashfs.New(), "data", store.Options{})), uses: map[firmForm][]modelUse{}, rowPrefix: "row-",
	}
	c.state, c.history = c.NewState(), history.New(history.Config{Store: c.store.GetFullHistory()})
	return c
}

func (c *testChain) getHeight() types.Height { return c.state.GetView().GetHeight() - 1 }

func (c *testChain) commitBatches(batches ...*types.Batch) {
	c.addResults(chaintest.CommitBatches(c.state, batches...))
}

func (c *testChain) addResults(results ...*chain.Result) {
	for _, result := range results {
		certificate := chaintest.SignStatement(result.View, result.Block.Header.GetStatement(types.Precommit, 0), 0, 1, 2).GetCertificate()
		commit := store.Commit{Header: result.Block.Header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode()}
		requireNoError(c.t, errors.Join(c.store.AppendBlock(result.Block), c.store.AppendCommit(commit)))
		c.history.HandleCommit(result, certificate)
		for index, outcome := range result.Results.GetOutcomes() {
			c.addUse(outcome, types.Position{Height: result.Block.GetHeight(), Index: uint32(index)})
		}
		for index, outcome := range result.Results.GetPendingRows() {
			c.addUse(outcome, types.Position{Height: result.Block.GetHeight(), Index: uint32(index)})
		}
		if c.results = append(c.results, result); c.onCommit != nil {
			c.onCommit(result)
		}
	}
}

func (c *testChain) addUse(outcome *types.Outcome, position types.Position) {
	query := outcome.GetReferenceQuery()
	if !outcome.Status.UsesReference() || outcome.Firm >= testFirmCount {
		return
	}
	for _, form := range lookalike.ListFoldedForms(query.Reference) {
		c.uses[firmForm{outcome.Firm, form}] = append(c.uses[firmForm{outcome.Firm, form}], modelUse{query, position})
	}
	if !strings.HasPrefix(query.Reference, c.rowPrefix) || position.Index%300 == 0 {
		respelled := strings.ToUpper(strings.ReplaceAll(query.Reference, "ø", "o"))
		c.queries[outcome.Firm] = append(c.queries[outcome.Firm], query, types.ReferenceQuery{Reference: query.Reference},
			types.ReferenceQuery{Reference: respelled, Terms: query.Terms}, types.ReferenceQuery{Reference: respelled},
			// These terms have the same tag, so only the block tells them apart.
			types.ReferenceQuery{Reference: respelled, Terms: query.Terms ^ 1<<10}, types.ReferenceQuery{Reference: query.Reference + "x", Terms: query.Terms})
	}
}

// findExpectedUse applies the rule of docs/references.md to the heights up to lastHeight.
func (c *testChain) findExpectedUse(firm types.FirmID, query types.ReferenceQuery, lastHeight types.Height) types.Position {
	var identical, lookalikes []types.Position
	for _, form := range lookalike.ListFoldedForms(query.Reference) {
		for _, use := range c.uses[firmForm{firm, form}] {
			if use.position.Height <= lastHeight && use.query.Reference == query.Reference {
				identical = append(identical, use.position)
			} else if use.position.Height <= lastHeight && query.IsDuplicateOf(use.query) {
				lookalikes = append(lookalikes, use.position)
			}
		}
	}
	for _, positions := range [][]types.Position{identical, lookalikes} {
		if len(positions) > 0 {
			return slices.MinFunc(positions, types.Position.Compare)
		}
	}
	return types.Position{}
}

func newPost(amount types.Amount) *action.PostGroup {
	return &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: amount, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: amount + 1, Asset: chaintest.USD},
	}}
}

// commitHeights commits blocks with rowCount rows of firm 0, fewer of firm 1, lookalikes, repeats, and groups at each stage.
func (c *testChain) commitHeights(heightCount, rowCount int) {
	signers := chaintest.GetSigners(0, 1)
	for range heightCount {
		height := c.getHeight()
		var batches []*types.Batch
		for firm := range types.FirmID(testFirmCount) {
			newTransfer := func(reference string) types.Transfer {
				return chaintest.NewTransfer(types.AccountID(firm), 2, types.Amount(2000+c.random.IntN(3)), reference)
			}
			transfers := []types.Transfer{newTransfer(fmt.Sprint("lø-", height)), newTransfer(strings.Repeat("0", c.random.IntN(6)) + "123")}
			for row := range rowCount >> (3 * firm) {
				transfers = append(transfers, newTransfer(fmt.Sprint(c.rowPrefix, height, "-", row)))
			}
			transfers = slices.Insert(transfers, 2, transfers[0])
			for chunk := range slices.Chunk(transfers, 1000) {
				batches = append(batches, c.SignTransfers(firm, height, chunk...))
			}
		}
		reference, firstHeight := fmt.Sprint("trade-", height/2), height/2*2
		switch post := newPost(types.Amount(height/2 + 1)); {
		case height == firstHeight:
			ownPost := &action.PostGroup{Deadline: post.Deadline, Rows: post.Rows[:1]}
			batches = append(batches, c.SignAction(signers[0], height, reference, post), c.SignAction(signers[0], height, "own-"+reference, ownPost))
		case height%6 == 1:
			batches = append(batches, c.SignAction(signers[1], height, "approve-"+reference, &action.ApproveGroup{Group: post.GetID(0, reference)}))
		case height%6 == 3:
			batches = append(batches, c.SignAction(signers[0], height, "undo-"+reference, &action.WithdrawGroup{Group: post.GetID(0, reference)}))
		}
		c.commitBatches(batches...)
	}
}

func (c *testChain) getConfig(disk *crashfs.FS) Config {
	return Config{
		FS: disk, Directory: testDirectory, Store: c.store, State: c.state, History: c.history, Scope: Scope{ExtraFirms: []types.FirmID{0, 1}}, limits: testLimits,
	}
}

// compareAnswers fails the test at any answer that differs from the map within its coverage. It returns the lowest coverage,
// which is 0 after an error.
func (c *testChain) compareAnswers(tables *Tables) types.Height {
	c.t.Helper()
	lowestHeight := c.getHeight()
	for firm, queries := range c.queries {
		found, err := tables.FindCandidates(context.Background(), types.FirmID(firm), queries)
		if err != nil {
			lowestHeight = 0
			continue
		}
		for index, actual := range tables.ConfirmUses(context.Background(), found, nil) {
			expected := c.findExpectedUse(types.FirmID(firm), queries[index], found.CoveredHeight)
			if actual.Position != expected && (actual.Height <= found.CoveredHeight || !c.isUse(queries[index], actual.Position)) || actual.IsUnconfirmed {
				c.t.Fatalf("%+v of firm %d has the use %+v up to height %d, expected %v", queries[index], firm, actual, found.CoveredHeight, expected)
			}
		}
		lowestHeight = min(lowestHeight, found.CoveredHeight)
	}
	return lowestHeight
}

func (c *testChain) isUse(query types.ReferenceQuery, position types.Position) bool {
	return query.IsUsedBy(new(c.results[position.Height-1].Results.GetOutcome(int(position.Index))))
}

// steppedTables runs the steps of the workers in turn, so that a test is deterministic.
type steppedTables struct {
	follower
	disk *crashfs.FS
	// skipsRebuild stands for blocks that are out of reach.
	skipsRebuild bool
}

func openSteppedTables(config Config) (*steppedTables, error) {
	s := &steppedTables{follower: follower{Tables: newTables(config)}, disk: config.FS.(*crashfs.FS)}
	return s, s.loadManifest()
}

// runSteps runs the workers until none has anything to do, and returns the errors of that last round.
func (s *steppedTables) runSteps() (err error) {
	ctx := context.Background()
	s.settledHeight = closedHeight
	steps := []func() (bool, error){
		func() (bool, error) { return s.catchUp(ctx) },
		func() (bool, error) { return s.runIndexing(ctx, new(sortBuffers)) },
		func() (bool, error) { return s.runMerge(ctx, 0) },
	}
	if !s.skipsRebuild {
		steps = append(steps, func() (bool, error) { return s.runRebuild(ctx, new(appendBuffers)) })
	}
	for idleRoundCount := 0; idleRoundCount < 2; idleRoundCount++ {
		err = nil
		for _, step := range steps {
			isChanged, stepErr := step()
			if err = errors.Join(err, stepErr); isChanged {
				idleRoundCount = -1
			}
		}
	}
	return err
}

func (c *testChain) openCompleteTables(disk *crashfs.FS) *steppedTables {
	c.t.Helper()
	tables, err := openSteppedTables(c.getConfig(disk))
	requireNoError(c.t, err)
	c.requireComplete(tables)
	return tables
}

func (c *testChain) requireComplete(tables *steppedTables) {
	c.t.Helper()
	requireNoError(c.t, tables.runSteps())
	if height := c.compareAnswers(tables.Tables); height != c.getHeight() {
		c.t.Fatalf("coverage is %d, expected %d; gaps are %v", height, c.getHeight(), tables.ListGaps())
	}
}

// openWipedTables returns tables with a gap over each whole log of protocol 4, as after a snapshot.
func (c *testChain) openWipedTables(disk *crashfs.FS) (*steppedTables, error) {
	config := c.getConfig(disk)
	config.Store = chaintest.Must(store.Open(crashfs.New(), "data", store.Options{}))
	requireNoError(c.t, config.Store.ResetTip(*chaintest.Must(c.store.ReadCommit(c.getHeight()))))
	tables, err := openSteppedTables(config)
	if err != nil {
		return nil, err
	}
	return tables, tables.runSteps()
}

// importLastPages fills the last pageCount pages of each gap from source. It reports whether there was a gap.
func importLastPages(tables, source *Tables, pageCount int64) (hadGap bool, err error) {
	gaps := tables.ListGaps()
	for _, missing := range gaps {
		start := max((missing.End-1)/pageSize-pageCount+1, 0) * pageSize
		err = errors.Join(err, tables.ImportShard(missing.Log, start, chaintest.Must(source.ReadShard(missing.Log, start, missing.End))))
	}
	return len(gaps) > 0, err
}

func (s *steppedTables) importAll(source *Tables) (err error) {
	for hadGap := true; hadGap && err == nil; {
		if hadGap, err = importLastPages(s.Tables, source, 2); err == nil {
			err = errors.Join(s.runSteps(), s.saveManifest())
		}
	}
	return err
}

var firstLog = referencelog.ID{Firm: 0}
