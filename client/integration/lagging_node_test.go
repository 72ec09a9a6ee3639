package integration_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOwnNodeThatIsCutOffGivesNoStaleAnswer(t *testing.T) {
	c, post := startCluster(t, []string{"v0"}), newPostGroup()
	c.requireSuccess(c.Partition("v0"))
	first, err := c.newClient(0).ExecuteAction(t.Context(), getFirmName(0), "post", post)
	c.requireSuccess(errors.Join(err, first.Err))
	current := c.newClient(1)
	for current.GetVerifiedHeight() < first.Height+max(referenceWindow, types.Height(2*c.Genesis.Parameters.EpochLength)) {
		time.Sleep(50 * time.Millisecond)
		_, err := current.GetCommitProof(t.Context(), 0)
		c.requireSuccess(err)
	}
	epoch := c.Genesis.Parameters.EpochLength.GetEpoch(current.GetVerifiedHeight())

	checkpoint, err := c.newClient(0).GetCheckpoint(t.Context())
	if c.requireSuccess(err); checkpoint.Epoch < epoch {
		t.Errorf("the checkpoint has epoch %d, expected at least %d", checkpoint.Epoch, epoch)
	}
	if found, isDecided, err := c.newClient(0).FindActionResult(t.Context(), getFirmName(0), "post", post); !isDecided || found.Height != first.Height {
		t.Errorf("FindActionResult gives height %d and error %v, expected height %d", found.Height, err, first.Height)
	}
	drafter := c.newClient(0)
	signer, err := drafter.GetSigner(getFirmName(0))
	c.requireSuccess(err)
	draft, err := drafter.CreateGroupDraft(t.Context(), []client.DraftRow{
		{Signer: signer, Transfer: newRow(0, "a").Transfer}, {Signer: signer, Transfer: newRow(0, "b").Transfer},
	})
	if c.requireSuccess(err); draft.GetBody().CheckedHeight <= first.Height {
		t.Errorf("the draft has checked height %d, expected one near %d", draft.GetBody().CheckedHeight, current.GetVerifiedHeight())
	}

	config := c.loadFirmConfig()
	config.Endpoints = config.Endpoints[:1]
	isolated, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer isolated.Close()
	if _, err := isolated.ListEvidence(t.Context()); !errors.Is(err, client.ErrIncompleteEvidence) {
		t.Errorf("the evidence list of the isolated node has error %v, expected ErrIncompleteEvidence", err)
	}
}

func TestEvidenceListKeepsTheCasesOfAnOwnNodeThatIsCutOff(t *testing.T) {
	c := startCluster(t, []string{"v0"})
	c.waitForHeight(5)
	own := c.newClient(0)
	_, err := own.ListAssets(t.Context())
	c.requireSuccess(errors.Join(err, c.Partition("v0")))
	config := c.loadFirmConfig()
	config.Endpoints = config.Endpoints[:1]
	isolated, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer isolated.Close()
	forged := c.forgeCommit(own, 1, 99, func(header *types.Header) { header.Payload.Time++ })
	_, err = isolated.SubmitEvidence(t.Context(), []*zuvarov1.SubmitEvidenceRequest{{ProofFiles: []string{string(forged.Encode())}}})
	c.requireSuccess(err)
	if cases, err := c.newClient(0).ListEvidence(t.Context()); len(cases) == 0 {
		t.Errorf("the list is empty with error %v, expected the fork proof of v0", err)
	}
}
