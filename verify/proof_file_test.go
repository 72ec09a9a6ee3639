package verify_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func readProofVector(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../vectors/proofs", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func readVectorAnchor(t testing.TB, name string) *verify.Anchor {
	t.Helper()
	anchor, err := verify.DecodeAnchor(readProofVector(t, name), types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	return anchor
}

func TestProofVectorsGetTheirVerdicts(t *testing.T) {
	var manifest proofvectors.Manifest
	if err := types.DecodeJSON(readProofVector(t, proofvectors.ManifestName), &manifest); err != nil {
		t.Fatal(err)
	}
	for _, vector := range manifest.Cases {
		verdict := verify.CheckProofs(readVectorAnchor(t, vector.Anchor), readProofVector(t, vector.File))
		t.Logf("%s: %s", vector.File, verdict.Reason)
		if verdict.Result != vector.Verdict || (verdict.GetExitCode() == 0) != (vector.Verdict == verify.Valid) {
			t.Errorf("%s is %s with exit code %d, expected %s", vector.File, verdict.Result, verdict.GetExitCode(), vector.Verdict)
		}
	}
}

// alterScalar returns another well-formed value of the same type.
func alterScalar(value any) any {
	if number, isNumber := value.(json.Number); isNumber {
		integer, _ := strconv.ParseUint(number.String(), 10, 64)
		return integer + 1
	}
	text := value.(string)
	if other, isName := map[string]string{"settled": "group_failed", "transfer": "credit", "receipt": "commit"}[text]; isName {
		return other
	}
	if strings.HasSuffix(text, "1") {
		return text[:len(text)-1] + "3"
	}
	return text[:len(text)-1] + "1"
}

// visitAlterations calls check while one scalar under value is altered, or one member is removed.
func visitAlterations(path string, value any, replace func(any), check func(path string)) {
	switch container := value.(type) {
	case map[string]any:
		for name, member := range container {
			altered := map[string]any{}
			for otherName, other := range container {
				if otherName != name {
					altered[otherName] = other
				}
			}
			replace(altered)
			check(path + "." + name + " removed")
			visitAlterations(path+"."+name, member, func(other any) { altered[name] = other }, check)
		}
	case []any:
		for index, element := range container {
			visitAlterations(fmt.Sprintf("%s[%d]", path, index), element, func(other any) { container[index] = other }, check)
		}
	default:
		replace(alterScalar(value))
		check(path + " altered")
	}
	replace(value)
}

func TestReceiptWithAnyFieldAlteredOrRemovedIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	expectAlterationsRefused(t, readVectorAnchor(t, proofvectors.GenesisName))
}

func expectAlterationsRefused(t *testing.T, anchor *verify.Anchor) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(readProofVector(t, "valid/receipt-after-three-epochs.json")))
	decoder.UseNumber()
	var document any
	if err := decoder.Decode(&document); err != nil {
		t.Fatal(err)
	}
	alterationCount := 0
	visitAlterations("file", document, func(other any) { document = other }, func(path string) {
		alterationCount++
		if verdict := verify.CheckProofs(anchor, verify.EncodeFile(document)); verdict.GetExitCode() == 0 {
			t.Errorf("%s: verdict is %s", path, verdict.Result)
		}
	})
	// The document is restored, with its members in another order.
	if verdict := verify.CheckProofs(anchor, verify.EncodeFile(document)); verdict.Result != verify.Valid || alterationCount < 300 {
		t.Errorf("after %d alterations the original is %s: %s", alterationCount, verdict.Result, verdict.Reason)
	}
}

func TestReceiptSurvivesByteOrderMarkAndLineEndings(t *testing.T) {
	data := bytes.ReplaceAll(readProofVector(t, "valid/receipt-settled.json"), []byte("\n"), []byte("\r\n"))
	if verdict := verify.CheckProofs(readVectorAnchor(t, proofvectors.GenesisName), append([]byte("\uFEFF"), data...)); verdict.Result != verify.Valid {
		t.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
	}
}

func TestNullIsRefusedInAFileThatEncodesToItself(t *testing.T) {
	file, err := verify.DecodeProofFile(readProofVector(t, "valid/receipt-settled.json"))
	if err != nil {
		t.Fatal(err)
	}
	file.EpochProofs = nil
	if _, err := verify.DecodeProofFile(file.Encode()); err == nil || !strings.Contains(err.Error(), "null") {
		t.Errorf("error is %v, expected a refusal of null", err)
	}
}

func TestOversizedAndDeeplyNestedFilesAreRefused(t *testing.T) {
	anchor := readVectorAnchor(t, proofvectors.GenesisName)
	for expectedReason, data := range map[string][]byte{"the limit is": make([]byte, verify.MaxFileBytes+1), "max depth": bytes.Repeat([]byte("["), 1<<20)} {
		if verdict := verify.CheckProofs(anchor, data); verdict.Result != verify.Invalid || !strings.Contains(verdict.Reason, expectedReason) {
			t.Errorf("verdict is %s (%s), expected invalid with %q", verdict.Result, verdict.Reason, expectedReason)
		}
	}
}

func TestVerdictOfFailedTransferShowsItsStatus(t *testing.T) {
	verdict := verify.CheckProofs(readVectorAnchor(t, proofvectors.GenesisName), readProofVector(t, "valid/receipt-insufficient-funds.json"))
	var text strings.Builder
	if err := verdict.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"valid", "insufficient_funds", "9999999.99 USD from account 1 to account 2", "firm00", `"INV-2027-0002"`, "power 30 of 30"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("text lacks %q:\n%s", expected, &text)
		}
	}
	var actual map[string]any
	if err := json.Unmarshal(verdict.EncodeJSON(), &actual); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]any{"verdict": "valid", "class": "", "height": 2.0, "culprits": []any{}, "culprit_power": 0.0, "total_power": 30.0} {
		if !reflect.DeepEqual(actual[name], expected) {
			t.Errorf("JSON member %s is %v, expected %v", name, actual[name], expected)
		}
	}
}

func FuzzOnlyTheSignedOutcomeVerifies(f *testing.F) {
	anchor, original := readVectorAnchor(f, proofvectors.GenesisName), readProofVector(f, "valid/receipt-only-outcome.json")
	expected := verify.CheckProofs(anchor, original)
	f.Add(original)
	f.Add(readProofVector(f, "valid/commit-first-height-of-epoch.json"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		verdict := verify.CheckProofs(anchor, data)
		if verdict.Outcome != nil && verdict.Height == expected.Height && *verdict.Outcome != *expected.Outcome {
			t.Errorf("outcome %+v verifies", verdict.Outcome)
		}
	})
}

func FuzzDecodeAnchor(f *testing.F) {
	f.Add(readProofVector(f, proofvectors.GenesisName))
	f.Add(readProofVector(f, proofvectors.CheckpointName))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if anchor, err := verify.DecodeAnchor(data, types.BLSScheme{}); err == nil {
			if _, err := anchor.NewLightClient().GetValidators(anchor.GetEpochLength().GetFirstHeight(anchor.GetEpoch())); err != nil {
				t.Error(err)
			}
		}
	})
}

func FuzzWireEncodingsAreCanonical(f *testing.F) {
	file, err := verify.DecodeProofFile(readProofVector(f, "valid/receipt-after-three-epochs.json"))
	if err != nil {
		f.Fatal(err)
	}
	for _, value := range []wireValue{file.GetConfirmation(), &file.CommitProof, file.EpochProofs[0], &file.Receipt.Outcome} {
		f.Add(value.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		requireCanonical := func(value wireValue, err error) {
			if err == nil && !bytes.Equal(value.AppendTo(nil), data) {
				t.Errorf("%T has a second encoding %x", value, data)
			}
		}
		requireCanonical(verify.DecodeConfirmation(data))
		requireCanonical(verify.DecodeCommitProof(data))
		requireCanonical(verify.DecodeEpochProof(data))
		outcome, err := types.DecodeOutcome(data)
		requireCanonical(&outcome, err)
	})
}

type wireValue interface{ AppendTo([]byte) []byte }
