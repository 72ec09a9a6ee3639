package processtest

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestRowThatWaitedIsAuditedAndExportedByItsEnd(t *testing.T) {
	t.Parallel()
	cluster, setPath := devnettest.Start(t, devnettest.NewInitOptions(t, 1)), filepath.Join(t.TempDir(), "day.receipts")
	genesisPath := filepath.Join(cluster.Directory, "genesis.json")
	submitRow := func(expectedExitCode int, row, flags string) {
		runCommand(t, expectedExitCode, "transfer submit %s --devnet %s "+flags, writeTemporaryFile(t, "row.csv", paymentHeader+row+",\n"), cluster.Directory)
	}
	const waitingRow = "101,102,1000001.00,USD,WAITS"
	submitRow(3, waitingRow, "--queue --deadline 1h --receipt-set "+setPath)
	runCommand(t, 3, "transfer get --firm firm00 --reference WAITS --devnet %s", cluster.Directory)
	submitRow(1, "102,101,9000000.00,USD,FAILS", "")
	runCommand(t, 4, "transfer get --firm firm00 --reference FAILS --devnet %s", cluster.Directory)
	submitRow(0, "102,101,1.00,USD,FUNDS", "")
	submitRow(0, waitingRow, "--queue --deadline 1h --follow --receipt-set "+setPath)

	report := runCommand(t, 0, "verify --genesis %s %s", genesisPath, setPath)
	if expectText(t, report, "Status settled: 1\n", "count only by their end: 1\n"); strings.Contains(report, "Status waiting") {
		t.Errorf("the settled row also counts as waiting: %s", report)
	}
	expectText(t, runCommand(t, 0, "receipt export %s --genesis %s --reference WAITS", setPath, genesisPath), `"status": "settled"`)
}
