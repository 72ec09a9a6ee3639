package processtest

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestDemoSettlesAndVerifies(t *testing.T) {
	expectText(t, devnettest.Run(t, 0, "demo").Stdout, "nothing was paid again", "1001250.00 USD", "valid")
}

func TestHostsThatRunTheSameInitFormOneCluster(t *testing.T) {
	basePort, err := devnet.ReservePorts(12)
	requireNoError(t, err)
	directories := map[string]string{"127.0.0.1": t.TempDir(), "localhost": t.TempDir(), "load": t.TempDir()}
	for host, directory := range directories {
		devnettest.Run(t, 0, "devnet", "init", "--dir", directory, "--hosts", "127.0.0.1,localhost", "--seed", "s",
			"--base-port", strconv.Itoa(basePort), "--block-interval", "200ms")
		devnettest.Open(t, directory)
		if host != "load" {
			devnettest.Run(t, 0, "devnet", "up", "--dir", directory, "--host", host)
		}
	}
	devnettest.Run(t, 2, "devnet", "up", "--dir", directories["load"])
	expectText(t, devnettest.Run(t, 0, "devnet", "status", "--dir", directories["load"], "--wait").Stdout, "https://localhost", "100.0%")
	devnettest.Run(t, 0, "transfer", "submit", writeCentPayments(t, 100), "--devnet", directories["load"])

	devnettest.Run(t, 0, "devnet", "down", "--dir", directories["localhost"])
	devnettest.Run(t, 1, "devnet", "status", "--dir", directories["load"])
	devnettest.Run(t, 0, "devnet", "up", "--dir", directories["localhost"], "--host", "localhost")
	expectBalance(t, directories["load"], "401", "1000001.00")
}

func TestWorkloadRerunsOnAUsedDevnetWithAPrefix(t *testing.T) {
	workload, directory, output := t.TempDir(), t.TempDir(), t.TempDir()
	devnettest.Run(t, 0, "bench", "generate", "--out", workload, "--validators", "4", "--accounts", "500", "--rate", "300", "--duration", "1")
	devnettest.Run(t, 0, "devnet", "init", "--dir", directory, "--block-interval", "200ms",
		"--validators-file", filepath.Join(workload, "validators.csv"), "--accounts", filepath.Join(workload, "accounts.csv"))
	devnettest.Open(t, directory)
	devnettest.Run(t, 0, "devnet", "up", "--dir", directory)
	run := []string{"bench", "run", "--workload", workload, "--out", output, "--devnet", directory}
	expectText(t, devnettest.Run(t, 0, run...).Stdout, "4 (4 measured)", "passed")
	expectText(t, devnettest.Run(t, 1, run...).Stderr, "--reference-prefix")
	expectText(t, devnettest.Run(t, 0, append(run, "--reference-prefix", "again-", "--max-batch", "1")...).Stdout, "1.0 a signature", "passed")
	devnettest.Run(t, 0, "bench", "check", "--workload", workload, "--out", output)
}

func TestProofOfAnotherChainIsRefusedWithoutRetries(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	proofPath := filepath.Join("..", "..", "vectors", "proofs", "valid", "receipt-settled.json")
	message := devnettest.Run(t, 1, "evidence", "submit", "--devnet", cluster.Directory, proofPath).Stderr
	if !strings.Contains(message, "invalid_evidence") || strings.Contains(message, "timeout") {
		t.Errorf("the error is %q, expected invalid_evidence without a timeout", message)
	}
}
