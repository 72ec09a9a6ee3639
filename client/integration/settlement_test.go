package integration_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const rowsPerProcess = 200

// runDebitProcess debits account 0 and prints how many rows settled.
func runDebitProcess(directory, prefix string) error {
	c, err := openFirmClient(directory, 0)
	if err != nil {
		return err
	}
	results, err := settleRows(context.Background(), c, prefix, rowsPerProcess, 0)
	settledCount := 0
	for _, result := range results {
		if result.Status == client.StatusSettled {
			settledCount++
		}
	}
	fmt.Println(settledCount)
	return errors.Join(err, c.Close())
}

func TestEightProcessesDebitOneAccountWithoutOverdraft(t *testing.T) {
	c := startCluster(t)
	var processes errgroup.Group
	settledCounts := make([]int, 8)
	for index := range settledCounts {
		processes.Go(func() error {
			command := exec.CommandContext(t.Context(), os.Args[0], "debit", c.Directory, fmt.Sprintf("process-%d-", index))
			command.Stderr = os.Stderr
			output, err := command.Output()
			settledCounts[index], _ = strconv.Atoi(strings.TrimSpace(string(output)))
			return err
		})
	}
	c.requireSuccess(processes.Wait())
	totalCount := 0
	for _, count := range settledCounts {
		totalCount += count
	}
	if totalCount != openingBalance {
		t.Errorf("the processes settled %v rows, expected %d in all", settledCounts, openingBalance)
	}
	c.requireBalance(0, 0)
	c.requireBalance(1, 2*openingBalance)
}

func TestSameRowsPayOnceAtOnceAndAfterTheWindowAndARestart(t *testing.T) {
	const rowCount = 300
	c := startCluster(t)
	var runs [3][]client.Result
	var clients errgroup.Group
	for index, submitter := range []*client.Client{c.newClient(0), c.newClient(0)} {
		clients.Go(func() (err error) {
			runs[index], err = settleRows(t.Context(), submitter, "row-", rowCount, time.Duration(index+1)*50*time.Microsecond)
			return err
		})
	}
	c.requireSuccess(clients.Wait())
	c.waitForHeight(runs[1][rowCount-1].Height + 2*referenceWindow)
	c.requireSuccess(c.Restart(t.Context(), c.ListNames("")...))
	var err error
	runs[2], err = settleRows(t.Context(), c.newClient(0), "row-", rowCount, 0)
	c.requireSuccess(err)
	for index, first := range runs[0] {
		for _, other := range []client.Result{runs[1][index], runs[2][index]} {
			if other.Height != first.Height || other.Index != first.Index || other.Status != client.StatusSettled || !runs[2][index].IsRepeat {
				t.Fatalf("row %d has the results %+v and %+v", index, first, other)
			}
		}
	}
	altered := newRow(0, "row-7")
	altered.Transfer.Amount++
	results, err := c.newClient(0).Settle(t.Context(), altered)
	c.requireSuccess(err)
	if conflict, _ := errors.AsType[*client.ConflictError](results[0].Err); conflict == nil || conflict.Field != "amount" {
		t.Errorf("result of an altered row is %+v", results[0])
	}
	c.requireBalance(0, openingBalance-rowCount)
}

func TestFirmSettlesWhileItsOwnNodeFails(t *testing.T) {
	const rowCount = 200
	for name, fail := range map[string]func(*cluster) error{
		"killed":      func(c *cluster) error { return c.Kill(c.t.Context(), "v0") },
		"paused":      func(c *cluster) error { return c.Pause("v0") },
		"partitioned": func(c *cluster) error { return c.Partition("v0") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, []string{"v0"})
			var fault errgroup.Group
			fault.Go(func() error {
				time.Sleep(300 * time.Millisecond)
				return fail(c)
			})
			_, err := settleRows(t.Context(), c.newClient(0), "row-", rowCount, 5*time.Millisecond)
			c.requireSuccess(errors.Join(err, fault.Wait()))
			c.requireBalance(0, openingBalance-rowCount)
		})
	}
}

func TestCosignedGroupAndActionGetReceiptsThatVerifyOffline(t *testing.T) {
	c := startCluster(t)
	c.waitForHeight(2 * types.Height(c.Genesis.Parameters.EpochLength))
	clients := []*client.Client{c.newClient(0), c.newClient(1)}
	var rows []client.DraftRow
	for firm, firmClient := range clients {
		signer, err := firmClient.GetSigner(getFirmName(firm))
		c.requireSuccess(err)
		rows = append(rows, client.DraftRow{Signer: signer, Transfer: newRow(firm, "leg").Transfer})
	}
	var results []client.Result
	// A slow machine can let a draft expire between the signatures.
	for len(results) == 0 || errors.Is(results[0].Err, client.ErrExpired) {
		draft, err := clients[0].CreateGroupDraft(t.Context(), rows)
		c.requireSuccess(err)
		c.requireSuccess(errors.Join(clients[0].SignDraft(t.Context(), draft), clients[1].SignDraft(t.Context(), draft)))
		results, err = clients[1].SubmitDraft(t.Context(), draft)
		c.requireSuccess(err)
	}
	payload, err := action.Encode(&action.OpenAccounts{Accounts: []action.NewAccount{{ID: 77, Asset: usd}}})
	c.requireSuccess(err)
	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	result, err := clients[0].SubmitAction(t.Context(), client.Action{Reference: "open-77", Payload: payload, Signers: config.Keys[:1]})
	c.requireSuccess(err)
	anchor, err := verify.NewGenesisAnchor(c.Genesis, types.BLSScheme{})
	c.requireSuccess(err)
	for index, result := range append(results, result) {
		expectedStatus := types.StatusSettled
		if index == len(results) {
			expectedStatus = types.StatusApplied
		}
		data, err := result.BuildReceiptFile()
		if verdict := verify.CheckProofs(anchor, data); err != nil || verdict.Result != verify.Valid || verdict.Outcome.Status != expectedStatus {
			t.Errorf("result %+v has the verdict %+v (error: %v)", result, verdict, err)
		}
	}
	if agreeingCount, err := clients[0].CrossCheck(t.Context()); err != nil || agreeingCount == 0 {
		t.Errorf("%d nodes agree (error: %v)", agreeingCount, err)
	}
	c.requireBalance(2, openingBalance+1)
}

func TestActionDraftSettlesOnce(t *testing.T) {
	c := startCluster(t)
	firmClient := c.newClient(0)
	signer, err := firmClient.GetSigner(getFirmName(0))
	c.requireSuccess(err)
	payload, err := action.Encode(&action.OpenAccounts{Accounts: []action.NewAccount{{ID: 78, Asset: usd}}})
	c.requireSuccess(err)
	var draft *client.Draft
	var results []client.Result
	// A slow machine can let a draft expire before it is submitted.
	for len(results) == 0 || errors.Is(results[0].Err, client.ErrExpired) {
		draft, err = firmClient.CreateActionDraft(t.Context(), "open-78", payload, []types.Signer{signer})
		c.requireSuccess(err)
		c.requireSuccess(firmClient.SignDraft(t.Context(), draft))
		results, err = firmClient.SubmitDraft(t.Context(), draft)
		c.requireSuccess(err)
	}
	repeated, err := firmClient.SubmitDraft(t.Context(), draft)
	c.requireSuccess(err)
	if results[0].Status != client.StatusSettled || repeated[0].Height != results[0].Height || repeated[0].Index != results[0].Index {
		t.Errorf("results of action %q are %+v and %+v, expected one settled outcome", draft.GetBody().ActionReference, results, repeated)
	}
}
