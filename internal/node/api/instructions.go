package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// ListInstructions implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListInstructions(context.Context, *connect.Request[zuvarov1.ListInstructionsRequest],
) (*connect.Response[zuvarov1.ListInstructionsResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the ledger lists no instructions yet"))
}

func (s *service) isPartyToOpenPost(*caller, *provenOutcome) bool { return false }
