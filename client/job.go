package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// noHeightLimit is the covered height of an entry that needed no reference check.
	noHeightLimit types.Height = math.MaxUint64
	// maxCheckWindowTime bounds how long unchecked rows occupy the admission window, so that a firm without an index does not block the others.
	maxCheckWindowTime = time.Second
)

// job takes the entries of one linger period to their results: check, sign, deliver, and check
// again whatever did not execute. Each step owns its entries, and finishes them or hands them on.
type job struct {
	*Client
	// ctx ends at Options.Timeout or with the client.
	ctx       context.Context
	startTime time.Time
	steps     sync.WaitGroup

	mutex sync.Mutex
	// uncheckedRowCount rows occupy the admission window until their first check ends.
	uncheckedRowCount int
}

func (c *Client) runJob(entries []*entry) {
	ctx, cancel := context.WithTimeoutCause(c.lifetime, c.options.Timeout, ErrTimeout)
	defer cancel()
	if c.window.tryAcquireRows(countRows(entries)) {
		c.settleEntries(ctx, entries)
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	exempt, backlog := c.splitBacklog(entries)
	c.window.addRows(countRows(exempt))
	group.Go(func() { c.settleEntries(ctx, exempt) })
	if len(backlog) == 0 {
		return
	}
	if err := c.window.acquireRows(ctx, countRows(backlog)); err != nil {
		c.failEntries(StatusUnknown, fmt.Errorf("wait until entry nodes admit earlier rows: %w", err), backlog...)
		return
	}
	c.settleEntries(ctx, backlog)
}

// splitBacklog exempts from the wait for a full window the firms with the fewest pending rows, as many as have at most
// the window's idleRowCount together. So the backlog of one firm does not starve the others.
func (c *Client) splitBacklog(entries []*entry) (exempt, backlog []*entry) {
	rowCounts := make(map[*firm]int64, len(c.firms))
	for _, f := range c.firms {
		rowCounts[f] = f.pendingRowCount.Load()
	}
	hasBacklog, totalRowCount := map[*firm]bool{}, int64(0)
	for _, f := range slices.SortedFunc(maps.Keys(rowCounts), func(left, right *firm) int { return cmp.Compare(rowCounts[left], rowCounts[right]) }) {
		totalRowCount += rowCounts[f]
		hasBacklog[f] = totalRowCount > int64(c.window.idleRowCount)
	}
	for _, e := range entries {
		if slices.ContainsFunc(e.rows, func(r row) bool { return hasBacklog[r.firm] }) {
			backlog = append(backlog, e)
		} else {
			exempt = append(exempt, e)
		}
	}
	return exempt, backlog
}

// settleEntries returns once each of entries has its results. The caller has added their rows to the admission window.
func (c *Client) settleEntries(ctx context.Context, entries []*entry) {
	j := &job{Client: c, ctx: ctx, startTime: time.Now(), uncheckedRowCount: countRows(entries)}
	releaseAllRows := func() { j.releaseUncheckedRows(math.MaxInt) }
	timer := time.AfterFunc(maxCheckWindowTime, releaseAllRows)
	for _, e := range entries {
		e.recordEarlierUses()
	}
	j.checkEntries(entries)
	timer.Stop()
	releaseAllRows()
	j.steps.Wait()
}

func (j *job) releaseUncheckedRows(maxRowCount int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	rowCount := min(maxRowCount, j.uncheckedRowCount)
	j.uncheckedRowCount -= rowCount
	j.window.addRows(-rowCount)
}

// firmCheck is the reference check of one firm's rows.
type firmCheck struct {
	rows []*row
	// entries holds each entry with such a row once.
	entries       []*entry
	minHeight     types.Height
	coveredHeight types.Height
	err           error
}

// planChecks groups the rows by firm. It also returns the entries that need no check.
func (j *job) planChecks(entries []*entry) (checks map[*firm]*firmCheck, unchecked []*entry) {
	checks = map[*firm]*firmCheck{}
	verifiedHeight := j.chain.getHeight()
	for _, e := range entries {
		e.pendingCheckCount, e.coveredHeight = 0, noHeightLimit
		for index := range e.rows {
			row := &e.rows[index]
			if e.isNew || row.firm == nil {
				continue
			}
			check := checks[row.firm]
			if check == nil {
				check = new(firmCheck)
				checks[row.firm] = check
			}
			check.rows, check.minHeight = append(check.rows, row), max(check.minHeight, min(max(e.requiredHeight, e.currentHeight), verifiedHeight))
			if len(check.entries) == 0 || check.entries[len(check.entries)-1] != e {
				check.entries = append(check.entries, e)
				e.pendingCheckCount++
			}
		}
		if e.pendingCheckCount == 0 {
			unchecked = append(unchecked, e)
		}
	}
	return checks, unchecked
}

// checkEntries runs the firms' reference checks in parallel. Checked entries go on together, so that they
// share requests. They wait for a slow firm for one Linger, or an eighth of the time that they have already taken.
func (j *job) checkEntries(entries []*entry) {
	checks, checked := j.planChecks(entries)
	answers := make(chan *firmCheck, len(checks))
	for f, check := range checks {
		go func() {
			check.coveredHeight, check.err = j.checkReferences(j.ctx, f, check.rows, check.minHeight)
			answers <- check
		}()
	}
	var stragglerTimeout <-chan time.Time
	for remainingCount := len(checks); remainingCount > 0; {
		if stragglerTimeout == nil && len(checked) > 0 {
			stragglerTimeout = time.After(max(j.options.Linger, min(time.Since(j.startTime)/8, maxCheckBackoff)))
		}
		select {
		case check := <-answers:
			remainingCount--
			checked = check.appendCheckedEntries(checked)
		case <-stragglerTimeout:
			ready := checked
			j.steps.Go(func() { j.routeEntries(ready) })
			checked, stragglerTimeout = nil, nil
		}
	}
	j.routeEntries(checked)
}

// appendCheckedEntries applies the answer, and appends the entries that wait for no other firm.
func (f *firmCheck) appendCheckedEntries(checked []*entry) []*entry {
	for _, e := range f.entries {
		if e.coveredHeight = min(e.coveredHeight, f.coveredHeight); f.err != nil {
			e.checkErr = f.err
		}
		if e.pendingCheckCount--; e.pendingCheckCount == 0 {
			checked = append(checked, e)
		}
	}
	return checked
}

// routeEntries decides what follows from each entry's reference check. It refuses an entry only once the index
// has found its references unused through requiredHeight.
func (j *job) routeEntries(entries []*entry) {
	defer j.releaseUncheckedRows(countRows(entries))
	var used, undecided, unconfirmed []*entry
	unused := entries[:0]
	for _, e := range entries {
		switch {
		case e.checkErr != nil:
			// An earlier submission of the row may have executed, or may still.
			j.failEntries(StatusUnknown, e.checkErr, e)
		case e.hasUndecidedRow():
			undecided = append(undecided, e)
		case e.hasUsedReference() && e.coveredHeight < e.getLastUseHeight():
			// The index of another firm of the group has not reached the block that may hold its rows too.
			undecided = append(undecided, e)
		case !e.hasCurrentHeight && e.isRefusedWithUnusedRow():
			unconfirmed = append(unconfirmed, e)
		case e.hasUsedReference():
			used = append(used, e)
		case e.requiredHeight > 0 && e.coveredHeight == noHeightLimit:
			j.failEntries(StatusUnknown, errNoIndexAccess, e)
		case e.coveredHeight < e.requiredHeight && (!e.isReplaceable || e.refusal != nil):
			undecided = append(undecided, e)
		case e.refusal != nil:
			j.failEntries(StatusRefused, e.refusal, e)
		default:
			if err := e.checkReferenceDamage(); err != nil {
				j.failEntries(StatusRefused, err, e)
			} else {
				unused = append(unused, e)
			}
		}
	}
	if len(used) > 0 {
		j.window.recordAdmission(countRows(used)) // A repeated file needs a wide window too.
		j.steps.Go(func() { j.resolveUsedReferences(used) })
	}
	if len(unconfirmed) > 0 {
		j.steps.Go(func() { j.checkAtCurrentHeight(unconfirmed) })
	}
	j.checkLater(undecided, min(max(time.Since(j.startTime)/8, minRetryDelay), maxBackoff))
	if len(unused) > 0 {
		j.setWindowOccupancy(unused, true)
		j.signAndDeliver(unused)
	}
}

// checkAtCurrentHeight checks entries again. A stale "unused" suffices for signing, because the chain checks the later
// heights, but a refusal would hide a payment at those.
func (j *job) checkAtCurrentHeight(entries []*entry) {
	errorsByFirm := map[*firm]error{}
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		f := e.findUnusedRow().firm
		if _, isKnown := errorsByFirm[f]; !isKnown {
			errorsByFirm[f] = j.verifyCurrentCommit(j.ctx, f.Firm)
		}
		if err := errorsByFirm[f]; err != nil {
			j.failEntries(StatusUnknown, fmt.Errorf("get the current height, to check whether a refused row has paid: %w", err), e)
			return true
		}
		e.currentHeight, e.hasCurrentHeight = j.chain.getHeight(), true
		return false
	})
	j.checkEntries(entries)
}

// checkLater checks entries again after delay.
func (j *job) checkLater(entries []*entry, delay time.Duration) {
	if len(entries) == 0 {
		return
	}
	j.steps.Go(func() {
		if wait.ForDelay(j.ctx, delay) == nil {
			j.checkEntries(entries)
			return
		}
		for _, e := range entries {
			j.failEntries(StatusUnknown, joinCause(j.ctx, e.refusal), e)
		}
	})
}
