package scenario

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// getServices returns the public API of one node, without the SDK's failover.
func (r *run) getServices(node int) client.Services {
	url := r.cluster.Nodes[node].GetAPIURL()
	return client.Services{Chain: zuvarov1connect.NewChainServiceClient(r.httpClient, url), Evidence: zuvarov1connect.NewEvidenceServiceClient(r.httpClient, url)}
}

func (r *run) getHeight(node int) (types.Height, error) {
	response, err := r.getServices(node).Chain.GetStatus(r.ctx, connect.NewRequest(new(zuvarov1.GetStatusRequest)))
	if err != nil {
		return 0, fmt.Errorf("status of %s: %w", r.getName(node), err)
	}
	return types.Height(response.Msg.Height), nil
}

func (r *run) waitForHeight(node int, height types.Height) error {
	return r.waitUntil(fmt.Sprintf("%s commits height %d", r.getName(node), height), func() (bool, error) {
		current, err := r.getHeight(node)
		return current >= height, err
	})
}

// getCommitProof waits until node has committed height, and returns its proof unverified.
func (r *run) getCommitProof(node int, height types.Height) (*verify.ProofFile, error) {
	if err := r.waitForHeight(node, height); err != nil {
		return nil, err
	}
	response, err := r.getServices(node).Chain.GetCommit(r.ctx, connect.NewRequest(&zuvarov1.GetCommitRequest{Height: uint64(height), IncludeProofFile: true}))
	if err != nil {
		return nil, fmt.Errorf("commit %d of %s: %w", height, r.getName(node), err)
	}
	return verify.DecodeProofFile([]byte(response.Msg.ProofFile))
}

func (r *run) submitEvidence(node int, request *zuvarov1.SubmitEvidenceRequest) (*zuvarov1.SubmitEvidenceResponse, error) {
	response, err := r.getServices(node).Evidence.SubmitEvidence(r.ctx, connect.NewRequest(request))
	if err != nil {
		return nil, fmt.Errorf("submit evidence to %s: %w", r.getName(node), err)
	}
	return response.Msg, nil
}

func (r *run) submitProofs(node int, files ...*verify.ProofFile) (*zuvarov1.SubmitEvidenceResponse, error) {
	request := new(zuvarov1.SubmitEvidenceRequest)
	for _, file := range files {
		request.ProofFiles = append(request.ProofFiles, string(file.Encode()))
	}
	return r.submitEvidence(node, request)
}

func (r *run) submitVotes(node int, votes ...types.SignedStatement) error {
	for _, request := range client.NewVoteRequests(votes) {
		if _, err := r.submitEvidence(node, request); err != nil {
			return err
		}
	}
	return nil
}

// exportEvidence retries, because the API limits the work of an anonymous caller.
func (r *run) exportEvidence(node int, id string) (text string, err error) {
	err = r.waitUntil(fmt.Sprintf("%s exports evidence %s", r.getName(node), id), func() (bool, error) {
		response, err := r.getServices(node).Evidence.ExportEvidence(r.ctx, connect.NewRequest(&zuvarov1.ExportEvidenceRequest{Id: id}))
		if err == nil {
			text = response.Msg.ProofFile
		}
		return true, err
	})
	return text, err
}

// metricValues holds the sum of each metric over its labels.
type metricValues map[string]float64

func (r *run) readMetrics(node int) (metricValues, error) {
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "http://"+r.cluster.Nodes[node].MetricsAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("metrics of %s: %w", r.getName(node), err)
	}
	defer response.Body.Close()
	values, lines := metricValues{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		if nameEnd := strings.IndexAny(line, "{ "); nameEnd > 0 && line[0] != '#' {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			values[line[:nameEnd]] += value
		}
	}
	return values, lines.Err()
}

// The metrics that scenarios check.
const (
	forkProofsMetric        = "zuvaro_evidence_fork_proofs"
	committedOffensesMetric = "zuvaro_evidence_committed_offenses_total"
	pendingMetric           = "zuvaro_evidence_pending_identities"
	refusedBlocksMetric     = "zuvaro_evidence_refused_blocks_total"
)

// countLostRounds returns the sum of the commit rounds of the heights from first to last.
func (r *run) countLostRounds(node int, first, last types.Height) (roundCount int, err error) {
	for height := first; height <= last; height++ {
		proof, err := r.getCommitProof(node, height)
		if err != nil {
			return 0, err
		}
		roundCount += int(proof.Commit.Round)
	}
	return roundCount, nil
}
