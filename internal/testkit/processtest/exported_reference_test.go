package processtest

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLookupFindsAReferenceAsTheResultsFileSpellsIt(t *testing.T) {
	c, results := startConsortium(t), filepath.Join(t.TempDir(), "results.csv")
	references := []string{"INV-7;-CN-2", "+4420-INV-9", "+1;-2;@3", "+5;\u00b4-6", "'+7", "+" + strings.Repeat("x", types.MaxReferenceLength-1)}
	content := paymentHeader
	for _, reference := range references {
		content += "101,201,1,USD," + reference + ",\n"
	}
	c.runOnline(0, "transfer submit %s --out %s", writeTemporaryFile(t, "payments.csv", content), results)
	rows := readRows(t, results)
	for index, reference := range references {
		const lookup = "transfer get --firm firm00 --reference %s"
		if actual, expected := c.runOnline(0, lookup, rows[index]["reference"]), c.runOnline(0, lookup, reference); actual != expected {
			t.Errorf("the lookup of %q gives\n%s\nexpected\n%s", rows[index]["reference"], actual, expected)
		}
	}
	expectText(t, c.runOnline(1, "transfer get --firm firm00 --reference %s", "'+4420-INV-10"), "has not used")
}
