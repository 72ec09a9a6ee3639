package outputfile

import (
	"reflect"
	"testing"
)

func TestReceiptsWithAConfirmAndWithASuccessorMakeOneClaim(t *testing.T) {
	confirmed := decodeClaim([]byte(`{"receipt": {"index": 3, "confirm": {"signers": "07"}}}`))
	succeeded := decodeClaim([]byte(`{"receipt": {"index": 3, "successor": {"commit": {"signers": "0e"}}}}`))
	if confirmed == nil || !reflect.DeepEqual(confirmed, succeeded) {
		t.Errorf("the claims %v and %v differ", confirmed, succeeded)
	}
}
