package payment

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FindHighestReceipts returns the highest receipt of the chain of genesis in directory, and that in the set at setPath.
// Either can be empty or absent. Damaged receipts prove no branch, and are left out.
func FindHighestReceipts(genesis *types.Genesis, directory, setPath string) (receipts []*verify.ProofFile) {
	anchor, err := verify.NewGenesisAnchor(genesis, types.BLSScheme{})
	if err != nil {
		return nil // The client reports an invalid genesis.
	}
	chainID := []byte(genesis.GetChainID().String())
	addReceipt := func(data []byte) (isValid bool) {
		if !bytes.Contains(data, chainID) {
			return false
		}
		receipt, err := verify.DecodeProofFile(data)
		if isValid = err == nil && receipt.Receipt != nil && verify.CheckProofs(anchor, data).Result == verify.Valid; isValid {
			receipts = append(receipts, receipt)
		}
		return isValid
	}
	for _, name := range listReceiptsByDescendingHeight(directory) {
		if data, _ := os.ReadFile(filepath.Join(directory, name)); addReceipt(data) {
			break
		}
	}
	addReceipt(exportHighestReceipt(setPath))
	return receipts
}

func listReceiptsByDescendingHeight(directory string) (names []string) {
	entries, _ := os.ReadDir(directory) // The settlement reports a directory that it cannot use.
	heights := map[string]uint64{}
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), "-")
		if height, err := strconv.ParseUint(prefix, 10, 64); err == nil && entry.Type().IsRegular() && filepath.Ext(entry.Name()) == ".json" {
			names, heights[entry.Name()] = append(names, entry.Name()), height
		}
	}
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(heights[right], heights[left]) })
	return names
}

// exportHighestReceipt returns nil unless path is a receipt set. OpenReceiptSet reports why.
func exportHighestReceipt(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	data, _ := os.ReadFile(path)
	set, err := verify.DecodeReceiptSet(data)
	if err != nil {
		return nil
	}
	var highest types.Position
	for position := range set.GetOutcomes() {
		if position.Height > highest.Height {
			highest = position
		}
	}
	receipt, err := set.ExportReceipt(highest)
	if err != nil {
		return nil
	}
	return receipt.Encode()
}
