package processtest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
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

func TestReplacedHostRejoinsWithoutANewSignerRecord(t *testing.T) {
	basePort, err := devnet.ReservePorts(12)
	requireNoError(t, err)
	validators := writeTemporaryFile(t, "validators.csv", "validator,firm,power\nv0,a,10\nv1,b,1\nv2,a,10\n")
	startHost := func(host string) *devnet.Devnet {
		directory := t.TempDir()
		devnettest.Run(t, 0, "devnet", "init", "--dir", directory, "--hosts", "127.0.0.1,localhost", "--seed", "s",
			"--validators-file", validators, "--base-port", strconv.Itoa(basePort), "--block-interval", "200ms")
		cluster := devnettest.Open(t, directory)
		devnettest.Run(t, 0, "devnet", "up", "--dir", directory, "--host", host)
		return cluster
	}
	lost, _ := startHost("localhost"), startHost("127.0.0.1")
	requireNoError(t, lost.WaitUntilCommitting(t.Context(), time.Minute, lost.ListNames("")...))
	requireNoError(t, lost.Kill(t.Context(), "v1"))
	replacement := startHost("localhost")
	requireNoError(t, replacement.WaitUntilCommitting(t.Context(), time.Minute, "v1"))
	waitForStatus(t, replacement, "v1", "No firm is missing")
	for cluster, expectedIsFirstStart := range map[*devnet.Devnet]bool{lost: true, replacement: false} {
		log, err := os.ReadFile(cluster.GetLogPath("v1"))
		if requireNoError(t, err); strings.Contains(string(log), "created the first signer record") != expectedIsFirstStart {
			t.Errorf("expected a first signer record: %v; the log is:\n%s", expectedIsFirstStart, log)
		}
	}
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
	proofPath := filepath.Join("..", "..", "..", "vectors", "proofs", "valid", "receipt-settled.json")
	message := devnettest.Run(t, 1, "evidence", "submit", "--devnet", cluster.Directory, proofPath).Stderr
	if !strings.Contains(message, "invalid_evidence") || strings.Contains(message, "timeout") {
		t.Errorf("the error is %q, expected invalid_evidence without a timeout", message)
	}
}
