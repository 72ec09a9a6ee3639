package processtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// examples/settlement-day has the usual paths of these commands.
// receiptExitCodes has the exit status of verify for a receipt with each status.
var receiptExitCodes = map[string]int{"settled": 0, "waiting": 3, "pending": 3, "expired": 4, "withdrawn": 4}

func TestDeskCommandsReportEveryEnd(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.BICs, options.DefaultAccounts = map[string]string{"firm01": "BBBBUS33XXX"}, []types.AccountID{201}
	c, directory := &consortium{Devnet: devnettest.Start(t, options), t: t}, t.TempDir()
	const header = "debit_account,credit_account,amount,asset,reference,credit_firm,deadline\n"
	expectText(t, c.runOnline(0, "firm list --csv"), "firm01,BBBBUS33XXX,USD=201\n")
	expectText(t, c.runOnline(1, "account lookup 203 999 --csv"), "203,firm01,EUR,open\n", "account 999 does not exist")

	// A row to a default account is a repeat after the default has changed. A waiting row's receipt is not that of a payment.
	payments := writeTemporaryFile(t, "payments.csv", header+"101,default,5,USD,a,bbbbus33,\n101,201,1500000,USD,b,,\n101,201,1,USD,c,,2020-01-01T00:00Z\n")
	const submit = "transfer submit %s --queue --deadline 1h --out %s --receipts %s"
	resultsPath := filepath.Join(directory, "results.csv")
	expectResults := func(expectedStatuses ...string) {
		t.Helper()
		for index, row := range readRows(t, resultsPath) {
			expectText(t, row["status"], expectedStatuses[index])
			expectText(t, runCommand(t, receiptExitCodes[row["status"]], "verify --json --genesis %s %s", c.getGenesisPath(), row["receipt"]), `"`+expectedStatuses[index]+`"`)
		}
	}
	expectText(t, c.runOnline(1, submit, payments, resultsPath, directory), "line 4: the deadline has passed", "1 of 3 rows did not settle", "1 of 3 rows are open")
	expectResults("settled", "waiting", "expired")
	expectText(t, c.runOnline(3, "transfer get --firm firm00 --reference b"), "account 101 of firm00 is short by 500005.00 USD")
	expectText(t, c.runOnline(0, "feed --firm firm00 --unbooked"), ",firm00,b,waiting,")
	c.runOnline(0, "account set-default 202 --firm firm01")
	follower := devnettest.NewCommand(t, "transfer", "submit", payments, "--queue", "--deadline", "1h", "--follow", "--out", resultsPath, "--receipts", directory, "--devnet", c.Directory)
	requireNoError(t, follower.Start())

	// The funding needs its payer's approval, and a rerun of the post replaces its pending receipt.
	const post = "instruction post 301:101:600000:USD --deadline 1h --reference funding --firm firm00 --receipt %s"
	receiptPath := filepath.Join(t.TempDir(), "funding.json")
	output := c.runOnline(3, post, receiptPath)
	expectText(t, output, "needs an approval of firm02")
	c.runOnline(0, "instruction approve %s --firm firm02", findText(t, `ID: +(\w+)`, output))
	c.runOnline(0, post+" --follow", receiptPath)
	expectText(t, runCommand(t, 0, "verify --json --genesis %s %s", c.getGenesisPath(), receiptPath), `"settled"`)
	if err := follower.Wait(); follower.ProcessState.ExitCode() != 1 {
		t.Errorf("the run with --follow ended with %v, expected exit status 1 for its expired row", err)
	}
	expectResults("settled", "settled", "expired")
	expectBalance(t, c.Directory, "201", "2500005.00")

	// One trade is affirmed without a side of the own, and one is cancelled.
	trades := writeTemporaryFile(t, "trades.csv", "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n"+
		"s1,T-1,firm03,303,403,1,EUR\ns1,T-1,firm03,401,301,2,USD\ns2,T-2,firm03,303,403,3,EUR\ns2,T-2,firm03,401,301,4,USD\n\n")
	c.runOnline(3, "trade post %s --deadline 1h --firm firm02", trades)
	expectText(t, c.runOnline(2, "trade affirm T-1 T-9 --counterparty firm02 --firm firm03"), "nothing was sent", "T-9")
	alleged := c.runOnline(0, "trade alleged --firm firm03")
	firstID, secondID := findText(t, `"s1".*\n.*, id (\w+)`, alleged), findText(t, `"s2".*\n.*, id (\w+)`, alleged)
	expectText(t, c.runOnline(2, "trade affirm T-1 --counterparty firm02 --firm firm03"), "nothing was sent", "TRADE_ID=ID")
	expectText(t, c.runOnline(2, "trade affirm T-1=%s T-2=%s --counterparty firm02 --firm firm03", firstID, firstID), "nothing was sent", "not the reviewed ones")
	expectText(t, c.runOnline(0, "trade affirm T-2=%s --counterparty firm02 --firm firm03 --dry-run", secondID), "Trades to affirm: 1")
	for _, tradeID := range []string{"t-1=" + firstID, "T-1=" + firstID, "T-1"} {
		expectText(t, c.runOnline(0, "trade affirm %s --counterparty firm02 --firm firm03 --follow", tradeID), `Trade "T-1": settled`)
	}
	c.runOnline(0, "instruction cancel T-2 --counterparty firm03 --firm firm02")
	requireNoError(t, os.Chmod(resultsPath, 0o640))
	c.runOnline(1, "trade post %s --deadline 1h --firm firm02 --out %s --receipts %s", trades, resultsPath, directory)
	expectResults("settled", "settled", "withdrawn", "withdrawn")
	if info, err := os.Stat(resultsPath); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("the reused results file is %v with the error %v, expected the mode 0640", info, err)
	}
	if keptPaths, _ := filepath.Glob(resultsPath + ".2*Z"); len(keptPaths) != 1 || len(readRows(t, keptPaths[0])) != 3 {
		t.Errorf("the kept results are %q, expected those of the payment file", keptPaths)
	}
	expectBalance(t, c.Directory, "403", "1000001.00")

	// A cancelled cycle is a failure in every rerun.
	const submitCycle = "cycle submit %s --deadline 1h --firm firm03 --reference %s"
	const cycleHeader = "account,firm,direction,amount,asset\n"
	expectText(t, c.runOnline(2, submitCycle, writeTemporaryFile(t, "cycle.csv", cycleHeader+"402,,pay,1,USD\n102,firm01,receive,1,USD\n\n"), "c0"), "line 3: account 102 belongs to firm00, not to firm01")
	expectText(t, c.runOnline(1, submitCycle, writeTemporaryFile(t, "cycle.csv", cycleHeader+"102,,pay,1,USD\n402,,receive,1,USD\n\n"), "c1"), "no_mandate")
	cycle := writeTemporaryFile(t, "cycle.csv", cycleHeader+"402,,pay,2000000,USD\n102,,receive,2000000,USD\n\n")
	c.runOnline(3, submitCycle, cycle, "c2")
	expectText(t, c.runOnline(0, "cycle list --firm firm00"), "2000000.00 USD to account 102", "legs of other firms: 1")
	c.runOnline(0, "instruction cancel c2 --firm firm03")
	expectText(t, c.runOnline(0, "instruction cancel c2 --firm firm03"), "had ended already: withdrawn at")
	expectText(t, c.runOnline(1, "instruction cancel b --firm firm00"), "had ended already: settled at")
	expectText(t, c.runOnline(1, "instruction cancel unsent --firm firm00"), "can still arrive")
	expectText(t, c.runOnline(1, submitCycle, cycle, "c2"), "withdrawn")

	// --reference keeps an apostrophe that a payment file drops, and cannot be empty.
	c.runOnline(3, submitCycle, cycle, "'10/01/2027")
	c.runOnline(0, "instruction cancel %s --firm firm03", "'10/01/2027")
	expectText(t, c.runOnline(2, "cycle submit %s --deadline 1h --firm firm03 --reference=", cycle), "--reference is empty")
}

// The apostrophes stand for an earlier release, which paid these texts without them.
func TestRerunOfADamagedReferenceThatIsPaidReportsItsOutcome(t *testing.T) {
	c := &consortium{Devnet: devnettest.Start(t, devnettest.NewInitOptions(t, 1)), t: t}
	submit := func(expectedStatus int, references ...string) string {
		rows := "101,102,1,USD," + strings.Join(references, ",\n101,102,1,USD,") + ",\n"
		return c.runOnline(expectedStatus, "transfer submit %s", writeTemporaryFile(t, "payments.csv", paymentHeader+rows))
	}
	submit(0, "'15-Mar", "'4000123456789010000")
	expectText(t, submit(0, "15-Mar", "'4000123456789010000"), "2 of 2 rows were executed by an earlier submission")
	expectText(t, submit(2, "15-Mar", "16-Mar"), "line 3: reference", "lines [2], have damaged references that are already used")
	// This text can also be the next payment, 4000123456789010002, which must not read as settled.
	expectText(t, submit(2, "4000123456789010000"), "line 2: reference", "was executed earlier", "If it is a further payment")
	expectText(t, submit(2, "5000123456789010000"), "has probably rounded it")
	submit(0, "5000123456789010000", "5000123456789012345")
	c.stopNodes("v000")
	path := writeTemporaryFile(t, "payments.csv", paymentHeader+"101,102,1,USD,15-Mar,\n")
	expectText(t, c.runOnline(1, "transfer submit %s --dry-run", path), "Change no reference until a node answers", "line 2")
}

func TestRerunOfADamagedTradeThatIsPostedReportsItsOutcome(t *testing.T) {
	c := startConsortium(t)
	post := func(expectedStatus int, names ...string) string {
		text := "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n" + strings.Join(names, ",firm01,101,201,1,USD\n") + ",firm01,101,201,1,USD\n\n"
		return c.runOnline(expectedStatus, "trade post %s --firm firm00 --deadline 2099-01-01T00:00Z", writeTemporaryFile(t, "trades.csv", text))
	}
	post(3, "'15-Mar,FX-1", "S-2,'16-Mar")
	expectText(t, post(3, "15-Mar,FX-1", "S-2,16-Mar"), "2 of 2 rows were executed by an earlier submission")
	expectText(t, post(1, "S-3,16-Mar"), "refused")
	expectText(t, post(2, "15-Mar,FX-1", "S-4,17-Mar"), "line 3: trade_id", "lines [2], have damaged references that are already used")
	expectText(t, post(2, "18-Mar,FX-5"), "line 2: reference")
	expectText(t, post(2, "5000123456789012345,5000123456789010000"), "trade_id", "has probably rounded it")
}
