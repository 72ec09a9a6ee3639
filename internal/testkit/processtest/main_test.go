package processtest

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

const paymentHeader = "debit_account,credit_account,amount,asset,reference,group\n"

func TestMain(m *testing.M) {
	if !runNoisyProcess() {
		devnettest.Main(m)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectText(t *testing.T, actual string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(actual, expected) {
			t.Errorf("%q is missing from:\n%s", expected, actual)
		}
	}
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(devnettest.StartTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func writeTemporaryFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// readRows returns the data rows of a CSV file by column name.
func readRows(t *testing.T, path string) []map[string]string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	records, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
	requireNoError(t, err)
	var rows []map[string]string
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, name := range records[0] {
			row[name] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

type accountReport struct {
	Balance string
	Height  int
}

func getAccount(t *testing.T, devnetDirectory, id string) (account accountReport) {
	t.Helper()
	output := devnettest.Run(t, 0, "account", "get", id, "--devnet", devnetDirectory, "--json")
	requireNoError(t, json.Unmarshal([]byte(output.Stdout), &account))
	return account
}

func expectBalance(t *testing.T, devnetDirectory, id, expected string) {
	t.Helper()
	if actual := getAccount(t, devnetDirectory, id).Balance; actual != expected {
		t.Errorf("account %s holds %s, expected %s", id, actual, expected)
	}
}

func waitForHeights(t *testing.T, cluster *devnet.Devnet, heightCount int) {
	t.Helper()
	target := getAccount(t, cluster.Directory, "101").Height + heightCount
	waitUntil(t, "the chain has advanced", func() bool { return getAccount(t, cluster.Directory, "101").Height >= target })
}

// fetchOperatorPage gets a path from a node's metrics listener. The status code is 0 if it does not answer.
func fetchOperatorPage(node devnet.Node, path string) (statusCode int, body string) {
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get("http://" + node.MetricsAddress + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}
