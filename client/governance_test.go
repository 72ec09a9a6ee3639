package client_test

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const fakeGroupCount = 3

// ListGroups serves fakeGroupCount groups, one in each page.
func (n *fakeNode) ListGroups(_ context.Context, request *connect.Request[zuvarov1.ListGroupsRequest]) (*connect.Response[zuvarov1.ListGroupsResponse], error) {
	post := action.PostGroup{Deadline: 1, Rows: []action.GroupRow{{Debit: 1, Credit: 2, Amount: 100, Asset: chaintest.USD}}}
	reference := fmt.Sprint("group-", request.Msg.Cursor)
	group := &zuvarov1.PostedGroup{
		Id: post.GetID(0, reference).String(), Reference: reference, DeadlineMs: 1,
		Rows: []*zuvarov1.PostedRow{{DebitAccount: 1, CreditAccount: 2, Amount: "1.00", Asset: "USD", Decimals: 2}},
	}
	return connect.NewResponse(&zuvarov1.ListGroupsResponse{
		Height: uint64(len(n.getView().Blocks)), Groups: []*zuvarov1.PostedGroup{group}, NextCursor: (request.Msg.Cursor + 1) % fakeGroupCount,
	}), nil
}

func TestListGroupsJoinsAllPagesUnlessItHasAPageSize(t *testing.T) {
	t.Parallel()
	c := newFixture(t, longWindow).newClient(0)
	for _, test := range []struct {
		request  *zuvarov1.ListGroupsRequest
		expected string
	}{
		{nil, "[group-0 group-1 group-2] 0"},
		{&zuvarov1.ListGroupsRequest{Cursor: 1}, "[group-1 group-2] 0"},
		{&zuvarov1.ListGroupsRequest{Cursor: 1, PageSize: 1}, "[group-1] 2"},
	} {
		response, err := c.ListGroups(t.Context(), test.request)
		var references []string
		for _, group := range response.GetGroups() {
			references = append(references, group.GetReference())
		}
		if actual := fmt.Sprint(references, " ", response.GetNextCursor()); err != nil || actual != test.expected {
			t.Errorf("request %v gives %s and the error %v, expected %s", test.request, actual, err, test.expected)
		}
	}
}
