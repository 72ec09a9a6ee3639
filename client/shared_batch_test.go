package client_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestUseBetweenCheckAndAdmissionRefusesNoOtherRowOfTheBatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 8*shortWindow)
	rows := newRows(0, "row-", 3)
	f.setFaults(nodeFaults{refusal: &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED}, refusedReference: rows[1].Transfer.Reference})
	c := f.openClient(f.newConfig(0), client.Options{Linger: time.Minute, MaxLinger: time.Minute})
	results := f.submitEach(c, rows)
	go func() { _ = c.Flush(t.Context()) }() // It ends the linger period, so the rows share a batch.
	f.waitUntil(func() bool { return f.getSubmissionCount() > 0 })
	signer, _ := c.GetSigner(rows[1].Firm)
	f.update(func() {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: f.chain.GetHeight(), Signers: []types.Signer{signer}, Transfers: []types.Transfer{rows[1].Transfer}}
		body.CheckedHash = f.chain.Blocks[body.CheckedHeight-1].Header.GetHash()
		batch, err := body.Sign(f.chain.ID, f.newConfig(0).Keys[0].PrivateKey)
		if f.pool = append(f.pool, batch); err != nil {
			t.Error(err)
		}
	})
	f.flush(c)
	f.requireStatus(client.StatusSettled, results...)
}
