package types_test

import (
	"encoding/json"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The TypeScript verifier checks these names while it decodes, so also in an epoch proof below the anchor.
func TestDecodingChecksTheNamesOfAnInsertedValidator(t *testing.T) {
	for names, isValid := range map[[2]string]bool{{"v001", "firm00"}: true, {"v 1", "firm00"}: false, {"v001", ""}: false} {
		validator := chaintest.NewValidator(names[0], 0, 1, 10)
		validator.Firm = names[1]
		data := chaintest.Must(json.Marshal(types.ValidatorChanges{Removed: []uint16{}, Inserted: []types.InsertedValidator{{Index: 1, Validator: validator}}}))
		var decoded types.ValidatorChanges
		if err := types.DecodeJSON(data, &decoded); (err == nil) != isValid || (isValid && decoded.Inserted[0].Validator != validator) {
			t.Errorf("the names %q give %+v and the error %v", names, decoded, err)
		}
	}
}
