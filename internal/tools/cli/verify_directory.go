package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const maxSkippedNames = 20

// verifyDirectory checks each proof file in directory, compares them, and prints one report.
func verifyDirectory(command *cobra.Command, anchor *verify.Anchor, directory string, isJSON bool) error {
	names, setNames, err := listProofFiles(directory, command.ErrOrStderr())
	if err != nil {
		return newUsageError(err)
	}
	return auditFiles(command, anchor, directory, names, setNames, isJSON)
}

// auditFiles checks and compares the proof files with names and the receipt sets with setNames.
func auditFiles(command *cobra.Command, anchor *verify.Anchor, directory string, names, setNames []string, isJSON bool) error {
	var startedCount atomic.Int64
	stopProgress := trackProgress(command.ErrOrStderr(), "Checked", len(names), func() int64 { return min(startedCount.Load(), int64(len(names))) })
	report, err := checkDirectory(command.Context(), anchor, directory, names, setNames, &startedCount)
	stopProgress()
	if err != nil {
		return newUsageError(err)
	}
	if isJSON {
		err = printJSON(command, report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if err != nil {
		return err
	}
	if report.GetExitCode() != 0 {
		return &exitError{code: report.GetExitCode()}
	}
	return checkAnySettled(report.StatusCounts)
}

// checkAnySettled returns an exit code as an error if statusCounts counts receipts, and none of them has settled or taken effect.
func checkAnySettled(statusCounts map[string]int) error {
	hasStatus := func(statuses ...types.Status) bool {
		return slices.ContainsFunc(statuses, func(status types.Status) bool { return statusCounts[status.String()] > 0 })
	}
	switch {
	case len(statusCounts) == 0 || hasStatus(types.StatusSettled, types.StatusApplied, types.StatusApproved):
		return nil
	case hasStatus(types.StatusWaiting, types.StatusPending):
		return &exitError{code: exitOpen}
	}
	return &exitError{code: exitUnsettled}
}

// listProofFiles knows a file by its extension, or else by its content. It names the entries that it skips in warnings.
func listProofFiles(directory string, warnings io.Writer) (names, setNames []string, err error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	names, err = file.Readdirnames(0) // os.ReadDir takes three times the memory.
	slices.Sort(names)
	var skippedNames []string
	names = slices.DeleteFunc(names, func(name string) bool {
		extension := strings.ToLower(filepath.Ext(name))
		if extension == ".json" {
			return false
		}
		// A hidden file may be the rest of an interrupted write.
		switch start, isVisible := readFileStart(filepath.Join(directory, name)), !strings.HasPrefix(name, "."); {
		case extension == "."+receiptSetExtension || (isVisible && strings.HasPrefix(start, verify.ReceiptSetPrefix)):
			setNames = append(setNames, name)
		case isVisible && strings.HasPrefix(strings.TrimLeft(start, "\uFEFF \t\r\n"), "{") && strings.Contains(start, strconv.Quote(verify.FileFormat)):
			return false
		case !strings.HasSuffix(name, ".lock") || start != "":
			skippedNames = append(skippedNames, name)
		}
		return true
	})
	if len(skippedNames) > 0 {
		fmt.Fprintf(warnings, "Skipped %d subdirectories or files that are no proofs, such as %q\n", len(skippedNames), skippedNames[:min(len(skippedNames), maxSkippedNames)])
	}
	if err == nil && len(names)+len(setNames) == 0 {
		err = fmt.Errorf("directory %s has no .json file and no .%s file", directory, receiptSetExtension)
	}
	return names, setNames, err
}

// checkDirectory uses every core. It fails at the first file that it cannot read.
func checkDirectory(ctx context.Context, anchor *verify.Anchor, directory string, names, setNames []string, startedCount *atomic.Int64) (*verify.AuditReport, error) {
	audit := verify.NewAudit(anchor, slices.Concat(names, setNames))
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
				audit.CheckFile(index, content)
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	for index, name := range setNames {
		content, err := readReceiptSet(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		audit.CheckReceiptSet(len(names)+index, content)
	}
	return audit.BuildReport(), nil
}
