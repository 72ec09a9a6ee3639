package processtest

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestNoFirmSignsForAnUnknownDebitAccountAmongSeveral(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,INV-76,\n777,301,250.00,USD,INV-77,\n")
	expectText(t, devnettest.Run(t, 2, "transfer", "submit", payments, "--devnet", cluster.Directory).Stderr, "line 3", "debit_account 777 does not exist")
	for _, reference := range []string{"INV-76", "INV-77"} {
		expectText(t, devnettest.Run(t, 1, "transfer", "get", "--firm", "firm00", "--reference", reference, "--devnet", cluster.Directory).Stderr, "not used")
	}
}

func TestFileIsNotRefusedForWhatOnlyANodeKnows(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, devnet.Init(directory, devnettest.NewInitOptions(t, 4)))
	payments := writeTemporaryFile(t, "payments.csv", paymentHeader+
		"901,902,1500.125,KWD,K-1,\n901,902,2.5,KWD,K-2,\n101,201,100.00,USD,TRADE-1,g\n203,103,90.00,EUR,TRADE-1,g\n\n")
	output := devnettest.Run(t, 0, "transfer", "submit", payments, "--devnet", directory, "--dry-run")
	expectText(t, output.Stdout+output.Stderr, "1502.625", "no node answered", "decimal places were not checked")
	expectText(t, devnettest.Run(t, 1, "transfer", "submit", payments, "--devnet", directory, "--timeout", "1s").Stderr, "the ledger does not answer")
	for _, rows := range []string{"101,201,1.005,USD,A,\n", "101,201,1.00,USD,A,\n101,301,2.00,USD,A,\n"} {
		devnettest.Run(t, 2, "transfer", "submit", writeTemporaryFile(t, "invalid.csv", paymentHeader+rows), "--devnet", directory, "--dry-run")
	}
}
