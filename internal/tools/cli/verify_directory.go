package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxListedFailures bounds the files that the text report of a directory lists.
const maxListedFailures = 20

// directoryReport sums the verdicts of the files in one directory.
type directoryReport struct {
	FileCount     int                   `json:"file_count"`
	VerdictCounts map[verify.Result]int `json:"verdict_counts"`
	// StatusCounts counts the valid receipts by the status that they prove.
	StatusCounts map[string]int `json:"status_counts"`
	// Failures are the files that prove nothing, in order of name.
	Failures []failedProof `json:"failures"`
	// Fork is set for the lowest height at which two valid files prove different blocks.
	Fork *conflictingFiles `json:"fork,omitempty"`

	mutex       sync.Mutex
	firstProofs map[types.Height]blockProof
}

type conflictingFiles struct {
	Height types.Height `json:"height"`
	Files  [2]string    `json:"files"`
}

type blockProof struct {
	fileName  string
	blockHash types.Hash
}

type failedProof struct {
	File    string        `json:"file"`
	Verdict verify.Result `json:"verdict"`
	Reason  string        `json:"reason"`
}

// verifyDirectory checks each proof file in directory, compares their blocks, and prints one report.
func verifyDirectory(command *cobra.Command, anchor *verify.Anchor, directory string, isJSON bool) error {
	names, err := listProofFiles(directory)
	if err != nil {
		return newUsageError(err)
	}
	var startedCount atomic.Int64
	stopProgress := trackProgress(command.ErrOrStderr(), "Checked", len(names), func() int64 { return min(startedCount.Load(), int64(len(names))) })
	report, err := checkDirectory(command.Context(), anchor, directory, names, &startedCount)
	stopProgress()
	if err != nil {
		return newUsageError(err)
	}
	if isJSON {
		err = printJSON(command, report)
	} else {
		err = report.writeText(command.OutOrStdout())
	}
	if err == nil && (len(report.Failures) > 0 || report.Fork != nil) {
		return &exitError{code: 1}
	}
	return err
}

func listProofFiles(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0) // os.ReadDir takes three times the memory.
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.EqualFold(filepath.Ext(name), ".json") })
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("directory %s has no .json file", directory)
	}
	return names, err
}

// checkDirectory uses every core. It fails at the first file that it cannot read.
func checkDirectory(ctx context.Context, anchor *verify.Anchor, directory string, names []string, startedCount *atomic.Int64) (*directoryReport, error) {
	report := &directoryReport{
		FileCount: len(names), VerdictCounts: map[verify.Result]int{}, StatusCounts: map[string]int{}, Failures: []failedProof{},
		firstProofs: map[types.Height]blockProof{},
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= len(names) {
					return nil
				}
				content, err := readProofFile(filepath.Join(directory, names[index]))
				if err != nil {
					return err
				}
				report.addVerdict(names[index], verify.CheckProofs(anchor, content))
			}
			return ctx.Err()
		})
	}
	err := workers.Wait()
	slices.SortFunc(report.Failures, func(left, right failedProof) int { return cmp.Compare(left.File, right.File) })
	return report, err
}

func (r *directoryReport) addVerdict(name string, verdict verify.Verdict) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.VerdictCounts[verdict.Result]++
	if verdict.GetExitCode() != 0 {
		r.Failures = append(r.Failures, failedProof{File: name, Verdict: verdict.Result, Reason: verdict.Reason})
	} else if verdict.Outcome != nil {
		r.StatusCounts[verdict.Outcome.Status.String()]++
	}
	if verdict.Result == verify.Valid && verdict.Block != nil {
		r.compareBlock(verdict.Height, blockProof{fileName: name, blockHash: verdict.Block.Hash})
	}
}

// compareBlock requires the mutex.
func (r *directoryReport) compareBlock(height types.Height, proof blockProof) {
	if first, isKnown := r.firstProofs[height]; !isKnown {
		r.firstProofs[height] = proof
	} else if first.blockHash != proof.blockHash && (r.Fork == nil || height < r.Fork.Height) {
		r.Fork = &conflictingFiles{Height: height, Files: [2]string{min(first.fileName, proof.fileName), max(first.fileName, proof.fileName)}}
	}
}

func (r *directoryReport) writeText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Files: %d\n", r.FileCount)
	for _, result := range slices.Sorted(maps.Keys(r.VerdictCounts)) {
		fmt.Fprintf(&text, "Verdict %s: %d\n", result, r.VerdictCounts[result])
	}
	for _, status := range slices.Sorted(maps.Keys(r.StatusCounts)) {
		fmt.Fprintf(&text, "Status %s: %d\n", status, r.StatusCounts[status])
	}
	for _, failure := range r.Failures[:min(len(r.Failures), maxListedFailures)] {
		fmt.Fprintf(&text, "%q is %s: %q\n", failure.File, failure.Verdict, failure.Reason)
	}
	if len(r.Failures) > maxListedFailures {
		fmt.Fprintf(&text, "(%d more files prove nothing; --json lists all)\n", len(r.Failures)-maxListedFailures)
	}
	if fork := r.Fork; fork != nil {
		fmt.Fprintf(&text, "FORK: %q and %q prove different blocks at height %d; verify the two together for the evidence\n",
			fork.Files[0], fork.Files[1], fork.Height)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
