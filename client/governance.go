package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// ExecuteAction signs value with the client's key of firm, and waits for its result. Like a transfer,
// it executes once for each reference; a repeat returns the first result.
func (c *Client) ExecuteAction(ctx context.Context, firm, reference string, value action.Action) (Result, error) {
	_, payload, err := c.encodeAction(firm, value)
	if err != nil {
		return Result{}, err
	}
	result, err := c.SubmitAction(ctx, Action{Reference: reference, Payload: payload, Signers: []FirmKey{c.firms[firm].FirmKey}})
	switch value.(type) {
	case *action.PostGroup, *action.ApproveGroup, *action.WithdrawGroup:
		result.reportUnsettledGroup()
	}
	_, result.isApproval = value.(*action.ApproveGroup)
	return result, err
}

func (c *Client) encodeAction(firm string, value action.Action) (types.Signer, []byte, error) {
	signer, err := c.GetSigner(firm)
	if err != nil {
		return signer, nil, err
	}
	payload, err := action.Encode(value)
	return signer, payload, err
}

// PreviewAction returns what ExecuteAction would do now. Unlike a result,
// the preview of a refusal says why.
func (c *Client) PreviewAction(ctx context.Context, firm, reference string, value action.Action) (*zuvarov1.PreviewActionResponse, error) {
	signer, payload, err := c.encodeAction(firm, value)
	if err != nil {
		return nil, err
	}
	message := &zuvarov1.PreviewActionRequest{Firm: firm, Key: signer.Key[:], Payload: payload, Reference: reference}
	return readGovernance(ctx, c, firm, func(ctx context.Context, n *node) (*zuvarov1.PreviewActionResponse, error) {
		return callAuthorized(ctx, c, n, n.Governance.PreviewAction, message)
	})
}

// GetConsortium returns the firms, bonds, validator roster and parameters, at the response's height or a later one.
func (c *Client) GetConsortium(ctx context.Context) (*zuvarov1.GetConsortiumResponse, error) {
	return readGovernance(ctx, c, "", func(ctx context.Context, n *node) (*zuvarov1.GetConsortiumResponse, error) {
		return callAuthorized(ctx, c, n, n.Governance.GetConsortium, &zuvarov1.GetConsortiumRequest{})
	})
}

// ListGroups returns the posted groups that the client's firms are party to, at the response's height or a later one.
// Each id is checked against the group's rows, deadline, flags and reference, so approving an id approves exactly what is listed.
// It reads every page from the cursor of message on.
func (c *Client) ListGroups(ctx context.Context, message *zuvarov1.ListGroupsRequest) (*zuvarov1.ListGroupsResponse, error) {
	response, err := c.readGroupPage(ctx, message)
	for err == nil && response.GetNextCursor() != 0 {
		message = proto.CloneOf(message)
		message.Cursor = response.GetNextCursor()
		var page *zuvarov1.ListGroupsResponse
		if page, err = c.readGroupPage(ctx, message); err != nil {
			return nil, err
		}
		response.Groups, response.NextCursor = append(response.Groups, page.GetGroups()...), page.GetNextCursor()
	}
	return response, err
}

func (c *Client) readGroupPage(ctx context.Context, message *zuvarov1.ListGroupsRequest) (*zuvarov1.ListGroupsResponse, error) {
	return readGovernance(ctx, c, "", func(ctx context.Context, n *node) (*zuvarov1.ListGroupsResponse, error) {
		response, err := callAuthorized(ctx, c, n, n.Governance.ListGroups, message)
		if cursor := response.GetNextCursor(); cursor != 0 && (cursor <= message.GetCursor() || len(response.GetGroups()) == 0) {
			return nil, fmt.Errorf("%w: the cursor of the groups does not advance", verify.ErrInvalid)
		}
		for _, group := range response.GetGroups() {
			if err := checkGroupID(group); err != nil {
				return nil, fmt.Errorf("%w: group %.64q: %w", verify.ErrInvalid, group.GetId(), err)
			}
		}
		return response, err
	})
}

// ListDebitLimits returns the debit limits of the keys of the firm with firmName, and how much of each is used.
func (c *Client) ListDebitLimits(ctx context.Context, firmName string) (*zuvarov1.ListDebitLimitsResponse, error) {
	return readGovernance(ctx, c, firmName, func(ctx context.Context, n *node) (*zuvarov1.ListDebitLimitsResponse, error) {
		return callAuthorized(ctx, c, n, n.Governance.ListDebitLimits, &zuvarov1.ListDebitLimitsRequest{Firm: firmName})
	})
}

// readGovernance is readCurrentState for a call with credentials about the firm with firmName, which may be empty.
func readGovernance[T stateMessage](ctx context.Context, c *Client, firmName string, send func(context.Context, *node) (T, error)) (response T, err error) {
	if err := c.checkReadKeys(); err != nil {
		return response, err
	}
	return readCurrentState(ctx, c, c.selectOwnFirm(firmName), send)
}

func checkGroupID(group *zuvarov1.PostedGroup) error {
	var id action.GroupID
	if err := id.UnmarshalText([]byte(group.GetId())); err != nil {
		return err
	}
	post := action.PostGroup{Deadline: types.Time(group.GetDeadlineMs()), WaitsForFunds: group.GetWaitsForFunds(), IsNet: group.GetIsNet()}
	for _, row := range group.GetRows() {
		leg, err := parseGroupRow(row)
		if err != nil {
			return err
		}
		post.Rows = append(post.Rows, leg)
	}
	actual := post.GetID(id.GetPoster(), group.GetReference())
	if group.GetIsLegacy() && !post.WaitsForFunds && !post.IsNet {
		actual = (&action.PostGroupV1{Rows: post.Rows, Deadline: post.Deadline}).GetID(id.GetPoster(), group.GetReference())
	}
	if actual != id {
		return fmt.Errorf("its content has the id %s", actual)
	}
	return nil
}
