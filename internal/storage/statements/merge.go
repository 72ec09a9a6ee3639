package statements

import (
	"context"
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// topTier is not merged. Its files have about 4 billion postings, or 30 GB, which bounds the free space that a merge needs.
	topTier = 4
	// diskSpaceFactor is the multiple of a merge's size that must be free.
	diskSpaceFactor = 4
	// contextCheckInterval is the number of postings between two checks for the end of a merge's context.
	contextCheckInterval = 1 << 16
)

// compactFiles removes the files that nothing needs, and runs one merge if any is due. The next call removes its inputs.
func (x *Index) compactFiles(ctx context.Context) (hasMore bool, err error) {
	needed, unneeded := x.classifyFiles()
	err = x.removeFiles(unneeded...)
	inputs := x.selectMerge(needed)
	if inputs == nil {
		return false, err
	}
	merged, mergeErr := x.mergeFiles(ctx, inputs)
	if mergeErr == nil {
		x.addFile(merged)
	}
	return true, errors.Join(err, mergeErr)
}

// classifyFiles returns the complete files that lie within no other, and the files that are pruned or that those replace.
func (x *Index) classifyFiles() (needed, unneeded []*file) {
	var replacedHeights store.RangeSet
	if firstKeptHeight := x.GetFirstKeptHeight(); firstKeptHeight > 1 {
		replacedHeights.AddRange(store.Range{First: 1, Last: firstKeptHeight - 1})
	}
	isReplaced := func(f *file) bool { return len(store.RangeSet{f.heights}.Subtract(replacedHeights)) == 0 }
	var others []*file
	for _, f := range x.getFiles() {
		if x.isComplete(f) && !isReplaced(f) {
			needed = append(needed, f)
			replacedHeights.AddRange(f.heights)
		} else {
			others = append(others, f)
		}
	}
	return needed, slices.DeleteFunc(others, func(f *file) bool { return !isReplaced(f) })
}

// getTier rises by one with each factor of limits.mergeFileCount. Merged full buffers reach tier 1 with up to 4 entries a posting.
func (x *Index) getTier(f *file) (tier int) {
	size := f.postingCount + uint64(f.heights.Last-f.heights.First)
	for limit := uint64(x.limits.bufferEntryCount * x.limits.mergeFileCount / 4); size >= limit; limit *= uint64(x.limits.mergeFileCount) {
		tier++
	}
	return tier
}

// selectMerge returns files without a gap between them, of which limits.mergeFileCount have one tier and none a higher one, or nil.
func (x *Index) selectMerge(files []*file) []*file {
	for tier := range topTier {
		first, count := 0, 0
		for index, f := range files {
			if index > 0 && f.heights.First > files[index-1].heights.Last+1 {
				first, count = index, 0
			}
			if fileTier := x.getTier(f); fileTier > tier {
				first, count = index+1, 0
			} else if fileTier == tier {
				count++
			}
			if count == x.limits.mergeFileCount {
				if inputs := files[first : index+1]; x.isMergeAllowed(inputs) {
					return inputs
				}
				first, count = index+1, 0
			}
		}
	}
	return nil
}

// isMergeAllowed also limits a file to half of the retained heights, because it is pruned as a whole.
func (x *Index) isMergeAllowed(inputs []*file) bool {
	heightCount := inputs[len(inputs)-1].heights.Last - inputs[0].heights.First + 1
	if firstKeptHeight := x.GetFirstKeptHeight(); firstKeptHeight > 1 && firstKeptHeight+2*heightCount > x.config.Store.GetTip() {
		return false
	}
	var byteCount uint64
	for _, f := range inputs {
		byteCount += uint64(f.source.Size())
	}
	return x.config.GetAvailableDiskBytes == nil || x.config.GetAvailableDiskBytes() >= diskSpaceFactor*byteCount
}

// mergeFiles needs no reference to inputs, because only its own worker removes verified files.
func (x *Index) mergeFiles(ctx context.Context, inputs []*file) (*file, error) {
	first, last := inputs[0], inputs[len(inputs)-1]
	covered := coverage{heights: store.Range{First: first.heights.First, Last: last.heights.Last}, parentHash: first.parentHash, lastHash: last.lastHash}
	for _, f := range inputs {
		for _, firm := range f.omittedFirms {
			covered.omitFirm(firm)
		}
	}
	return x.writeFile(covered,
		func(add func(*posting)) error {
			return x.mergeTables(ctx, inputs, func(f *file) table { return f.accounts }, add)
		},
		func(add func(*posting)) error {
			return x.mergeTables(ctx, inputs, func(f *file) table { return f.times }, add)
		})
}

// mergeInput is the cursor of one input. Its postings up to skippedHeight are also in the previous input.
type mergeInput struct {
	*cursor
	file          *file
	skippedHeight types.Height
}

// mergeTables concatenates the postings of each account, because the heights of inputs rise.
func (x *Index) mergeTables(ctx context.Context, files []*file, getTable func(*file) table, add func(*posting)) error {
	var inputs []mergeInput
	// accounts[i] is the current account of inputs[i].
	var accounts []types.AccountID
	var skippedHeight types.Height
	for _, f := range files {
		if c := getTable(f).openCursor(f.source, key{}); c.advance() {
			inputs, accounts = append(inputs, mergeInput{c, f, skippedHeight}), append(accounts, c.account)
		} else if c.err != nil {
			return x.reportDamage(f, c.err)
		}
		skippedHeight = f.heights.Last
	}
	for index, account, postingCount := 0, types.AccountID(0), 0; len(inputs) > 0; {
		offset := slices.Index(accounts[index:], account)
		if offset < 0 {
			index, account = 0, slices.Min(accounts)
			continue
		}
		index += offset
		input, hasMore := &inputs[index], true
		for ; hasMore && input.account == account; hasMore = input.advance() {
			if input.height > input.skippedHeight {
				add(&input.posting)
			}
			if postingCount++; postingCount%contextCheckInterval == 0 && ctx.Err() != nil {
				return ctx.Err()
			}
		}
		if accounts[index] = input.account; input.err != nil {
			return x.reportDamage(input.file, input.err)
		} else if !hasMore {
			inputs, accounts = slices.Delete(inputs, index, index+1), slices.Delete(accounts, index, index+1)
		}
	}
	return nil
}
