package processtest

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

// openFirmClient returns a client with only the key of firm, which signs like a token if isExternal.
func (c *consortium) openFirmClient(firm string, isExternal bool) *client.Client {
	config := chaintest.Must(client.LoadConfig(c.writeFirmConfig(firm, c.getGenesisPath(), c.Nodes)))
	if isExternal {
		seed := config.Keys[0].PrivateKey.GetSeed()
		config.Keys[0].PrivateKey = chaintest.Must(crypto.NewExternalEd25519Key(ed25519.NewKeyFromSeed(seed[:])))
	}
	sdk := chaintest.Must(client.New(config, client.Options{}))
	c.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// signDraft returns a draft in which firm00 and firm01, whose clients are first and second, pay each other.
func signDraft(t *testing.T, first, second *client.Client) *client.Draft {
	draft := chaintest.Must(first.CreateGroupDraft(t.Context(), []client.DraftRow{
		{Signer: chaintest.Must(first.GetSigner("firm00")), Transfer: chaintest.NewTransfer(101, 201, 700, "first")},
		{Signer: chaintest.Must(second.GetSigner("firm01")), Transfer: chaintest.NewTransfer(201, 101, 300, "second")},
	}))
	requireNoError(t, errors.Join(first.SignDraft(t.Context(), draft), second.SignDraft(t.Context(), draft)))
	return draft
}

func TestDraftOfAnExternalKeyIsARepeatOnlyWhenItIsSentAgain(t *testing.T) {
	c := startConsortium(t)
	submitter := c.openFirmClient("firm00", true)
	draft := signDraft(t, submitter, c.openFirmClient("firm01", false))
	for _, isRepeat := range []bool{false, true} {
		if result := chaintest.Must(submitter.SubmitDraft(t.Context(), draft))[0]; result.Status != client.StatusSettled || result.IsRepeat != isRepeat {
			t.Errorf("the status is %s and IsRepeat %t, expected settled and %t", result.Status, result.IsRepeat, isRepeat)
		}
	}
}

func TestDraftWhoseOtherFirmHasUsedItsReferenceIsRefusedAsAConflict(t *testing.T) {
	c := startConsortium(t)
	submitter := c.openFirmClient("firm00", false)
	draft := signDraft(t, submitter, c.openFirmClient("firm01", false))
	c.submitRows(0, "", "201,301,1,USD,second")
	// The second submission has other salts than the batch that has executed.
	for submission := range 2 {
		if result := chaintest.Must(submitter.SubmitDraft(t.Context(), draft))[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, client.ErrReferenceUsed) {
			t.Errorf("the result of submission %d is %s, %v; expected a refusal for a used reference", submission+1, result.Status, result.Err)
		}
	}
}
