package client

import (
	"context"
	"fmt"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// ExecuteAction signs value with the client's key of firm, and waits for its result. Like a transfer,
// it executes once for each reference; a repeat returns the first result.
func (c *Client) ExecuteAction(ctx context.Context, firm, reference string, value action.Action) (Result, error) {
	results, err := c.ExecuteActions(ctx, firm, []ActionRequest{{Reference: reference, Action: value}})
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// ActionRequest is an action with the reference under which it executes once.
type ActionRequest struct {
	Reference string
	Action    action.Action
	// IsReferenceOriginal is that of Transfer, and also covers a trade id.
	IsReferenceOriginal bool
}

// ExecuteActions is ExecuteAction for many independent actions, such as the trades of a file. They execute in any order, and
// none does if one is invalid. If ctx ends first, they may still execute.
func (c *Client) ExecuteActions(ctx context.Context, firm string, requests []ActionRequest) ([]Result, error) {
	entries := make([]*entry, len(requests))
	for index, request := range requests {
		signer, payload, err := c.encodeAction(firm, request.Action)
		if err == nil {
			entries[index], err = c.newActionEntry(request.Reference, payload, []types.Signer{signer}, c.firms[firm].PrivateKey)
		}
		if grant, isGrant := request.Action.(*action.GrantMandate); err == nil && isGrant {
			err = c.checkGrant(ctx, firm, request.Reference, grant)
		}
		if change, isChange := request.Action.(*action.SetKeys); err == nil && isChange {
			err = c.checkKeyGrants(ctx, firm, request.Reference, change)
		}
		if err != nil {
			return nil, fmt.Errorf("action with reference %.80q: %w", request.Reference, err)
		}
		entries[index].rows[0].isReferenceOriginal = request.IsReferenceOriginal
	}
	results, finished := make([]Result, len(requests)), make(chan struct{}, len(requests))
	for index, e := range entries {
		if err := c.enqueueEntry(ctx, e, func(own []Result) { results[index] = own[0]; finished <- struct{}{} }); err != nil {
			return nil, err
		}
	}
	for range entries {
		select {
		case <-finished:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	for index := range results {
		results[index].reportGroupAction(requests[index].Action)
	}
	return results, nil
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
// the preview of a refusal says why. For a used reference, the status is that of FindActionResult.
func (c *Client) PreviewAction(ctx context.Context, firm, reference string, value action.Action) (*zuvarov1.PreviewActionResponse, error) {
	signer, payload, err := c.encodeAction(firm, value)
	if err != nil {
		return nil, err
	}
	message := &zuvarov1.PreviewActionRequest{Firm: firm, Key: signer.Key[:], Payload: payload, Reference: reference}
	preview, err := readAuthorizedState(ctx, c, firm, 0, func(ctx context.Context, n *node) (*zuvarov1.PreviewActionResponse, error) {
		return callAuthorized(ctx, c, n, n.Governance.PreviewAction, message)
	})
	if err != nil || reference == "" {
		return preview, err
	}
	first, isDecided, err := c.findActionResult(ctx, firm, reference, value, types.Height(preview.GetHeight()))
	switch {
	case err != nil:
		return nil, err
	case isDecided && first.Err != nil && !first.HasReceipt():
		preview.Status, preview.Reason = first.Status, first.Err.Error()
	case isDecided && first.Status != preview.GetStatus():
		preview.Status, preview.Reason = first.Status, fmt.Sprintf("that is the first result of reference %q, at %d:%d", reference, first.Height, first.Index)
	}
	return preview, nil
}

// GetConsortium returns the firms, bonds, validator roster and parameters, at the response's height or a later one.
func (c *Client) GetConsortium(ctx context.Context) (*zuvarov1.GetConsortiumResponse, error) {
	return c.readConsortium(ctx, "")
}

func (c *Client) readConsortium(ctx context.Context, firmName string) (*zuvarov1.GetConsortiumResponse, error) {
	return readAuthorizedState(ctx, c, firmName, 0, func(ctx context.Context, n *node) (*zuvarov1.GetConsortiumResponse, error) {
		return callAuthorized(ctx, c, n, n.Governance.GetConsortium, &zuvarov1.GetConsortiumRequest{})
	})
}

// ListGroups returns the posted groups that the client's firms are party to, at the response's height or a later one.
// Each id is checked against the group's rows, deadline and reference, so approving an id approves exactly what is listed.
// With a PageSize it returns that page. Without one it reads and joins all pages, so a group that ends meanwhile may be listed as pending.
func (c *Client) ListGroups(ctx context.Context, message *zuvarov1.ListGroupsRequest) (*zuvarov1.ListGroupsResponse, error) {
	if message.GetPageSize() != 0 {
		return c.readGroupPage(ctx, message)
	}
	joined := &zuvarov1.ListGroupsResponse{Height: math.MaxUint64, NextCursor: message.GetCursor()}
	for {
		page, err := c.readGroupPage(ctx, &zuvarov1.ListGroupsRequest{
			Id: message.GetId(), IncludeEnded: message.GetIncludeEnded(), Cursor: joined.NextCursor, PageSize: zuvarov1.MaxPageSize,
		})
		if err != nil {
			return nil, err
		}
		joined.Height, joined.Groups = min(joined.Height, page.GetHeight()), append(joined.Groups, page.GetGroups()...)
		if joined.NextCursor = page.GetNextCursor(); joined.NextCursor == 0 {
			return joined, nil
		}
	}
}

func (c *Client) readGroupPage(ctx context.Context, message *zuvarov1.ListGroupsRequest) (*zuvarov1.ListGroupsResponse, error) {
	return readAuthorizedState(ctx, c, "", 0, func(ctx context.Context, n *node) (*zuvarov1.ListGroupsResponse, error) {
		response, err := callAuthorized(ctx, c, n, n.Governance.ListGroups, message)
		if next := response.GetNextCursor(); next != 0 && (next <= message.GetCursor() || len(response.GetGroups()) == 0) {
			return nil, fmt.Errorf("%w: next_cursor %d follows cursor %d and %d groups", verify.ErrInvalid, next, message.GetCursor(), len(response.GetGroups()))
		}
		for _, group := range response.GetGroups() {
			if err := checkGroupID(group); err != nil {
				return nil, fmt.Errorf("%w: group %.64q: %w", verify.ErrInvalid, group.GetId(), err)
			}
		}
		return response, err
	})
}

func checkGroupID(group *zuvarov1.PostedGroup) error {
	var id action.GroupID
	if err := id.UnmarshalText([]byte(group.GetId())); err != nil {
		return err
	}
	post := action.PostGroup{Deadline: types.Time(group.GetDeadlineMs())}
	for _, row := range group.GetRows() {
		asset, err := parseAsset(row.GetAsset(), row.GetDecimals())
		if err != nil {
			return err
		}
		amount, err := asset.ParseAmount(row.GetAmount())
		if err != nil {
			return err
		}
		post.Rows = append(post.Rows, action.GroupRow{
			Debit: types.AccountID(row.GetDebitAccount()), Credit: types.AccountID(row.GetCreditAccount()), Amount: amount, Asset: asset,
		})
	}
	if actual := post.GetID(id.GetPoster(), group.GetReference()); actual != id {
		return fmt.Errorf("its content has the id %s", actual)
	}
	return nil
}
