package bench

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// minPartBytes keeps the parts of a workload long enough to show their number format.
const minPartBytes = 1 << 20

var errIndivisible = errors.New("the parts of the file cannot be read apart")

// readInParts reads a file with transferColumns in up to partCount concurrent parts. After any error, the caller
// reads it as a whole, which also gives the line numbers.
func (r transferReader) readInParts(file *os.File, size int64, partCount int) (*workload, error) {
	header := strings.Join(transferColumns, ",") + "\n"
	if line, _ := bufio.NewReader(io.NewSectionReader(file, 0, int64(len(header)))).ReadString('\n'); line != header {
		return nil, errIndivisible
	}
	offsets := []int64{int64(len(header))}
	for index, count := int64(1), min(int64(partCount), size/minPartBytes); index < count; index++ {
		offset, err := findUngroupedRow(file, size*index/count)
		if err != nil {
			return nil, err
		}
		offsets = append(offsets, offset)
	}
	offsets = append(offsets, size)
	parts := make([]*workload, len(offsets)-1)
	var group errgroup.Group
	for index := range parts {
		group.Go(func() error {
			section := io.NewSectionReader(file, offsets[index], offsets[index+1]-offsets[index])
			part, layout, err := r.readRows(io.MultiReader(strings.NewReader(header), section), section.Size())
			if parts[index] = part; err == nil && layout.DecimalSeparator != '.' {
				return errIndivisible
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return joinParts(parts)
}

func joinParts(parts []*workload) (*workload, error) {
	references, rowCount := make([]string, len(parts)), 0
	for index, part := range parts {
		references[index], rowCount = part.references, rowCount+len(part.rows)
	}
	w, referenceStart := &workload{rows: make([]row, 0, rowCount), references: strings.Join(references, "")}, 0
	for _, part := range parts {
		for _, r := range part.rows {
			assetIndex, err := w.getAssetIndex(part.assets[r.assetIndex])
			if err != nil {
				return nil, err
			}
			r.assetIndex, r.referenceStart = assetIndex, referenceStart+r.referenceStart
			w.rows = append(w.rows, r)
		}
		referenceStart += len(part.references)
	}
	return w, nil
}

// findUngroupedRow returns the offset of a line after offset whose group cell is empty. If that line is inside a quoted
// cell, the part before it ends with an open quote, and is refused.
func findUngroupedRow(file *os.File, offset int64) (int64, error) {
	lines, groupIndex := bufio.NewReader(io.NewSectionReader(file, offset, minPartBytes/2)), slices.Index(transferColumns, "group")
	for isWholeLine := false; ; isWholeLine = true {
		line, err := lines.ReadString('\n')
		if err != nil {
			return 0, err
		}
		if cells := strings.Split(line, ","); isWholeLine && len(cells) == len(transferColumns) && cells[groupIndex] == "" && !strings.Contains(line, `"`) {
			return offset, nil
		}
		offset += int64(len(line))
	}
}
