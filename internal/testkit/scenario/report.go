package scenario

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The entries of an output directory.
const (
	ReportFileName        = "report.json"
	EvidenceDirectoryName = "evidence"
	// ProofDirectoryName holds the commit proofs and receipts that were shown to the nodes.
	ProofDirectoryName = "proofs"
	logDirectoryName   = "logs"
	// workDirectoryName holds the cluster, the workload and the plan. It is removed at the end.
	workDirectoryName = "work"
)

// Report is the content of report.json.
type Report struct {
	Scenario       string  `json:"scenario"`
	Seed           uint64  `json:"seed"`
	ValidatorCount int     `json:"validator_count"`
	Rate           float64 `json:"rate"`
	IsPassed       bool    `json:"passed"`
	// Faulty are the names of the validators that really misbehaved.
	Faulty      []string    `json:"faulty"`
	FaultyPower types.Power `json:"faulty_power"`
	TotalPower  types.Power `json:"total_power"`
	// Evidence describes the files that were saved, as the offline verifier judged them.
	Evidence     []EvidenceReport   `json:"evidence"`
	Measurements map[string]float64 `json:"measurements"`
	// Loads holds the summary of each replay of the load.
	Loads         map[string]*bench.Summary `json:"loads"`
	MissedTargets []string                  `json:"missed_targets"`
	Failures      []string                  `json:"failures"`
}

// EvidenceReport is one saved evidence file.
type EvidenceReport struct {
	File         string        `json:"file"`
	Verdict      verify.Result `json:"verdict"`
	Class        string        `json:"class"`
	Height       types.Height  `json:"height"`
	CulpritCount int           `json:"culprit_count"`
	CulpritPower types.Power   `json:"culprit_power"`
}

// maxPrintedItems bounds the names and files in the text form.
const maxPrintedItems = 8

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	names := r.Faulty
	if len(names) > maxPrintedItems {
		names = append(slices.Clone(names[:maxPrintedItems]), "...")
	}
	fmt.Fprintf(output, "Faulty: %d of %d validators, with power %d of %d: %s\n", len(r.Faulty), r.ValidatorCount, r.FaultyPower, r.TotalPower, strings.Join(names, " "))
	for _, entry := range r.Evidence[:min(len(r.Evidence), maxPrintedItems)] {
		fmt.Fprintf(output, "%s: %s, %s at height %d, %d culprits with power %d\n", entry.File, entry.Verdict, entry.Class, entry.Height, entry.CulpritCount, entry.CulpritPower)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Measurements)) {
		fmt.Fprintf(output, "%s: %s\n", name, strconv.FormatFloat(r.Measurements[name], 'f', -1, 64))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Loads)) {
		load := r.Loads[name]
		fmt.Fprintf(output, "Load %q: %d transfers, p50 %.0f ms, p99 %.0f ms, model check %s\n", name, load.TransferCount, load.P50Ms, load.P99Ms, load.ModelCheck)
	}
	for _, missed := range r.MissedTargets {
		fmt.Fprintf(output, "Missed target: %s\n", missed)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(output, "FAILED: %s\n", failure)
	}
	if r.IsPassed {
		fmt.Fprintf(output, "Scenario %s passed.\n", r.Scenario)
	}
}
