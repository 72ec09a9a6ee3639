package integration_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lookalikePairs has the reference that is paid, and the one that is submitted again.
var lookalikePairs = [][2]string{
	{"PAD-1   ", "PAD-1"}, {"Mu\u0308ller-1", "M\u00fcller-1"}, {"INV-7", "INV-7\u200b"}, {"inv-8", "INV-8"}, {"000123", "123"},
}

func (c *cluster) settleRow(firmClient *client.Client, row client.Transfer) client.Result {
	results, err := firmClient.Settle(c.t.Context(), row)
	if err != nil {
		return client.Result{Err: err}
	}
	return results[0]
}

func requireBothNames(t *testing.T, message string, pair [2]string) {
	t.Helper()
	if !strings.Contains(message, fmt.Sprintf("%+q", pair[0])) || !strings.Contains(message, fmt.Sprintf("%+q", pair[1])) {
		t.Errorf("message = %q, expected one that names %+q", message, pair)
	}
}

// postUncheckedRow signs row without a reference check, and returns the answer of the JSON API.
func (c *cluster) postUncheckedRow(firmClient *client.Client, row client.Transfer) *zuvarov1.SubmitBatchResponse {
	_, err := firmClient.GetCommitProof(c.t.Context(), 0)
	c.requireSuccess(err)
	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	key := config.Keys[0].PrivateKey
	body := types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: firmClient.GetVerifiedHeight(),
		Signers: []types.Signer{{Key: key.GetPublicKey()}}, Transfers: []types.Transfer{row.Transfer},
	}
	batch, err := body.Sign(config.Genesis.GetChainID(), key)
	c.requireSuccess(err)
	message, err := json.Marshal(map[string][]byte{"batch": batch.Bytes})
	c.requireSuccess(err)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, config.Endpoints[0].URL+"/zuvaro.v1.LedgerService/SubmitBatch", bytes.NewReader(message))
	c.requireSuccess(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	c.requireSuccess(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	answer := new(zuvarov1.SubmitBatchResponse)
	c.requireSuccess(errors.Join(err, protojson.Unmarshal(text, answer)))
	return answer
}

func TestLookalikeReferenceIsStoppedThroughEveryInterface(t *testing.T) {
	c := startCluster(t)
	firmClient, file := c.newClient(0), "debit_account,credit_account,amount,asset,reference\n"
	for _, pair := range lookalikePairs {
		if result := c.settleRow(firmClient, newRow(0, pair[0])); result.Status != client.StatusSettled {
			t.Fatalf("%+q is %s: %v", pair[0], result.Status, result.Err)
		}
		file += "0,1,0.01,USD," + pair[1] + "\n"
	}
	path := filepath.Join(t.TempDir(), "payments.csv")
	c.requireSuccess(os.WriteFile(path, []byte(file), 0o600))
	for _, heightCount := range []types.Height{0, referenceWindow + 2} {
		c.waitForHeight(firmClient.GetVerifiedHeight() + heightCount)
		var output bytes.Buffer
		if exitCode := cli.Run(t.Context(), []string{"transfer", "submit", path, "--devnet", c.Directory}, &output, io.Discard); exitCode != 1 {
			t.Errorf("transfer submit exits with %d, expected 1", exitCode)
		}
		for _, pair := range lookalikePairs {
			requireBothNames(t, output.String(), pair)
			result := c.settleRow(firmClient, newRow(0, pair[1]))
			if conflict, isConflict := errors.AsType[*client.ConflictError](result.Err); !isConflict || conflict.First.Status != client.StatusSettled {
				t.Fatalf("%+q is %s, error %v; expected a conflict with a settled row", pair[1], result.Status, result.Err)
			}
			requireBothNames(t, result.Err.Error(), pair)
			answer := c.postUncheckedRow(firmClient, newRow(0, pair[1]))
			if len(answer.GetRows()) != 1 || answer.GetRows()[0].GetFirstReference() != pair[0] || answer.GetRows()[0].GetStatus() != "duplicate_reference" {
				t.Errorf("the JSON API answers %+q with %v, expected a duplicate of %+q", pair[1], answer, pair[0])
			}
			requireBothNames(t, answer.GetResult().GetError().GetMessage(), pair)
		}
	}
	different := newRow(0, "123")
	different.Transfer.Amount = 100
	if other, repeat := c.settleRow(firmClient, different), c.settleRow(firmClient, newRow(0, "000123")); other.Status != client.StatusSettled || !repeat.IsRepeat {
		t.Errorf("a different payment 123 is %s (%v), and 000123 is a repeat: %t; expected settled and true", other.Status, other.Err, repeat.IsRepeat)
	}
	c.requireBalance(0, openingBalance-100-types.Amount(len(lookalikePairs)))
}

func TestLookalikeReferencesInFlightPayOnce(t *testing.T) {
	c := startCluster(t)
	first, second := c.newClient(0), c.newClient(0)
	var submissions sync.WaitGroup
	results := make([][2]client.Result, len(lookalikePairs))
	for index, pair := range lookalikePairs {
		// The rows of one client share a batch.
		for side, sender := range []*client.Client{first, []*client.Client{first, second}[index%2]} {
			submissions.Go(func() { results[index][side] = c.settleRow(sender, newRow(0, pair[side])) })
		}
		_, err := first.Settle(t.Context(), newRow(0, pair[0]), newRow(0, pair[1]))
		requireBothNames(t, fmt.Sprint(err), pair)
	}
	submissions.Wait()
	for index, pair := range lookalikePairs {
		requireBothNames(t, fmt.Sprint(errors.Join(results[index][0].Err, results[index][1].Err)), pair)
	}
	c.requireBalance(0, openingBalance-types.Amount(len(lookalikePairs)))
}

func requireConflict(t testing.TB, result client.Result, firstStatus string) {
	t.Helper()
	if conflict, isConflict := errors.AsType[*client.ConflictError](result.Err); !isConflict || conflict.First.Status != firstStatus {
		t.Fatalf("the result is %s with error %v, expected a conflict with a use that is %s", result.Status, result.Err, firstStatus)
	}
}

func TestPostedGroupAndTransferShareTheLookalikeRule(t *testing.T) {
	c := startCluster(t)
	poster, approver, transfer := c.newClient(0), c.newClient(1), newRow(0, "").Transfer
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset},
		{Debit: transfer.Credit, Credit: transfer.Debit, Amount: 100, Asset: transfer.Asset},
	}}
	executeAction := func(sender *client.Client, firm int, reference string, value action.Action) client.Result {
		result, err := sender.ExecuteAction(t.Context(), getFirmName(firm), reference, value)
		c.requireSuccess(err)
		return result
	}
	c.requireSuccess(c.settleRow(poster, newRow(0, "INV-8")).Err)
	requireConflict(t, executeAction(poster, 0, "inv-8", post), client.StatusSettled)

	c.requireSuccess(executeAction(poster, 0, "TRADE-9", post).Err)
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), types.StatusPending.String())
	c.requireSuccess(executeAction(approver, 1, "approval", &action.ApproveGroup{Group: post.GetID(0, "TRADE-9")}).Err)
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), client.StatusSettled)

	otherRow := newRow(0, "TRADE-9")
	otherRow.Transfer.Amount++
	requireConflict(t, c.settleRow(poster, otherRow), client.StatusSettled)
	for _, repeat := range []client.Result{c.settleRow(poster, newRow(0, "TRADE-9")), executeAction(poster, 0, "TRADE-9", post)} {
		if repeat.Status != client.StatusSettled || !repeat.IsRepeat {
			t.Errorf("the repeat is %s with error %v and IsRepeat %t, expected a settled repeat", repeat.Status, repeat.Err, repeat.IsRepeat)
		}
	}
	c.requireBalance(0, openingBalance-2*transfer.Amount+100)
}

func TestEveryPartyAndEveryRerunFindsThatAGroupHasExpired(t *testing.T) {
	c := startCluster(t)
	poster, counterparty, transfer, deadline := c.newClient(0), c.newClient(1), newRow(0, "").Transfer, time.Now().Add(10*time.Second)
	post := &action.PostGroup{Deadline: types.Time(deadline.UnixMilli()), Rows: []action.GroupRow{
		{Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Asset: transfer.Asset},
		{Debit: transfer.Credit, Credit: transfer.Debit, Amount: 100, Asset: transfer.Asset},
	}}
	posted, err := poster.ExecuteAction(t.Context(), getFirmName(0), "TRADE-9", post)
	c.requireSuccess(errors.Join(err, posted.Err))
	time.Sleep(time.Until(deadline))
	_, err = poster.GetStatement(t.Context(), transfer.Debit, client.StatementRange{EndTime: time.Now()}, 0) // It waits for a block after the deadline.
	c.requireSuccess(err)

	expired := types.StatusExpired.String()
	requireConflict(t, c.settleRow(poster, newRow(0, "trade-9")), expired)
	repeatedPost, err := poster.ExecuteAction(t.Context(), getFirmName(0), "TRADE-9", post)
	c.requireSuccess(err)
	groups, err := counterparty.ListGroups(t.Context(), &zuvarov1.ListGroupsRequest{IncludeEnded: true})
	c.requireSuccess(err)
	position := groups.GetGroups()[0].GetExpiryPosition()
	firstRow, err := counterparty.GetTransferAt(t.Context(), types.Position{Height: types.Height(position.GetHeight()), Index: position.GetIndex()})
	c.requireSuccess(err)
	for name, result := range map[string]client.Result{"post": repeatedPost, "first row": firstRow, "transfer": c.settleRow(poster, newRow(0, "TRADE-9"))} {
		if result.Status != expired {
			t.Errorf("the %s is %s with error %v, expected %s", name, result.Status, result.Err, expired)
		}
	}
	c.requireBalance(0, openingBalance)
}
