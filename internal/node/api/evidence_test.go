package api

import (
	"testing"

	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// isolatedNetwork has no peers.
type isolatedNetwork struct{}

func (isolatedNetwork) Send(transport.PeerID, transport.Channel, []byte) {}

func (isolatedNetwork) IsConnected(transport.PeerID) bool { return false }

func startEvidenceNode(t *testing.T, configure ...func(*testNode, *Dependencies)) (*testNode, zuvarov1connect.EvidenceServiceClient) {
	node := startTestNode(t, append(configure, func(n *testNode, d *Dependencies) {
		loop := eventloop.NewRunner()
		d.Evidence = chaintest.Must(evidencenet.New(evidencenet.Config{
			Loop: loop, Network: isolatedNetwork{}, FS: crashfs.New(), Directory: "evidence", State: d.State, Store: n.store, LightClient: d.LightClient,
		}))
		loop.Start()
		t.Cleanup(loop.Stop)
	})...)
	return node, zuvarov1connect.NewEvidenceServiceClient(node.httpClient, node.url)
}

func TestSubmittedVotesBecomeListedAndExportedEvidence(t *testing.T) {
	node, client := startEvidenceNode(t)
	conflict := chaintest.NewEquivocation(node.dependencies.State.GetView(), 2)
	votes := [][]byte{conflict.First.SignedStatement.AppendTo(nil), conflict.Second.SignedStatement.AppendTo(nil)}
	cases := chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{Votes: votes})).Cases
	if len(cases) != 1 || cases[0].Class != "equivocation" || cases[0].State != "pending" || cases[0].Culprits[0].Validator != "v002" {
		t.Fatalf("cases = %v, expected a pending equivocation of v002", cases)
	}
	list := chaintest.Must(callMethod(client.ListEvidence, &zuvarov1.ListEvidenceRequest{}))
	if list.TotalCount != 1 || list.Cases[0].Id != cases[0].Id {
		t.Fatalf("list = %v", list)
	}
	exported := chaintest.Must(callMethod(client.ExportEvidence, &zuvarov1.ExportEvidenceRequest{Id: cases[0].Id}))
	if verdict := node.checkProofFile(exported.ProofFile); verdict.Result != verify.CulpritsNamed {
		t.Errorf("verdict of the exported file = %+v", verdict)
	}
	_, err := callMethod(client.ExportEvidence, &zuvarov1.ExportEvidenceRequest{Id: "unknown"})
	expectErrorCode(t, err, codeNotFound)
}

func TestSubmittedVotesOccupyASlotOfTheirAddress(t *testing.T) {
	node := limitedNode{registry: prometheus.NewRegistry()}
	started, client := startEvidenceNode(t, func(n *testNode, _ *Dependencies) { n.serverConfig.Registerer = node.registry })
	vote := chaintest.NewEquivocation(started.dependencies.State.GetView(), 2).First.SignedStatement
	chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{Votes: [][]byte{vote.AppendTo(nil)}}))
	if node.sumMetric("zuvaro_api_work_seconds_total", evidenceTenant.Name, "votes") == 0 {
		t.Error("the call did not enter the lane that bounds the open submissions")
	}
}

func TestCommitProofOfAnotherBranchNamesItsSigners(t *testing.T) {
	node, client := startEvidenceNode(t)
	otherBranch := startTestNode(t)
	node.commitBatches()
	otherBranch.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")))
	for index, source := range []*testNode{node, otherBranch} {
		expectedPower := []types.Power{0, 30}[index]
		proof := chaintest.Must(callMethod(source.chain.GetCommit, &zuvarov1.GetCommitRequest{IncludeProofFile: true})).ProofFile
		var power types.Power
		if cases := chaintest.Must(callMethod(client.SubmitEvidence, &zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{proof}})).Cases; len(cases) > 0 {
			power = node.checkProofFile(cases[0].ProofFile).CulpritPower
		}
		if power != expectedPower {
			t.Errorf("the evidence names power %d, expected %d", power, expectedPower)
		}
	}
}

func TestBadEvidenceGetsASpecificCode(t *testing.T) {
	_, client := startEvidenceNode(t)
	for request, expected := range map[*zuvarov1.SubmitEvidenceRequest]zuvarov1.ErrorCode{
		{}:                          codeInvalidEvidence,
		{ProofFiles: []string{"{"}}: codeInvalidEvidence,
		{Votes: [][]byte{{1}}}:      codeInvalidEvidence,
		{ProofFiles: make([]string, zuvarov1.MaxEvidenceFiles+1)}: codeLimitExceeded,
		{Votes: make([][]byte, zuvarov1.MaxEvidenceVotes+1)}:      codeLimitExceeded,
	} {
		_, err := callMethod(client.SubmitEvidence, request)
		expectErrorCode(t, err, expected)
	}
}

func (isolatedNetwork) GetRoundTrip(transport.PeerID) (time.Duration, bool) { return 0, false }
