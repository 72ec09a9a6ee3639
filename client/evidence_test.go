package client_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// repeatedEvidence lists entry until the offset reaches endOffset.
type repeatedEvidence struct {
	zuvarov1connect.EvidenceServiceClient
	entry     *zuvarov1.EvidenceCase
	endOffset uint32
}

func (r repeatedEvidence) ListEvidence(_ context.Context, request *connect.Request[zuvarov1.ListEvidenceRequest]) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	page := &zuvarov1.ListEvidenceResponse{TotalCount: math.MaxUint32}
	if request.Msg.GetOffset() < r.endOffset {
		page.Cases = slices.Repeat([]*zuvarov1.EvidenceCase{r.entry}, 50)
	}
	return connect.NewResponse(page), nil
}

func TestListOfALyingNodeHasABoundedSize(t *testing.T) {
	for _, node := range []repeatedEvidence{
		{entry: new(zuvarov1.EvidenceCase), endOffset: 5_000_000}, {entry: &zuvarov1.EvidenceCase{Id: strings.Repeat("0", 1<<20)}, endOffset: 1000},
	} {
		if cases, err := (client.Services{Evidence: node}).ListEvidence(t.Context()); err == nil || !strings.Contains(err.Error(), "exceed the limit") {
			t.Errorf("got %d cases and error %v, expected the limit's error", len(cases), err)
		}
	}
}
