package bench

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func generateWorkload(t *testing.T, change func(*GenerateOptions)) (string, *workload) {
	t.Helper()
	directory, options := t.TempDir(), NewGenerateOptions()
	options.AccountCount, options.Rate, options.Duration = 5000, 2000, 10*time.Second
	change(&options)
	if _, err := Generate(directory, options); err != nil {
		t.Fatal(err)
	}
	w, err := loadWorkload(directory, nil, "")
	if err != nil {
		t.Fatal(err)
	}
	return directory, w
}

func TestGeneratedWorkloadIsSkewedAndReproducible(t *testing.T) {
	_, w := generateWorkload(t, func(*GenerateOptions) {})
	_, again := generateWorkload(t, func(*GenerateOptions) {})
	if len(w.rows) != 20_000 || len(w.accounts) != 5000 || !slices.Equal(w.rows, again.rows) || w.references != again.references {
		t.Fatalf("%d rows and %d accounts, or two runs differ", len(w.rows), len(w.accounts))
	}
	debitCounts, references, busiestCount := map[types.AccountID]int{}, map[string]bool{}, 0
	for index, r := range w.rows {
		debitCounts[r.debit]++
		busiestCount, references[w.getTransfer(index).Reference] = max(busiestCount, debitCounts[r.debit]), true
	}
	if groupedCount := len(w.rows) - len(w.listGroupStarts()); len(references) != len(w.rows) || busiestCount < 200 || groupedCount < 50 {
		t.Errorf("%d distinct references, %d debits of the busiest account, %d rows continue a group", len(references), busiestCount, groupedCount)
	}
}

func TestLastFirmShareMakesAQuietFirm(t *testing.T) {
	options := NewGenerateOptions()
	options.AccountCount, options.LastFirmShare = 100, 0.001
	bounds := newPopulation([]tablefile.Validator{{Firm: "a"}, {Firm: "b"}, {Firm: "c"}}, options).firmBounds
	if share := 1 - bounds[1]/bounds[2]; share < 0.00099 || share > 0.00101 {
		t.Errorf("the last firm has a share of %v, expected %v", share, options.LastFirmShare)
	}
	if options.TopFirmShare = 0.5; options.Validate() == nil {
		t.Error("Validate accepted both TopFirmShare and LastFirmShare")
	}
}

func TestBurstAndTopFirmShareKeepTheAccounts(t *testing.T) {
	_, plain := generateWorkload(t, func(*GenerateOptions) {})
	_, w := generateWorkload(t, func(options *GenerateOptions) {
		options.TopFirmShare, options.BurstRate, options.BurstStart, options.BurstDuration = 0.8, 20_000, 4*time.Second, time.Second
	})
	firms := map[types.AccountID]string{}
	for _, account := range w.accounts {
		firms[account.ID] = account.Firm
	}
	burstCount, topFirmCount := 0, 0
	for _, r := range w.rows {
		if r.offset.Truncate(time.Second) == 4*time.Second {
			burstCount++
		}
		if firms[r.debit] == "firm00" {
			topFirmCount++
		}
	}
	if share := float64(topFirmCount) / float64(len(w.rows)); share < 0.78 || share > 0.82 || burstCount < 15_000 || !slices.Equal(w.accounts, plain.accounts) {
		t.Errorf("top firm share %.2f, %d rows in the burst, or the accounts changed", share, burstCount)
	}
}

// runFiles is a correct run in which row 2 executes before row 1, so that both settle.
var runFiles = map[string]string{
	AccountsFileName: "account,firm,asset,balance\n1,a,USD,0\n2,a,USD,10\n",
	TransfersFileName: "debit_account,credit_account,amount,asset,reference,group\n" +
		"1,2,4,USD,a,\n2,1,5,USD,b,\n2,1,1,USD,c,g\n1,2,9,USD,d,g\n2,1,1,USD,e,\n",
	ResultsFileName:  "row,status,height,index,latency_ms\n1,settled,8,0,1\n2,settled,7,3,1\n3,group_failed,9,0,1\n4,insufficient_funds,9,1,1\n5,refused,,,\n",
	BalancesFileName: "account,balance\n1,1.00\n2,9.00\n",
}

func TestCheckFindsEveryKindOfWrongAnswer(t *testing.T) {
	for _, test := range []struct{ original, altered, expectedCause string }{
		{"", "", ""},
		{"2,settled,7,3", "2,settled,8,3", "row 1 has status settled, but the model gives insufficient_funds"},
		{"2,settled,7,3", "2,settled,8,0", "overlap"},
		{"1,settled,8,0", "1,settled,9,1", "overlap"},
		{"funds,9,1", "funds,9,2", "consecutive"},
		{"3,group_failed", "3,settled", "row 3"},
		{"5,refused", "5,unknown", "cannot be checked"},
		{"5,refused,,,\n", "", "4 results for 5 rows"},
		{"2,9.00", "2,9.01", "account 2"},
		{"2,9.00\n", "", "expected 2"},
	} {
		directory := t.TempDir()
		for name, content := range runFiles {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(strings.Replace(content, test.original, test.altered, 1)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, _, err := Check(directory, directory, nil)
		if (err == nil) != (test.expectedCause == "") || (err != nil && !strings.Contains(err.Error(), test.expectedCause)) {
			t.Errorf("with %q: error %v, expected %q", test.altered, err, test.expectedCause)
		}
	}
}

func TestRowsWithoutAReceiptHaveInfiniteLatency(t *testing.T) {
	results := make([]result, 200)
	for index := range 198 {
		results[index] = result{unique.Make("settled"), 1, uint32(index), float32(index + 1)}
	}
	results[198].status = unique.Make("refused")
	text, err := json.Marshal(summarizeResults(&workload{rows: make([]row, len(results))}, results))
	const expected = `"executed_per_second":1000,"p50_ms":100.0,"p99_ms":198.0,"p999_ms":null,"max_ms":null,"refused_count":1,"unknown_count":1`
	if err != nil || !strings.Contains(string(text), expected) {
		t.Errorf("summary = %s, error = %v", text, err)
	}
}

func TestLateOutcomeCountsAsUnknownOnlyForItsOwnFirm(t *testing.T) {
	r := newReplay(&workload{rows: make([]row, 2)})
	r.firms, r.signers = []string{"busy", "quiet", "idle"}, []types.FirmID{0, 1}
	r.recordLateResults(0, []client.Result{{Status: client.StatusSettled, Height: 9}})
	r.recordResults(1, []client.Result{{Status: client.StatusSettled, Height: 1}}, time.Second)
	text, err := json.Marshal(r.summarizeFirms())
	const expected = `[{"firms":["busy"],"transfer_count":1,"p50_ms":null,"p99_ms":null,"max_ms":null},` +
		`{"firms":["quiet"],"transfer_count":1,"p50_ms":1000.0,"p99_ms":1000.0,"max_ms":1000.0}]`
	if summary := summarizeResults(r.workload, r.results); err != nil || string(text) != expected || summary.UnknownCount != 1 || summary.ExecutedPerSecond != 1 {
		t.Errorf("firms = %s, summary = %+v, error = %v", text, summary, err)
	}
}

func TestCPUTimeAddsUpAcrossARestart(t *testing.T) {
	monitor := newUsageMonitor(nil)
	for _, sample := range []processSample{{10, 100, 1000, nil}, {13, 300, 1000, nil}, {12, 100, 1000, nil}, {2, 200, 1050, nil}, {3, 200, 1050, nil}} {
		monitor.addSample("v000", sample)
	}
	monitor.addSample("v001", processSample{50, 100, 1000, nil})
	if cpuSeconds, maxRSSBytes, measuredCount := monitor.getTotals(); cpuSeconds != 6 || maxRSSBytes != 300 || measuredCount != 1 {
		t.Errorf("totals = %v s, %d bytes, %d validators", cpuSeconds, maxRSSBytes, measuredCount)
	}
	path := filepath.Join(t.TempDir(), UsageFileName)
	if err := monitor.writeSamples(path); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil || strings.Count(string(text), ",v000,") != 4 || !strings.Contains(string(text), ",v000,6.00,200") {
		t.Errorf("usage file = %s, error = %v", text, err)
	}
}

func FuzzReadResults(f *testing.F) {
	f.Add([]byte(runFiles[ResultsFileName]))
	f.Fuzz(func(_ *testing.T, text []byte) { _, _ = readResults(bytes.NewReader(text), tablefile.Options{}) })
}

func TestWorkloadReadInPartsEqualsOneReadAsAWhole(t *testing.T) {
	directory, _ := generateWorkload(t, func(options *GenerateOptions) { options.Rate, options.GroupShare = 6000, 0.9 })
	path, reader := filepath.Join(directory, TransfersFileName), transferReader{referencePrefix: "p"}
	file := chaintest.Must(os.Open(path))
	defer file.Close()
	size := chaintest.Must(file.Stat()).Size()
	joined := chaintest.Must(reader.readInParts(file, size, 4))
	whole, _, err := reader.readRows(file, size)
	if err != nil || size < 4*minPartBytes || !reflect.DeepEqual(joined, whole) {
		t.Fatalf("the parts of %d bytes differ from the whole, or the error is %v", size, err)
	}
	if err := os.WriteFile(path, append(chaintest.Must(os.ReadFile(path)), "1,2,x,USD,r,,0\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.readFile(path, 4); err == nil || !strings.Contains(err.Error(), "line 60002:") {
		t.Errorf("the error is %v, expected one in line 60002", err)
	}
}
