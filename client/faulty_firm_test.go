package client_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In these tests the client signs for firm 0, and firm 1 is faulty. Each client orders the other firms'
// nodes at random, so a test uses trialCount clients.
const trialCount = 6

// commitForgedCopy commits the rows of batch with status, as a proposer can with a copy that has another signer.
func (n *fakeNode) commitForgedCopy(batch *types.Batch, status types.Status) *types.Batch {
	forged, leaves := types.Batch{BatchBody: batch.BatchBody, ID: batch.ID, Bytes: batch.Bytes}, getLeaves(batch)
	forged.ID = crypto.HashBytes(batch.ID[:])
	for index := range leaves {
		leaves[index].Status = status
	}
	n.update(func() {
		n.chain.AppendBlock(leaves...)
		n.positions[forged.ID] = types.Position{Height: n.chain.GetHeight()}
	})
	return &forged
}

// addFaultyNodes gives firm 1 three nodes with faults.
func (f *fixture) addFaultyNodes(config *client.Config, faults nodeFaults) {
	f.setFaults(faults, 1)
	for range 2 {
		node, endpoint := newFakeNode(f.t, f.fakeChain), config.Endpoints[1]
		node.faults.Store(&faults)
		endpoint.URL = node.server.URL
		config.Endpoints = append(config.Endpoints, endpoint)
	}
}

// settleBeforeWindow settles row, and waits until the chain has forgotten its reference.
func (f *fixture) settleBeforeWindow(row client.Transfer) []client.Result {
	results := f.settle(f.newClient(0), row)
	f.waitForBlocks(shortWindow + 1)
	return results
}

func newFalseUse(position types.Position) nodeFaults {
	return nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.UsedReferences = []*zuvarov1.UsedReference{{Position: newPosition(position)}}
	}}
}

func newFalseCoverage(height uint64) nodeFaults {
	return nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.CoveredRange.LastHeight, response.UsedReferences = height, nil
	}}
}

func TestFaultyIndexNeitherChangesNorBlocksAResult(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, getFaults := range map[string]func(otherUse types.Position) nodeFaults{
		"hidden use":          func(types.Position) nodeFaults { return nodeFaults{hidesUses: true} },
		"use of another row":  newFalseUse,
		"use at a free index": func(types.Position) nodeFaults { return newFalseUse(types.Position{Height: 1, Index: 9}) },
		"use in the future":   func(types.Position) nodeFaults { return newFalseUse(types.Position{Height: 1 << 40}) },
		"coverage of 1":       func(types.Position) nodeFaults { return newFalseCoverage(1) },
		"coverage too high":   func(types.Position) nodeFaults { return newFalseCoverage(1 << 40) },
		"maximum coverage":    func(types.Position) nodeFaults { return newFalseCoverage(math.MaxUint64) },
		"invalid credential": func(types.Position) nodeFaults {
			return nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL}
		},
		"not found": func(types.Position) nodeFaults {
			return nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND}
		},
		"silence": func(types.Position) nodeFaults { return nodeFaults{isPaused: true} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, shortWindow)
			other := f.settle(f.newClient(0), newRow(0, "other", 1))[0]
			first, config := f.settleBeforeWindow(newRow(0, "paid", 1)), f.newConfig(0)
			f.nodes[0].kill()
			f.addFaultyNodes(&config, getFaults(types.Position{Height: other.Height, Index: other.Index}))
			for trial := range trialCount {
				f.requireSamePositions(first, f.settle(f.openClient(config, client.Options{}), newRow(0, "paid", 1)))
				f.requireStatus(client.StatusSettled, f.settle(f.openClient(config, client.Options{}), newRow(0, fmt.Sprint("new-", trial), 1))...)
			}
		})
	}
}

func TestSlowOwnIndexIsAwaitedIfOneOtherFirmAnswers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	first, config := f.settleBeforeWindow(newRow(0, "paid", 1)), f.newConfig(0)
	config.Endpoints[2].TrustedBy, config.Endpoints[3].TrustedBy = nil, nil
	f.addFaultyNodes(&config, nodeFaults{hidesUses: true})
	f.setFaults(nodeFaults{checkDelay: 150 * time.Millisecond}, 0)
	for range trialCount {
		f.requireSamePositions(first, f.settle(f.openClient(config, client.Options{}), newRow(0, "paid", 1)))
	}
}

func TestNothingIsSignedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fixture, *client.Config){
		"three nodes of one firm": func(f *fixture, config *client.Config) {
			f.addFaultyNodes(config, nodeFaults{hidesUses: true})
			f.nodes[2].kill()
		},
		"second node without a firm":  func(f *fixture, config *client.Config) { config.Endpoints[2].Firm = "" },
		"two of three required firms": func(_ *fixture, config *client.Config) { config.MinOtherFirms = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			config := f.newConfig(0)
			f.nodes[0].kill()
			f.nodes[3].kill()
			prepare(f, &config)
			c := f.openClient(config, client.Options{Timeout: time.Second})
			result := f.settle(c, newRow(0, "a", 1))[0]
			if f.requireStatus(client.StatusUnknown, result); !strings.Contains(result.Err.Error(), "no quorum") || c.GetStatistics().SignatureCount > 0 {
				t.Errorf("error is %v after %d signatures, expected no quorum and none", result.Err, c.GetStatistics().SignatureCount)
			}
		})
	}
}

func TestConfigThatCannotReachAQuorumFailsAtOnce(t *testing.T) {
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.Endpoints = config.Endpoints[1:2]
	result := f.settle(f.openClient(config, client.Options{}), newRow(0, "a", 1))[0]
	if f.requireStatus(client.StatusUnknown, result); !errors.Is(result.Err, client.ErrNoQuorum) || errors.Is(result.Err, client.ErrTimeout) {
		t.Errorf("error is %v, expected ErrNoQuorum before the timeout", result.Err)
	}
	config.Endpoints[0].IsOwn = true
	f.requireStatus(client.StatusSettled, f.settle(f.openClient(config, client.Options{}), newRow(0, "a", 1))...)
	config.MinOtherFirms = 1
	if _, err := client.New(config, client.Options{}); err == nil || !strings.Contains(err.Error(), "min_other_firms") {
		t.Errorf("error for min_other_firms = 1 is %v", err)
	}
}

func TestReceiptDecidesAUsedReferenceWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	first := f.settleBeforeWindow(newRow(0, "paid", 1))
	f.setFaults(nodeFaults{isPaused: true}, 0)
	f.setFaults(nodeFaults{hidesUses: true}, 1)
	f.nodes[3].kill()
	f.requireSamePositions(first, f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 10 * time.Second}), newRow(0, "paid", 1)))

	f.nodes[0].kill()
	f.nodes[1].kill()
	c, answered := f.newClient(0), make(chan []client.Result, 1)
	unused := f.submitEach(c, newRows(0, "unused-", 1))
	if err := c.Submit(t.Context(), []client.Transfer{newRow(0, "paid", 1)}, func(results []client.Result) { answered <- results }); err != nil {
		t.Fatal(err)
	}
	f.requireSamePositions(first, <-answered)
	if err := c.Close(); err != nil || c.GetStatistics().SignatureCount > 0 {
		t.Errorf("Close returned %v after %d signatures", err, c.GetStatistics().SignatureCount)
	}
	f.requireStatus(client.StatusUnknown, unused...)
}

// A wiped node has not seen a key rotation yet, and a node with a skewed clock takes a credential for expired.
func TestCredentialErrorOfOneNodeIsNeverARefusal(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, nodeIndex := range []int{0, 1} {
		f := newFixture(t, longWindow)
		row := newRow(0, "paid", 1)
		first := f.settle(f.newClient(0), row)
		f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND})
		f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL}, nodeIndex)
		timedOut := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: time.Second}), row)[0]
		if f.requireStatus(client.StatusUnknown, timedOut); !errors.Is(timedOut.Err, client.ErrTimeout) {
			t.Errorf("error is %v, expected ErrTimeout", timedOut.Err)
		}
		// A starved process may receive no answer before a timeout. So this row ends once the client has the node's answer.
		closed := f.newClient(0)
		unknown := f.submitEach(closed, []client.Transfer{row})
		f.waitUntil(func() bool { return closed.GetCheckFailureCount(row.Firm) >= 2 })
		_ = closed.Close()
		if f.requireStatus(client.StatusUnknown, unknown...); !strings.Contains(unknown[0].Err.Error(), "invalid_credential") {
			t.Errorf("error is %v, expected the credential error", unknown[0].Err)
		}
		c := f.newClient(0)
		results := f.submitEach(c, []client.Transfer{row})
		f.waitUntil(func() bool { return c.GetStatistics().ReferenceCheckCount > uint64(len(f.nodes)) })
		f.setFaults(nodeFaults{}, 2, 3)
		f.flush(c)
		f.requireSamePositions(first, results)
	}
}

func TestLastRefusalOfAFaultyFirmIsNotTheErrorOfARead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	row := newRow(0, "paid", 1)
	f.settle(f.newClient(0), row)
	f.setFaults(nodeFaults{lookupError: zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED})
	for _, falseCode := range []zuvarov1.ErrorCode{zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND, zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER} {
		f.setFaults(nodeFaults{lookupError: falseCode, roundTrip: 100 * time.Millisecond}, 3)
		c := f.newClient(0)
		_, transferErr := c.GetTransfer(t.Context(), row.Firm, "paid")
		_, legsErr := c.GetLegs(t.Context(), row.Firm, "paid")
		for _, err := range []error{transferErr, legsErr} {
			if nodeError, isRefusal := errors.AsType[*client.NodeError](err); !isRefusal || nodeError.Code != zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
				t.Errorf("beside a firm that answers %s, the error is %v, expected permission_denied", falseCode, err)
			}
		}
	}
}

func TestCredentialErrorOfEveryNodeIsUnknown(t *testing.T) {
	f := newFixture(t, longWindow)
	f.settle(f.newClient(0), newRow(0, "paid", 1))
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL})
	result := f.settle(f.newClient(0), newRow(0, "paid", 1))[0]
	f.requireStatus(client.StatusUnknown, result)
	if cause, _ := errors.AsType[*client.NodeError](result.Err); cause == nil || cause.Code != zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL {
		t.Errorf("error is %v, expected the credential error", result.Err)
	}
}

// The window outlasts the timeout, so a client that believes the faulty node gets no result.
func TestFaultyEntryNodeNeitherRefusesNorBlocksARow(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]nodeFaults{
		"unauthorized leaf":   {forgedStatus: types.StatusUnauthorized},
		"repeated_batch leaf": {forgedStatus: types.StatusRepeatedBatch},
		"reference_used":      {refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED}},
		"reference_used, forwarded": {
			refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED}, forwardsRefused: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, longWindow)
			config := f.newConfig(0, 2)
			f.addFaultyNodes(&config, faults)
			f.nodes[3].kill()
			for _, kind := range []string{"checked", "draft"} {
				c := f.openClient(config, client.Options{Timeout: 10 * time.Second})
				for trial := range len(config.Endpoints) { // The entry nodes take turns.
					row := newRow(0, fmt.Sprint(kind, trial), 1)
					var result client.Result
					if kind == "draft" {
						result = f.submitAsDraft(c, row)
					} else {
						result = f.settle(c, row)[0]
					}
					if f.requireStatus(client.StatusSettled, result); result.IsRepeat {
						t.Errorf("first submission of %q is a repeat", row.Transfer.Reference)
					}
				}
			}
		})
	}
}

// submitAsDraft settles row in a group with a row of firm 2.
func (f *fixture) submitAsDraft(c *client.Client, row client.Transfer) client.Result {
	f.t.Helper()
	var rows []client.DraftRow
	for _, leg := range []client.Transfer{row, newRow(2, row.Transfer.Reference, 1)} {
		signer, _ := c.GetSigner(leg.Firm)
		rows = append(rows, client.DraftRow{Signer: signer, Transfer: leg.Transfer})
	}
	draft, err := c.CreateGroupDraft(f.t.Context(), rows)
	if err == nil {
		err = c.SignDraft(f.t.Context(), draft)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	results, err := c.SubmitDraft(f.t.Context(), draft)
	if err != nil {
		f.t.Fatal(err)
	}
	return results[0]
}

func TestRefusalsOfOneOtherFirmEndNoRow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, shortWindow)
	config := f.newConfig(0)
	config.Endpoints = config.Endpoints[:2]
	f.addFaultyNodes(&config, nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER}})
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED}}, 0)
	c := f.openClient(config, client.Options{})
	results := f.submitEach(c, newRows(0, "row-", 1))
	f.waitForBlocks(6 * shortWindow)
	f.setFaults(nodeFaults{}, 0)
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}

func TestUnauthorizedLeafFromEveryNodeIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4*shortWindow)
	f.setFaults(nodeFaults{forgedStatus: types.StatusUnauthorized})
	result := f.settle(f.newClient(0), newRow(0, "a", 1))[0]
	if f.requireStatus(client.StatusRefused, result); !errors.Is(result.Err, client.ErrUnauthorized) {
		t.Errorf("error is %v, expected ErrUnauthorized", result.Err)
	}
}

func TestStaleCommitOfOneFirmDoesNotExpireADraft(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.waitForBlocks(3)
	config := f.newConfig(0)
	f.addFaultyNodes(&config, nodeFaults{frozenHeight: 1})
	f.nodes[0].kill()
	for range trialCount {
		c := f.openClient(config, client.Options{})
		signer, _ := c.GetSigner(config.Keys[0].Firm)
		if draft, err := c.CreateActionDraft(t.Context(), "vote", []byte("yes"), []types.Signer{signer}); err != nil || draft.GetBody().CheckedHeight == 1 {
			t.Fatalf("draft has the stale checked height 1, or error %v", err)
		}
	}
}

// The fake nodes admit every batch, as a faulty entry node does.
func TestRowIsCheckedEvenIfEntryNodesAdmitEverything(t *testing.T) {
	f := newFixture(t, shortWindow)
	row := newRow(0, "paid", 1)
	first := f.settleBeforeWindow(row)
	f.requireSamePositions(first, f.settle(f.newClient(0), row))
	row.Transfer.Amount++
	result := f.settle(f.newClient(0), row)[0]
	if f.requireStatus(client.StatusRefused, result); !errors.Is(result.Err, client.ErrReferenceUsed) {
		t.Errorf("error of a row with another amount is %v, expected ErrReferenceUsed", result.Err)
	}
}

// A client without a key of the draft's firms cannot check its references, so a refusal may concern rows that have paid.
func TestConflictOfAnUncheckedDraftIsUnknown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, 4*shortWindow)
	f.update(func() { f.isStalled = true }) // The draft must not expire before it is signed.
	draft, err := f.signDraft(f.newDraft("a", "b"), 0, 1)
	if f.update(func() { f.isStalled = false }); err != nil {
		t.Fatal(err)
	}
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED}})
	results, err := f.newClient(2).SubmitDraft(t.Context(), draft)
	if err != nil {
		t.Fatal(err)
	}
	if f.requireStatus(client.StatusUnknown, results...); !strings.Contains(results[0].Err.Error(), "holds no key") {
		t.Errorf("error is %v, expected it to name the missing key", results[0].Err)
	}
}

func TestRequestSaysOnlyOfCheckedBatchesThatTheyAreChecked(t *testing.T) {
	f := newFixture(t, longWindow)
	config := f.newConfig(0, 2)
	config.Endpoints = config.Endpoints[:1]
	config.Endpoints[0].IsOwn = true
	c := f.openClient(config, client.Options{HedgeDelay: time.Hour})
	f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "row", 1))[0], f.submitAsDraft(c, newRow(0, "draft", 1)))
	if count := f.nodes[0].checkedBatchCount.Load(); count != 1 {
		t.Errorf("%d batches were sent as checked, expected 1 of 2", count)
	}
}
