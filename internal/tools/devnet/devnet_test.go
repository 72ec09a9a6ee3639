package devnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newInitOptions(t *testing.T, validatorCount int) InitOptions {
	t.Helper()
	validators, err := GenerateValidators(validatorCount, 1)
	requireNoError(t, err)
	return InitOptions{Validators: validators, Parameters: types.NewDefaultParameters()}
}

func createDevnet(t *testing.T, options InitOptions, launch LaunchOptions) *Devnet {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, Init(directory, options))
	cluster, err := Open(directory, launch)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	return cluster
}

func TestNoGeneratedFirmIsNearAThird(t *testing.T) {
	for _, count := range []int{4, 5, 7, 20, 41, 200, 1000} {
		powers, total := map[string]types.Power{}, types.Power(0)
		for _, validator := range newInitOptions(t, count).Validators {
			powers[validator.Firm] += validator.Power
			total += validator.Power
		}
		if share := float64(powers["firm00"]) / float64(total); len(powers) != min(count, 40) || share > 0.281 || powers["firm00"] <= powers["firm03"] {
			t.Errorf("%d validators: powers = %v", count, powers)
		}
	}
}

func TestSeedReproducesTheChainAndFirmsShareAHost(t *testing.T) {
	options := newInitOptions(t, 4)
	options.Validators[2].Firm, options.Hosts = "firm00", []string{"a.test", "b.test"}
	var chainIDs []types.Hash
	var cluster *Devnet
	for _, options.Seed = range []string{"x", "x", "y", "", ""} {
		cluster = createDevnet(t, options, LaunchOptions{})
		chainIDs = append(chainIDs, cluster.Genesis.GetChainID())
	}
	if chainIDs[0] != chainIDs[1] || len(slices.Compact(chainIDs)) != 4 {
		t.Errorf("chain IDs = %v; only the first two should be equal", chainIDs)
	}
	home, err := config.LoadHome(cluster.GetHomeDirectory("v002"))
	requireNoError(t, err)
	if cluster.Nodes[0].Host != cluster.Nodes[2].Host || cluster.Nodes[0].Host == cluster.Nodes[1].Host || home.Config.API.TLSKeyFile == "" {
		t.Errorf("nodes = %+v, API config = %+v", cluster.Nodes, home.Config.API)
	}
}

func TestSplitFirmsReachEveryQuarterOfTheHostsAndLoadThemEqually(t *testing.T) {
	validators, err := GenerateValidators(200, 1)
	requireNoError(t, err)
	options := InitOptions{Validators: validators, SplitsFirms: true}
	for index := range 40 {
		options.Hosts = append(options.Hosts, string(rune('a'+index/10))+string(rune('0'+index%10)))
	}
	nodes, err := placeNodes(options)
	requireNoError(t, err)
	nodeCounts, firmSites := map[string]int{}, map[string]bool{}
	for _, node := range nodes {
		nodeCounts[node.Host]++
		firmSites[node.Firm+node.Host[:1]] = true
	}
	if len(firmSites) != 40*4 || slices.ContainsFunc(options.Hosts, func(host string) bool { return nodeCounts[host] != 5 }) {
		t.Errorf("%d pairs of firm and site, expected 160; validators by host: %v", len(firmSites), nodeCounts)
	}
}

func TestFailedInitLeavesTheDirectoryAsItWas(t *testing.T) {
	directory, options := t.TempDir(), newInitOptions(t, 4)
	ownFile := filepath.Join(directory, GenesisFileName)
	requireNoError(t, os.WriteFile(ownFile, []byte("own"), 0o600))
	if Init(directory, options) == nil {
		t.Error("Init replaced a file")
	}
	requireNoError(t, os.Rename(ownFile, ownFile+".old"))
	options.Overrides = []string{"log.level=verbose"}
	err := Init(directory, options)
	if entries, _ := os.ReadDir(directory); err == nil || len(entries) != 1 {
		t.Errorf("error = %v, directory = %v", err, entries)
	}
}

func TestWaitQuotesTheLogOfANodeThatExits(t *testing.T) {
	script := filepath.Join(t.TempDir(), "node.sh")
	requireNoError(t, os.WriteFile(script, []byte("#!/bin/sh\necho cause of the exit\n"), 0o700))
	cluster := createDevnet(t, newInitOptions(t, 1), LaunchOptions{Executable: script})
	requireNoError(t, cluster.Start(t.Context(), "v000"))
	if err := cluster.WaitUntilCommitting(t.Context(), time.Minute, "v000"); err == nil || !strings.Contains(err.Error(), "cause of the exit") {
		t.Errorf("error = %v", err)
	}
	if pid := cluster.GetPID("v000"); pid != 0 {
		t.Errorf("a stale PID file gave PID %d", pid)
	}
}

func TestPartitionHoldsOnlyThePlannedLinksUntilItHeals(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	var nodes []Node
	for _, name := range []string{"a", "b", "c"} {
		nodes = append(nodes, Node{Validator: tablefile.Validator{Name: name}, PeerAddress: listener.Addr().String()})
	}
	plan, err := newPartitionPlan(nodes, [][]string{{"a"}})
	requireNoError(t, err)
	defer plan.close()
	if len(plan.getOverrides("a")) != 2 || len(plan.getOverrides("b")) != 1 || plan.apply([]string{"b"}) == nil {
		t.Fatalf("overrides of a = %v, of b = %v, or an unplanned partition was applied", plan.getOverrides("a"), plan.getOverrides("b"))
	}
	sender, err := net.Dial("tcp", plan.addresses[relayedLink{plan.classes["b"], "a"}])
	requireNoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	requireNoError(t, err)
	defer receiver.Close()

	requireNoError(t, plan.apply([]string{"a"}))
	_, err = sender.Write([]byte("vote"))
	requireNoError(t, errors.Join(err, sender.Close(), receiver.SetDeadline(time.Now().Add(200*time.Millisecond))))
	if text, err := io.ReadAll(receiver); len(text) > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read %q with error %v during the partition", text, err)
	}
	requireNoError(t, errors.Join(plan.apply(nil), receiver.SetDeadline(time.Now().Add(time.Minute))))
	if text, err := io.ReadAll(receiver); string(text) != "vote" || err != nil {
		t.Errorf("read %q with error %v after the partition", text, err)
	}
}

const faultsHeader = "offset_ms,action,validators\n"

func TestReadFaults(t *testing.T) {
	faults, err := ReadFaults(strings.NewReader(faultsHeader+"900,heal,\n100,Partition,v000  v001\n"), tablefile.Options{})
	if err != nil || len(faults) != 2 || faults[0].Offset != 100*time.Millisecond || len(faults[0].Names) != 2 {
		t.Errorf("faults = %v, error = %v", faults, err)
	}
	for _, row := range []string{"-1,kill,v000", "1,explode,v000", "1,kill,"} {
		if _, err := ReadFaults(strings.NewReader(faultsHeader+row), tablefile.Options{}); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("row %q: error = %v", row, err)
		}
	}
}

func TestCheckFaultsRefusesUnknownNamesAndWipesOfRunningValidators(t *testing.T) {
	for rows, expectedCause := range map[string]string{
		"2,wipe,v000\n1,kill,v000\n3,restart,v000\n": "",
		"1,pause,v009\n": `no validator is named "v009"`,
		"1,wipe,v000\n":  "add a kill",
		"1,kill,v000\n2,restart,v000\n3,wipe,v000\n": "wipe at offset_ms 3",
	} {
		faults, err := ReadFaults(strings.NewReader(faultsHeader+rows), tablefile.Options{})
		if err != nil {
			t.Fatal(err)
		}
		err = CheckFaults(faults, []tablefile.Validator{{Name: "v000"}})
		if (err == nil) != (expectedCause == "") || (err != nil && !strings.Contains(err.Error(), expectedCause)) {
			t.Errorf("CheckFaults(%q) returned %v, expected %q", rows, err, expectedCause)
		}
	}
}

func FuzzReadFaults(f *testing.F) {
	f.Add([]byte(faultsHeader + "100,kill,v000 v001\n"))
	f.Fuzz(func(_ *testing.T, text []byte) { _, _ = ReadFaults(bytes.NewReader(text), tablefile.Options{}) })
}

func TestEveryValidatorOfAFirmOnOneHostKeepsItsIndex(t *testing.T) {
	options := newInitOptions(t, 4)
	options.Validators[2].Firm, options.Validators[3].Firm, options.Hosts = "firm00", "firm00", []string{"a.test", "b.test"}
	cluster := createDevnet(t, options, LaunchOptions{})
	for _, node := range cluster.Nodes {
		settings, err := config.LoadConfig(cluster.GetHomeDirectory(node.Name))
		if requireNoError(t, err); settings.Index.SkipOwnFirm {
			t.Errorf("%s has skip_own_firm = %v", node.Name, settings.Index.SkipOwnFirm)
		}
	}
}
