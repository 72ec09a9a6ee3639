package blackbox

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

const (
	// Each noisy caller sends its next request noiseInterval after an answer, whatever delay the node names.
	noisyCallerCount = 32
	noiseInterval    = 50 * time.Millisecond
	// noisePeriod is how long all noisy callers stay on one node.
	noisePeriod = 3 * time.Second
)

// sendNoise sends one expensive or malformed request of the faulty firm to a node of the devnet.
func (f *clientFaults) sendNoise(ctx context.Context, random *rand.Rand) error {
	node := f.cluster.Nodes[int(f.GetOffset()/noisePeriod)%len(f.cluster.Nodes)]
	procedure, message := f.drawNoise(random)
	body, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	token, err := credential.SignToken(f.getKey(f.faultyFirm).PrivateKey, credential.Claims{
		ChainID: f.chainID, Firm: f.faultyFirm, Audience: node.APIAddress, ExpiresAt: time.Now().Add(credential.RecommendedLifetime),
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.GetAPIURL()+procedure, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	request.Header.Set("Authorization", credential.FormatHeader(token))
	if response, err := f.transport.RoundTrip(request); err == nil { // The node may be down.
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		f.addFaultCount("noisy_calls_http_"+strconv.Itoa(response.StatusCode), 1)
	}
	return nil
}

func (f *clientFaults) drawNoise(random *rand.Rand) (procedure string, message proto.Message) {
	height, id := 1+random.Uint64N(uint64(f.GetAcknowledgedHeight())+1), uint64(f.faultyAccountID)
	switch random.IntN(7) {
	case 0:
		return zuvarov1connect.QueryServiceGetBalanceProcedure, &zuvarov1.GetBalanceRequest{Id: id, Height: height, IncludeProof: true}
	case 1:
		return zuvarov1connect.QueryServiceGetStatementProcedure, &zuvarov1.GetStatementRequest{Id: id}
	case 2:
		return zuvarov1connect.QueryServiceReadFeedProcedure, &zuvarov1.ReadFeedRequest{Firm: f.faultyFirm, IncludeProofs: true}
	case 3:
		return zuvarov1connect.ChainServiceGetCommitProcedure, &zuvarov1.GetCommitRequest{Height: height}
	case 4:
		request := &zuvarov1.CheckReferencesRequest{Firm: f.faultyFirm, References: make([]string, zuvarov1.MaxReferences)}
		for index := range request.References {
			request.References[index] = f.record.getReference(Row{ReferenceNumber: uint32(index)})
		}
		return zuvarov1connect.LedgerServiceCheckReferencesProcedure, request
	case 5:
		request := &zuvarov1.GetAccountsRequest{Ids: make([]uint64, zuvarov1.MaxAccounts), IncludeProof: true}
		for index := range request.Ids {
			request.Ids[index] = uint64(f.record.Accounts[random.IntN(len(f.record.Accounts))].ID)
		}
		return zuvarov1connect.LedgerServiceGetAccountsProcedure, request
	}
	return zuvarov1connect.LedgerServiceSubmitBatchProcedure, &zuvarov1.SubmitBatchRequest{Batch: bytes.Repeat([]byte{byte(random.Uint32())}, 1<<16)}
}
