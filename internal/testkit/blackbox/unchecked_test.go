package blackbox

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAnswerToAnUncheckedBatchMustAgreeWithTheSDK(t *testing.T) {
	const checkedHeight = 10
	settled := &zuvarov1.BatchResult{Outcomes: &zuvarov1.BatchOutcomes{FirstPosition: &zuvarov1.Position{Height: 12}, Statuses: []byte{byte(types.StatusSettled)}}}
	newRefusal := func(code zuvarov1.ErrorCode) *zuvarov1.BatchResult {
		return &zuvarov1.BatchResult{Error: &zuvarov1.Error{Code: code}}
	}
	used, settledAt12 := newRefusal(zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED), client.Result{Status: client.StatusSettled, Height: 12}
	for name, test := range map[string]struct {
		answer  *zuvarov1.BatchResult
		result  client.Result
		isValid bool
	}{
		"no answer":                {nil, settledAt12, true},
		"same outcome":             {settled, settledAt12, true},
		"timeout of the SDK":       {settled, client.Result{Status: client.StatusUnknown, Err: client.ErrTimeout}, true},
		"refusal of a used row":    {used, client.Result{Status: client.StatusSettled, Height: 3, IsRepeat: true}, true},
		"second execution":         {settled, client.Result{Status: client.StatusSettled, Height: 3, IsRepeat: true}, false},
		"execution of a conflict":  {settled, client.Result{Status: client.StatusRefused, Err: client.ErrReferenceUsed}, false},
		"other status":             {settled, client.Result{Status: types.StatusInsufficientFunds.String(), Height: 12}, false},
		"refusal of a new row":     {used, settledAt12, false},
		"refusal of a valid batch": {newRefusal(zuvarov1.ErrorCode_ERROR_CODE_MALFORMED_BATCH), settledAt12, false},
	} {
		if err := checkUncheckedAnswer(checkedHeight, test.answer, &test.result); (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
