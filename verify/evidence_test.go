package verify_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func readEvidenceVector(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../vectors/evidence", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func readEvidenceAnchor(t testing.TB, name string) *verify.Anchor {
	t.Helper()
	anchor, err := verify.DecodeAnchor(readEvidenceVector(t, name), types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	return anchor
}

func readEvidenceCases(t testing.TB) []proofvectors.EvidenceCase {
	var manifest proofvectors.EvidenceManifest
	if err := json.Unmarshal(readEvidenceVector(t, proofvectors.ManifestName), &manifest); err != nil || len(manifest.Cases) == 0 {
		t.Fatalf("decode the manifest: %v", err)
	}
	return manifest.Cases
}

func summarizeVerdict(verdict verify.Verdict) proofvectors.Expectation {
	summary := proofvectors.Expectation{Verdict: verdict.Result, Class: verdict.Class, Height: verdict.Height, Culprits: []string{}, CulpritPower: verdict.CulpritPower}
	summary.FurtherProof = verdict.FurtherProof
	for _, culprit := range verdict.Culprits {
		summary.Culprits = append(summary.Culprits, culprit.Validator)
	}
	return summary
}

func TestEvidenceVectorsGetTheirVerdicts(t *testing.T) {
	for _, entry := range readEvidenceCases(t) {
		t.Run(entry.Files[0], func(t *testing.T) {
			anchor := readEvidenceAnchor(t, entry.Anchor)
			expectVerdict := func(order string, files ...[]byte) {
				if verdict := verify.CheckProofs(anchor, files...); !reflect.DeepEqual(summarizeVerdict(verdict), entry.Expectation) {
					t.Errorf("%s: got %+v (%s), expected %+v", order, summarizeVerdict(verdict), verdict.Reason, entry.Expectation)
				}
			}
			first := readEvidenceVector(t, entry.Files[0])
			if len(entry.Files) == 1 {
				expectVerdict("as published", first)
				return
			}
			second := readEvidenceVector(t, entry.Files[1])
			expectVerdict("as published", first, second)
			expectVerdict("swapped", second, first)
			if file, _ := verify.CompareProofFiles(anchor, first, second); file != nil {
				entry.FurtherProof = nil // It concerns the sources of two proofs.
				expectVerdict("as the derived evidence file", file.Encode())
			}
		})
	}
}

// requireOnlyRealCulprits fails unless verdict names a subset of those who signed the unaltered vector.
func requireOnlyRealCulprits(t *testing.T, verdict verify.Verdict) {
	for _, culprit := range verdict.Culprits {
		if culprit.Validator != "v001" && culprit.Validator != "v002" {
			t.Fatalf("altered evidence names %+v", culprit)
		}
	}
}

func TestAlteredEvidenceNamesNoOtherValidator(t *testing.T) {
	slowtest.SkipIfShort(t)
	anchor, text := readEvidenceAnchor(t, proofvectors.GenesisName), readEvidenceVector(t, "culprits_named/unaltered.json")
	for index, character := range text {
		if character == ' ' || character == '\n' {
			continue
		}
		altered := slices.Clone(text)
		altered[index] = map[bool]byte{true: '7', false: '3'}[character != '7']
		if verdict := verify.CheckProofs(anchor, altered); verdict.GetExitCode() == 0 {
			t.Fatalf("evidence with byte %d changed from %q has verdict %s", index, character, verdict.Result)
		}
	}
}

func FuzzCheckEvidenceFile(f *testing.F) {
	anchor := readEvidenceAnchor(f, proofvectors.GenesisName)
	f.Add(readEvidenceVector(f, "culprits_named/unaltered.json"))
	f.Add(readEvidenceVector(f, "fork_unattributed/broken-parent-link.json"))
	f.Add(readEvidenceVector(f, "invalid/rogue-key.json"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		requireOnlyRealCulprits(t, verify.CheckProofs(anchor, data))
	})
}

// newHonestStatements returns everything that one validator may sign on a random chain: any value in
// each step of each round, under the one context of each height.
func newHonestStatements(random *rand.Rand) (statements []types.Statement) {
	newHash := func() types.Hash { return types.Hash{byte(random.IntN(3))} }
	contextHash, parentTime := newHash(), types.Time(random.IntN(3))
	for height := types.Height(1); height <= 4; height++ {
		statement := types.Statement{Height: height, ParentTime: parentTime, ContextHash: contextHash}
		for statement.Round = range 3 {
			for _, statement.Type = range []types.StatementType{types.Proposal, types.Prevote, types.Precommit} {
				statement.ValueHash = newHash()
				statements = append(statements, statement, types.Statement{Type: types.Timeout, Height: height, Round: statement.Round})
			}
		}
		contextHash, parentTime = newHash(), parentTime+1+types.Time(random.IntN(2))
		statement.Type, statement.Round, statement.ValueHash = types.Confirm, 0, contextHash
		statements = append(statements, statement)
	}
	return statements
}

func TestNoPairOfOneHonestValidatorIsAttributable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		statements, otherBranch := newHonestStatements(random), newHonestStatements(random)
		for _, first := range statements {
			for index, second := range statements {
				if conflict, _ := verify.ClassifyStatements(first, second); conflict.IsAttributable() {
					t.Fatalf("%+v and %+v are %s", first, second, conflict.Class)
				}
				forward, _ := verify.ClassifyStatements(first, otherBranch[index])
				if backward, _ := verify.ClassifyStatements(otherBranch[index], first); forward != backward {
					t.Fatalf("%+v and %+v are %+v in one order and %+v in the other", first, otherBranch[index], forward, backward)
				}
			}
		}
	}
}
