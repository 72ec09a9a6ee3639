package blackbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// offensesFileName is the file in a faulty validator's home that lists its offenses.
const offensesFileName = "offenses.json"

// Offense is the identity of one misbehavior. A fork report has no Validator.
type Offense struct {
	Validator string       `json:"validator"`
	Height    types.Height `json:"height"`
	Class     string       `json:"class"`
}

// SentOffense is an offense that a faulty validator sent to honest ones while it decided SentHeight.
type SentOffense struct {
	Offense
	SentHeight types.Height `json:"sent_height"`
}

// DeclareOffense durably adds offense to those that an audit finds in homeDirectory. It must precede the
// sending, because Check treats the accusation of any other offense as false.
func DeclareOffense(homeDirectory string, offense SentOffense) error {
	offenses, err := readOffenses(homeDirectory)
	if err != nil {
		return err
	}
	text, err := json.Marshal(append(offenses, offense))
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, filepath.Join(homeDirectory, offensesFileName), text)
}

func readOffenses(homeDirectory string) (offenses []SentOffense, err error) {
	text, err := os.ReadFile(filepath.Join(homeDirectory, offensesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &offenses)
	}
	return offenses, err
}

// listProvedOffenses verifies evidence as an outsider does, and returns the offenses that it proves.
func listProvedOffenses(anchor *verify.Anchor, evidence *types.Evidence) (offenses []Offense, err error) {
	file, err := anchor.NewLightClient().NewEvidenceFile(evidence)
	if err != nil {
		return nil, err
	}
	verdict := verify.CheckProofs(anchor, file.Encode())
	if verdict.Result != verify.CulpritsNamed && verdict.Result != verify.ForkUnattributed {
		return nil, fmt.Errorf("evidence has the verdict %s: %s", verdict.Result, verdict.Reason)
	}
	for _, culprit := range verdict.Culprits {
		offenses = append(offenses, Offense{culprit.Validator, verdict.Height, verdict.Class})
	}
	if verdict.IsFork {
		offenses = append(offenses, Offense{Height: verdict.Height, Class: verdict.Class})
	}
	return offenses, nil
}
