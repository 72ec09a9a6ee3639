package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxEvidenceRequestBytes leaves room for the escapes of the JSON encoding of a request.
const maxEvidenceRequestBytes = zuvarov1.MaxEvidenceBytes * 3 / 4

// replaceOversizedRequests splits each request whose proof files no node would accept. A forger chooses the size of its proof,
// but the evidence against it lies at the first difference from the real chain, and is small.
func (c *Client) replaceOversizedRequests(ctx context.Context, requests []*zuvarov1.SubmitEvidenceRequest) (replaced []*zuvarov1.SubmitEvidenceRequest, err error) {
	for _, request := range requests {
		if proto.Size(request) <= maxEvidenceRequestBytes || len(request.GetProofFiles()) == 0 {
			replaced = append(replaced, request)
			continue
		}
		files, err := c.reduceProofFiles(ctx, request.GetProofFiles())
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			replaced = append(replaced, &zuvarov1.SubmitEvidenceRequest{ProofFiles: []string{file}})
		}
		if len(request.GetVotes()) > 0 {
			replaced = append(replaced, &zuvarov1.SubmitEvidenceRequest{Votes: request.GetVotes()})
		}
	}
	return replaced, nil
}

// reduceProofFiles returns the evidence between files, and each file or, if it is too large, its evidence against the chain.
func (c *Client) reduceProofFiles(ctx context.Context, files []string) (reduced []string, err error) {
	var earlier []*verify.Branch
	var oversizeErr error
	// The files may share thousands of epoch proofs.
	anchor := c.chain.lightClient.GetAnchor().WithCachingScheme()
	addEvidence := func(first, second *verify.Branch) {
		texts, err := encodeEvidenceForNodes(anchor, first, second, maxEvidenceRequestBytes)
		reduced, oversizeErr = append(reduced, texts...), cmp.Or(oversizeErr, err)
	}
	for index, text := range files {
		branches, err := verifyBranches(anchor, []byte(text))
		if err != nil {
			return nil, fmt.Errorf("file %d: %w", index+1, err)
		}
		previousCount := len(reduced)
		for _, branch := range branches {
			for _, other := range earlier {
				addEvidence(other, branch)
			}
		}
		if earlier = append(earlier, branches...); len(text) <= maxEvidenceRequestBytes {
			reduced = append(reduced, text)
			continue
		}
		isCompared := len(branches) > 0
		for _, branch := range branches {
			own, err := c.fetchComparableBranch(ctx, branch)
			if err != nil {
				return nil, fmt.Errorf("file %d exceeds the limit of a request, so the client compares it: %w", index+1, err)
			}
			addEvidence(own, branch)
			isCompared = isCompared && own.GetHeight() == branch.GetHeight()
		}
		// Nodes keep a proof above their tip and commit an evidence file, which the client cannot do for them.
		if envelope, _ := verify.DecodeEnvelope([]byte(text)); len(reduced) == previousCount && (!isCompared || envelope.Kind == verify.EvidenceKind) {
			return nil, fmt.Errorf("file %d has %d bytes, which exceeds the limit of a request, and it contradicts no block up to the chain's tip", index+1, len(text))
		}
	}
	return reduced, oversizeErr
}

// encodeEvidenceForNodes returns the strongest evidence between two branches and, because either may be the chain's, the strongest
// under the validator sets of each, which a block can commit. It fails if there is evidence, and none fits maxBytes.
func encodeEvidenceForNodes(anchor *verify.Anchor, first, second *verify.Branch, maxBytes int) (texts []string, err error) {
	strongest, verdict := verify.CompareBranches(first, second)
	if strongest == nil {
		return nil, nil
	}
	files := []*verify.EvidenceFile{strongest}
	for _, branch := range []*verify.Branch{first, second} {
		if !branch.HasValidatorsOf(strongest) {
			if file, _ := verify.CompareBranchesWhere(first, second, branch.HasValidatorsOf); file != nil {
				files = append(files, file)
			}
		}
	}
	for _, file := range files {
		text := string(file.Encode())
		if len(text) > maxBytes {
			if file = file.TrimEpochProofs(); len(file.Check(anchor).Culprits) > 0 {
				text = string(file.Encode())
			}
		}
		if len(text) <= maxBytes && !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	if len(texts) == 0 {
		return nil, fmt.Errorf("the files prove a fork (%s at height %d, %d validators named), but its evidence exceeds the %d bytes of a request; zuvaro verify prints it",
			verdict.Class, verdict.Height, len(verdict.Culprits), maxBytes)
	}
	return texts, nil
}

// verifyBranches returns the branch of a proof, or those of the epoch proofs of an evidence file.
func verifyBranches(anchor *verify.Anchor, data []byte) (branches []*verify.Branch, err error) {
	var files []verify.BranchFile
	if evidence, evidenceErr := verify.DecodeEvidenceFile(data); evidenceErr == nil {
		for _, side := range []*verify.EvidenceSide{&evidence.First, &evidence.Second} {
			if len(side.EpochProofs) > 0 {
				files = append(files, verify.NewCutoffFile(evidence.Envelope, side.EpochProofs))
			}
		}
	} else {
		file, err := verify.DecodeBranchFile(data)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	for _, file := range files {
		branch, err := file.VerifyBranch(anchor)
		if err != nil {
			return nil, err
		}
		branches = append(branches, branch)
	}
	return branches, nil
}

// fetchComparableBranch returns the chain's branch at the height of other, or at the tip if that is lower.
func (c *Client) fetchComparableBranch(ctx context.Context, other *verify.Branch) (*verify.Branch, error) {
	file, err := c.GetCommitProof(ctx, 0)
	if err == nil && file.GetHeight() > other.GetHeight() {
		file, err = c.GetCommitProof(ctx, other.GetHeight())
	}
	if err != nil {
		return nil, err
	}
	return file.VerifyBranch(c.chain.lightClient.GetAnchor())
}
