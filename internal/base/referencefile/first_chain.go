package referencefile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FirstChainName is the file beside the genesis by which an operator declares that a chain has no predecessor. It holds the chain id.
const FirstChainName = "first-chain"

// ErrOriginUndeclared means that a predecessor may have used any reference.
var ErrOriginUndeclared = errors.New("this genesis of release 0.3.0 or earlier does not show whether the chain has a predecessor; " +
	"run \"zuvaro founding first-chain\" if it has none, and otherwise put the files of \"zuvaro founding lookalikes\" beside the genesis file")

// IsOriginAmbiguous reports whether genesis can be that of a first chain, or of a successor whose export omitted every reference.
func IsOriginAmbiguous(genesis *types.Genesis) bool {
	return MayOmitFiles(genesis) && !HasFiles(genesis)
}

// IsDeclaredFirstChain reports whether directory has the file FirstChainName for genesis.
func IsDeclaredFirstChain(directory string, genesis *types.Genesis) bool {
	text, err := os.ReadFile(filepath.Join(directory, FirstChainName))
	return err == nil && strings.TrimSpace(string(text)) == genesis.GetChainID().String()
}

// LoadForNode is Load that can also fail with ErrOriginUndeclared. Clients need no declaration, because validators attest every row.
func LoadForNode(directory string, genesis *types.Genesis, firm *types.GenesisFirm) (File, error) {
	file, err := Load(directory, genesis, firm)
	if err == nil && IsOriginAmbiguous(genesis) && !file.HasLookalikes() && !IsDeclaredFirstChain(directory, genesis) {
		return file, ErrOriginUndeclared
	}
	return file, err
}
