package processtest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestExactlyOneOfOverlappingSubmissionsIsTheFirst(t *testing.T) {
	c := startConsortium(t)
	clients := make([]*client.Client, len(c.Nodes))
	for index := range clients {
		clients[index] = chaintest.Must(c.NewClient(client.Options{}))
		defer clients[index].Close()
	}
	for name, submitRow := range map[string]func(index int, reference string) (isFirst bool, _ error){
		"sdk": func(index int, reference string) (bool, error) {
			results, err := clients[index].Settle(t.Context(), client.Transfer{Firm: "firm00", Transfer: chaintest.NewTransfer(101, 301, 700, reference)})
			return err == nil && !results[0].IsRepeat, err
		},
		"json": func(index int, reference string) (bool, error) {
			row, err := c.submitUnchecked(c.getGenesisPath(), c.Nodes[index/2], reference)
			return !row.GetIsRepeat(), err
		},
	} {
		for trial := range 5 {
			var submissions sync.WaitGroup
			var firstCount atomic.Int32
			for index := range clients {
				submissions.Go(func() {
					if isFirst, err := submitRow(index, fmt.Sprint(name, trial)); err != nil {
						t.Error(err)
					} else if isFirst {
						firstCount.Add(1)
					}
				})
			}
			if submissions.Wait(); firstCount.Load() != 1 {
				t.Errorf("%s, trial %d: %d submissions are the first, expected 1", name, trial, firstCount.Load())
			}
		}
	}
	expectBalance(t, c.Directory, "101", "999930.00")
}

func TestAtMostOneSubmitterWithoutAKeyOfADraftIsTheFirst(t *testing.T) {
	c := startConsortium(t)
	author := chaintest.Must(c.NewClient(client.Options{}))
	defer author.Close()
	var submitters []*client.Client
	for _, firm := range []string{"firm01", "firm02", "firm03"} {
		submitter := chaintest.Must(client.New(chaintest.Must(client.LoadConfig(c.writeFirmConfig(firm, c.getGenesisPath(), c.Nodes))), client.Options{}))
		defer submitter.Close()
		submitters = append(submitters, submitter)
	}
	signer, totalFirstCount := chaintest.Must(author.GetSigner("firm00")), int32(0)
	for trial := range 5 {
		draft := chaintest.Must(author.CreateGroupDraft(t.Context(), []client.DraftRow{
			{Signer: signer, Transfer: chaintest.NewTransfer(101, 201, 700, fmt.Sprint("first", trial))},
			{Signer: signer, Transfer: chaintest.NewTransfer(101, 301, 700, fmt.Sprint("second", trial))},
		}))
		requireNoError(t, author.SignDraft(t.Context(), draft))
		var submissions sync.WaitGroup
		var firstCount atomic.Int32
		for _, submitter := range submitters {
			submissions.Go(func() {
				if results, err := submitter.SubmitDraft(t.Context(), draft); err != nil || results[0].Status != client.StatusSettled {
					t.Errorf("the results are %+v and the error %v, expected a settlement", results, err)
				} else if !results[0].IsRepeat {
					firstCount.Add(1)
				}
			})
		}
		if submissions.Wait(); firstCount.Load() > 1 {
			t.Errorf("trial %d: %d submissions are the first, expected at most 1", trial, firstCount.Load())
		}
		totalFirstCount += firstCount.Load()
	}
	if totalFirstCount == 0 { // A resend through another node can lose one trial's.
		t.Error("no trial had a first submission")
	}
	expectBalance(t, c.Directory, "101", "999930.00")
}
