package client_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOneOfTwoSubmissionsThatSpanTheStartOfProtocol3IsARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) { response.Protocol = uint32(types.Protocol2) }})
	var violation error
	if first, second := f.submitOverlapping(); !first.IsRepeat && !second.IsRepeat {
		violation = errors.New("a row that was checked in protocol 2 and executed in protocol 3 has IsRepeat unset for two clients")
	}
	knownissue.ExpectFailure(t, "repeat-unmarked-across-upgrade", violation)
}
