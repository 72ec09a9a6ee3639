package processtest

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestFileWithOptionalFieldsIsRefusedBeforeProtocol4(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := copyFormatFixture(t, "0.4.0")
	arguments, apiAddress := f.getNodeArguments()
	command := devnettest.NewCommand(t, arguments...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	configPath := writeFixtureConfig(t, f.directory, "home/genesis.json", apiAddress)
	runCommand(t, 0, "account statement 101 --config %s", configPath)
	path := writeTemporaryFile(t, "export.csv", "debit_account,credit_account,amount,asset,reference,End To End ID\n101,201,1.00,USD,new,E2E-1\n")
	expectText(t, runCommand(t, 2, "transfer submit %s --config %s", path, configPath), "line 2", "protocol 4", "--ignore-column")
	expectText(t, runCommand(t, 2, "transfer submit %s --config %s --deadline 1h", path, configPath), "send the file after that stop\n")
}
