package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The test calls the handler without its interceptor, which charges only a complete response.
func TestListGroupsStopsBuildingAtTheMemoryShareOfItsTenant(t *testing.T) {
	const groupCount = 64
	node, post := startTestNode(t), *trade
	post.Rows = slices.Repeat(trade.Rows, types.MaxGroupTransfers/len(trade.Rows))
	var batches []*types.Batch
	for number := range groupCount {
		batches = append(batches, node.signAction(0, fmt.Sprint("trade-", number), &post))
	}
	node.commitBatches(batches...)
	handler := &governanceService{service: &service{Dependencies: node.dependencies, chainID: node.Genesis.GetChainID(), tokens: newTokenCache()}}
	handler.CatchUpTimeout = queryTimeout
	ctx := context.WithValue(t.Context(), serverIdentityKey{}, &serverIdentity{publicAddresses: []string{strings.TrimPrefix(node.url, "http://")}})
	listGroups := func(memoryBytes int64) (*connect.Response[zuvarov1.ListGroupsResponse], error) {
		arbiter := newShares(ServerConfig{changeShares: func(config *fairshare.Config) { config.Capacities[fairshare.Memory] = memoryBytes }})
		link, tenant := &connection{shares: arbiter, address: "127.0.0.1/32"}, fairshare.Tenant{Name: node.Genesis.Firms[0].Name}
		c := &call{connection: link, tenant: tenant, account: link.openAccount(tenant), cancel: func(error) {}, lane: readLane}
		c.memory = c.account.NewLease(fairshare.Memory, func() {})
		defer c.setPhase(endedPhase)
		request := connect.NewRequest(&zuvarov1.ListGroupsRequest{IncludeEnded: true})
		request.Header().Set("Authorization", "Bearer "+node.signFirmToken(0))
		return handler.ListGroups(context.WithValue(ctx, callKey{}, c), request)
	}
	if response, err := listGroups(minMemoryBytes); err != nil || len(response.Msg.Groups) != groupCount {
		t.Fatalf("the error is %v, expected %d groups", err, groupCount)
	}
	_, err := listGroups(callBytes)
	if refusal, isRefusal := errors.AsType[*apiError](err); !isRefusal || refusal.code != codeOverloaded {
		t.Errorf("with a share of %d bytes the error is %v, expected OVERLOADED", callBytes, err)
	}
	// Other goroutines only add allocations, so the least count is that of the handler.
	countAllocations := func(memoryBytes int64) float64 {
		counts := make([]float64, 20)
		for index := range counts {
			counts[index] = testing.AllocsPerRun(1, func() { _, _ = listGroups(memoryBytes) })
		}
		return slices.Min(counts)
	}
	if refusedCount, completeCount := countAllocations(callBytes), countAllocations(minMemoryBytes); refusedCount > completeCount/4 {
		t.Errorf("a refused call allocates %v times, expected at most a quarter of the %v of a complete one", refusedCount, completeCount)
	}
}

func TestPagesOfListGroupsEqualTheWholeList(t *testing.T) {
	const groupCount = 2*groupsPerTurn + 3
	node := startTestNode(t)
	var batches []*types.Batch
	for number := range groupCount {
		batches = append(batches, node.signAction(0, fmt.Sprint("trade-", number), trade))
	}
	node.commitBatches(batches...)
	governance := zuvarov1connect.NewGovernanceServiceClient(http.DefaultClient, node.url)
	listGroups := func(request *zuvarov1.ListGroupsRequest) (*zuvarov1.ListGroupsResponse, error) {
		return callMethod(governance.ListGroups, request, node.signFirmToken(0))
	}
	whole, err := listGroups(new(zuvarov1.ListGroupsRequest))
	if err != nil || len(whole.Groups) != groupCount || whole.NextCursor != 0 {
		t.Fatalf("without page_size the response is %v and the error %v, expected %d groups", whole, err, groupCount)
	}
	for _, pageSize := range []int{1, groupsPerTurn, groupsPerTurn + 1, groupCount, zuvarov1.MaxPageSize} {
		request := &zuvarov1.ListGroupsRequest{PageSize: uint32(pageSize)}
		for first := 0; first < groupCount; first += pageSize {
			page, err := listGroups(request)
			expected := &zuvarov1.ListGroupsResponse{Height: whole.Height, Groups: whole.Groups[first:min(first+pageSize, groupCount)], NextCursor: page.GetNextCursor()}
			if err != nil || !proto.Equal(page, expected) || (page.NextCursor == 0) != (first+pageSize >= groupCount) {
				t.Fatalf("with page_size %d, the page from group %d is %v and the error %v", pageSize, first, page, err)
			}
			request.Cursor = page.NextCursor
		}
	}
	if _, err := listGroups(&zuvarov1.ListGroupsRequest{PageSize: zuvarov1.MaxPageSize + 1}); err == nil {
		t.Error("a page_size above the limit was accepted")
	}
}
