package client_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newDraft returns an unsigned group with one row of firm 0 and one of firm 1.
func (f *fixture) newDraft(references ...string) *client.Draft {
	f.t.Helper()
	c := f.newClient(0, 1)
	var rows []client.DraftRow
	for index, reference := range references {
		row := newRow(types.FirmID(index), reference, 1)
		signer, _ := c.GetSigner(row.Firm)
		rows = append(rows, client.DraftRow{Signer: signer, Transfer: row.Transfer})
	}
	draft, err := c.CreateGroupDraft(f.t.Context(), rows)
	if err != nil {
		f.t.Fatal(err)
	}
	return draft
}

// signDraft passes the draft, as a file, through one client for each of firms.
func (f *fixture) signDraft(draft *client.Draft, firms ...types.FirmID) (*client.Draft, error) {
	for _, firm := range firms {
		var err error
		if draft, err = client.DecodeDraft(draft.Encode()); err != nil {
			return nil, err
		}
		if err := f.newClient(firm).SignDraft(f.t.Context(), draft); err != nil {
			return nil, err
		}
	}
	return draft, nil
}

func TestGroupIsCosignedBySeparateClients(t *testing.T) {
	f := newFixture(t, longWindow)
	draft, err := f.signDraft(f.newDraft("a", "b"), 1)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := f.newClient(1).SubmitDraft(t.Context(), draft); err == nil || len(draft.GetMissingSigners()) != 1 {
		t.Fatal("a draft with one of two signatures was submitted")
	}
	if draft, err = f.signDraft(draft, 0); err != nil {
		t.Fatal(err)
	}
	for _, firm := range []types.FirmID{0, 1} {
		results, err := f.newClient(firm).SubmitDraft(t.Context(), draft)
		if err != nil || len(results) != 2 {
			t.Fatalf("%d results, error %v", len(results), err)
		}
		f.requireStatus(client.StatusSettled, results...)
	}
}

func TestCosignerRefusesAUsedReferenceAndAForeignDraft(t *testing.T) {
	f := newFixture(t, longWindow)
	f.settle(f.newClient(1), newRow(1, "b", 1))
	if _, err := f.signDraft(f.newDraft("a", "b"), 0, 1); !errors.Is(err, client.ErrReferenceUsed) {
		t.Errorf("error for a used reference is %v", err)
	}
	if _, err := f.signDraft(f.newDraft("c", "d"), 2); err == nil {
		t.Error("a firm without a row signed")
	}
}

func TestExpiredDraftIsRefused(t *testing.T) {
	f := newFixture(t, shortWindow)
	draft, err := f.signDraft(f.newDraft("a", "b"), 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	f.waitForBlocks(shortWindow)
	results, err := f.newClient(0).SubmitDraft(t.Context(), draft)
	if err != nil || !errors.Is(results[0].Err, client.ErrExpired) {
		t.Fatalf("results are %+v, error %v", results, err)
	}
	f.requireStatus(client.StatusRefused, results...)
}

func TestAlteredDraftLosesItsSignatures(t *testing.T) {
	f := newFixture(t, longWindow)
	draft, err := f.signDraft(f.newDraft("aaaa", "b"), 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.DecodeDraft(bytes.Replace(draft.Encode(), []byte("0461616161"), []byte("0461616162"), 1)); !errors.Is(err, types.ErrInvalidSignature) {
		t.Errorf("error is %v", err)
	}
}

func FuzzDecodeDraft(f *testing.F) {
	key := proofchain.GetFirmKey(0).GetPublicKey().String()
	f.Add([]byte(`{"format":"zuvaro-draft","version":1,"body":"010300000000000000010100` + "00" + key + `016100","signatures":{}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if draft, err := client.DecodeDraft(data); err == nil {
			if _, err := client.DecodeDraft(draft.Encode()); err != nil {
				t.Error(err)
			}
		}
	})
}

// The fake nodes never claim a repeat, as a faulty entry node need not.
func TestReceiptShowsWhichSignerSubmittedADraftFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	draft := chaintest.Must(f.signDraft(f.newDraft("a", "b"), 0, 1))
	for index, firm := range []types.FirmID{0, 1, 0} {
		results := chaintest.Must(f.newClient(firm).SubmitDraft(t.Context(), draft))
		if f.requireStatus(client.StatusSettled, results...); results[0].IsRepeat != (index > 0) {
			t.Errorf("submission %d has IsRepeat = %t", index, results[0].IsRepeat)
		}
	}
}

func TestDraftIsNotSignedWithoutAQuorumForAPostedRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	c := f.newClient(0)
	other := f.settle(c, newRow(0, "other", 1))[0]
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: chaintest.USD}}}
	signers := []types.Signer{chaintest.Must(c.GetSigner(chaintest.GetFirmName(0)))}
	draft := chaintest.Must(c.CreateActionDraft(t.Context(), "trade", chaintest.Must(action.Encode(post)), signers))
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}, 0, 3)
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.UsedReferences = []*zuvarov1.UsedReference{{ReferenceIndex: 1, Position: newPosition(types.Position{Height: other.Height, Index: other.Index})}}
	}}, 2)
	if err := c.SignDraft(t.Context(), draft); !errors.Is(err, client.ErrNoQuorum) || len(draft.GetMissingSigners()) != 1 {
		t.Errorf("error = %v with %d missing signers, expected ErrNoQuorum and 1", err, len(draft.GetMissingSigners()))
	}
}

func TestRepeatedDraftHasTheStatusOfItsEnd(t *testing.T) {
	t.Parallel()
	f, row := newFixture(t, longWindow), newWaitingRows(1)[0]
	c := f.newClient(0)
	draft := chaintest.Must(c.CreateGroupDraft(t.Context(), []client.DraftRow{{Signer: chaintest.Must(c.GetSigner(row.Firm)), Transfer: row.Transfer}}))
	draft = chaintest.Must(f.signDraft(draft, 0))
	for range 2 {
		f.requireStatus(client.StatusWaiting, chaintest.Must(c.SubmitDraft(t.Context(), draft))...)
	}
	f.endRows(types.StatusSettled, row)
	f.requireStatus(client.StatusSettled, chaintest.Must(f.newClient(0).SubmitDraft(t.Context(), draft))...)
}

func TestConflictingDraftIsRefusedWithinItsWindowAtEachSubmission(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	draft := chaintest.Must(f.signDraft(f.newDraft("a", "b"), 0, 1))
	f.settle(f.newClient(1), newRow(1, "b", 1))
	for submission := range 3 {
		if submission == 2 {
			f.nodes[0].kill()
		}
		if result := chaintest.Must(f.newClient(0).SubmitDraft(t.Context(), draft))[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, client.ErrReferenceUsed) {
			t.Errorf("the result of submission %d is %s, %v; expected a refusal for a used reference", submission+1, result.Status, result.Err)
		}
	}
}

// A co-signer can make a copy of the rows fail for too many lookalikes, and the draft itself execute later.
func TestOneForeignNodeCannotRefuseADraftWithTheDuplicateOfACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	draft := chaintest.Must(f.signDraft(f.newDraft("a", "b"), 0, 1))
	f.nodes[0].kill()
	f.setFaults(nodeFaults{forgedStatus: types.StatusDuplicateReference}, 1)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}}, 2, 3)
	results := make(chan []client.Result, 1)
	go func(c *client.Client) { results <- chaintest.Must(c.SubmitDraft(t.Context(), draft)) }(f.newClient(0))
	f.waitUntil(func() bool { return f.nodes[1].submissionCount.Load() > 0 })
	f.waitForBlocks(10)
	f.setFaults(nodeFaults{}, 2, 3)
	f.requireStatus(client.StatusSettled, <-results...)
}
