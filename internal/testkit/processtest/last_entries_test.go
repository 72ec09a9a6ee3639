package processtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestExportEndsEachFeedWithItsLastBlock(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003") // The acknowledgement now needs v000.
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "last.csv", paymentHeader+"101,201,5000.00,USD,last,\n"))
	feed := c.runOnline(0, "feed --firm firm01 --details")
	c.stopNodes("v000", "v001", "v002")
	export := filepath.Join(t.TempDir(), "export")
	output := runCommand(t, 0, "founding export --home %s --name second --founders firm00,firm01 --out %s --height %s",
		c.GetHomeDirectory("v000"), export, findText(t, `(\d+),\d+,[^,]+,201,credit,5000.00,`, feed))
	expectText(t, output, "firm01.last-entries.csv")
	content := string(chaintest.Must(os.ReadFile(filepath.Join(export, "firm01.last-entries.csv"))))
	expectText(t, content, ",201,credit,5000.00,USD,101,firm00,last,settled")
	expectText(t, feed, content)
}
