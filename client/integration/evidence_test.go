package integration_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// forgeCommit returns the commit proof of height after alter, which all validators sign in round.
func (c *cluster) forgeCommit(reader *client.Client, height types.Height, round types.Round, alter func(*types.Header)) *verify.ProofFile {
	file, err := reader.GetCommitProof(c.t.Context(), height)
	c.requireSuccess(err)
	alter(&file.Header)
	file.Commit = types.Certificate{Round: round, Aggregate: types.Aggregate{Signers: types.NewBitmap(firmCount)}}
	var signatures []crypto.BLSSignature
	for index := range firmCount {
		home, err := config.LoadHome(c.GetHomeDirectory(fmt.Sprint("v", index)))
		c.requireSuccess(err)
		file.Commit.Signers.Add(index)
		signatures = append(signatures, home.ValidatorKey.Sign(file.Header.GetStatement(types.Precommit, round).GetSigningBytes(c.Genesis.GetChainID())))
	}
	file.Commit.Signature, err = crypto.AggregateBLS(signatures)
	c.requireSuccess(err)
	return file
}

func TestForgedProofBeyondTheLimitOfARequestGivesEvidence(t *testing.T) {
	c := startCluster(t)
	own := c.newClient(0)
	c.waitForHeight(5)
	forged := c.forgeCommit(own, 3, 99, func(header *types.Header) { header.Payload.Time++ })
	padded := string(forged.Encode()) + strings.Repeat(" ", zuvarov1.MaxEvidenceBytes)
	response, err := own.SubmitEvidence(t.Context(), []*zuvarov1.SubmitEvidenceRequest{{ProofFiles: []string{padded}}})
	if err != nil || len(response.GetCases()) == 0 || response.GetCases()[0].GetClass() != types.Amnesia.String() {
		t.Fatalf("got %v and error %v, expected a case of amnesia", response, err)
	}
}

func TestListNeedsAgreementOnlyOnCommittedCasesAndVerifiesTheOthers(t *testing.T) {
	c := startCluster(t)
	key := c.loadFirmConfig().Keys[0]
	read := c.startEvidenceCases(c.newClient(0), key)[0].readCase
	readerConfig := client.Config{Genesis: c.Genesis, Keys: []client.FirmKey{key}}
	for firm := 1; firm < firmCount; firm++ {
		// Each firm gives the real case an uncommitted state of its own, and adds one for which it has no file.
		f := &lyingFirm{readCase: read}
		f.lie.Store(&lie{falsify: func(message protoreflect.Message) {
			list := message.Interface().(*zuvarov1.ListEvidenceResponse)
			list.Cases[0].State, list.Cases[0].CommittedHeight = fmt.Sprint("pending at firm ", firm), 0
			list.Cases = append(list.Cases, &zuvarov1.EvidenceCase{Id: fmt.Sprintf("%032d", firm), State: "pending", Culprits: []*zuvarov1.Culprit{{Validator: "v0"}}})
			list.TotalCount++
		}})
		proxyURL := c.startProxy(firm, key, read.getMethod(), f.writeFalseError, f.falsifyResponse)
		readerConfig.Endpoints = append(readerConfig.Endpoints, client.Endpoint{URL: proxyURL, Firm: getFirmName(firm), TrustedBy: []string{client.AnyFirm}})
	}
	reader, err := client.New(readerConfig, client.Options{})
	c.requireSuccess(err)
	defer reader.Close()
	cases, err := reader.ListEvidence(t.Context())
	if err != nil || len(cases) != 1 || cases[0].GetState() != "verified" || cases[0].GetCulprits()[0].GetValidator() != "v1" {
		t.Fatalf("got %v and error %v, expected only the verified case of v1", cases, err)
	}
}

func TestRefusedRequestNeitherWithholdsNorDiscardsAnotherOnesCase(t *testing.T) {
	c := startCluster(t)
	own := c.newClient(0)
	c.waitForHeight(5)
	file, err := own.GetCommitProof(t.Context(), 3)
	c.requireSuccess(err)
	home, err := config.LoadHome(c.GetHomeDirectory("v1"))
	c.requireSuccess(err)
	signPrevotes := func(rounds ...types.Round) *zuvarov1.SubmitEvidenceRequest {
		var votes []types.SignedStatement
		for index, round := range rounds {
			statement := file.Header.GetStatement(types.Prevote, round)
			statement.ValueHash = types.Hash{byte(index + 1)}
			signature := home.ValidatorKey.Sign(statement.GetSigningBytes(c.Genesis.GetChainID()))
			votes = append(votes, types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: types.NewBitmap(firmCount, 1), Signature: signature}})
		}
		return client.NewVoteRequests(votes)[0]
	}
	var surplusRounds []types.Round
	for round := range types.Round(20) {
		surplusRounds = append(surplusRounds, 100+round)
	}
	response, err := own.SubmitEvidence(t.Context(), []*zuvarov1.SubmitEvidenceRequest{signPrevotes(surplusRounds...), signPrevotes(200, 200), signPrevotes(300)})
	if err != nil || len(response.GetCases()) != 1 || response.GetUnexaminedCount() == 0 {
		t.Fatalf("got %v and error %v, expected one case and unexamined votes", response, err)
	}
}
