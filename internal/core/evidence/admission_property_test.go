package evidence_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	boundaryIntegers = []uint64{0, 1, 2, 127, 128, 255, 1 << 16, math.MaxUint32, types.MaxExactInteger - 1, types.MaxExactInteger, 1 << 53, 2 << 56, math.MaxInt64, math.MaxUint64}
	boundaryLengths  = []int{0, 1, 64, 65, 255, 256, 513, 1 << 16}
)

// visitBoundaries calls visit with each exported integer, string and byte slice below value set to each boundary value in turn.
func visitBoundaries(value reflect.Value, path string, visit func(description string)) {
	tryValue := func(replacement any) {
		original := reflect.ValueOf(value.Interface())
		value.Set(reflect.ValueOf(replacement).Convert(value.Type()))
		visit(fmt.Sprintf("%s = %.20v", path, value))
		value.Set(original)
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		visitBoundaries(value.Elem(), path, visit)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.IsExported() {
				visitBoundaries(value.Field(index), path+"."+field.Name, visit)
			}
		}
	case value.CanInt() || value.CanUint():
		for _, integer := range boundaryIntegers {
			tryValue(integer)
		}
	case kind == reflect.String || (kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 && reflect.TypeFor[[]byte]().ConvertibleTo(value.Type())):
		for _, length := range boundaryLengths {
			tryValue([]byte(strings.Repeat("a", length)))
		}
	case (kind == reflect.Slice || kind == reflect.Array) && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			visitBoundaries(value.Index(index), fmt.Sprintf("%s[%d]", path, index), visit)
		}
	}
}

// checkAdmittedValues fails if isAdmitted accepts a variant of sample for which readBack fails, or refuses sample.
func checkAdmittedValues[T any](t *testing.T, sample T, isAdmitted func(*T) bool, readBack func(*T) error) {
	t.Helper()
	if !isAdmitted(&sample) {
		t.Fatalf("the sample %T is not admitted", sample)
	}
	visitBoundaries(reflect.ValueOf(&sample), fmt.Sprintf("%T", sample), func(description string) {
		if !isAdmitted(&sample) {
			return
		}
		if err := readBack(&sample); err != nil {
			t.Errorf("%s is admitted, but does not decode: %v", description, err)
		}
	})
}

func readBackEncoding[T any](value *T, encode func(*T, []byte) []byte, read func(*codec.Reader) T) error {
	encoded := encode(value, nil)
	decoded, err := codec.Decode(encoded, read)
	if err == nil && !bytes.Equal(encode(&decoded, nil), encoded) {
		return errors.New("the decoded value has another encoding")
	}
	return err
}

func checkValidatedValues[T any](t *testing.T, sample T, validate func(*T) error, encode func(*T, []byte) []byte, read func(*codec.Reader) T) {
	t.Helper()
	checkAdmittedValues(t, sample, func(value *T) bool { return validate(value) == nil }, func(value *T) error { return readBackEncoding(value, encode, read) })
}

// conflictSeed is what the signer of evidence chooses. Both statements share it, so that they conflict whatever its values.
type conflictSeed struct {
	Statement types.Statement
	Context   types.Context
	Signers   types.Bitmap
}

func TestAdmittedEvidenceDecodesInBlocksGossipAndSnapshots(t *testing.T) {
	state := chaintest.NewFixture(chaintest.Options{}).NewState()
	view, registry := state.GetView(), state.GetEvidenceRegistry()
	for _, hasContexts := range []bool{false, true} {
		newEvidence := func(seed *conflictSeed) *types.Evidence {
			first := types.EvidenceStatement{ValidatorsHash: view.Validators.GetHash()}
			first.Statement, first.Signers, first.ContextHash = seed.Statement, seed.Signers, seed.Context.GetHash()
			pair := &types.Evidence{First: first, Second: first}
			if pair.Second.ValueHash[0]++; hasContexts {
				pair.Contexts = &[2]types.Context{seed.Context, seed.Context}
			}
			return pair
		}
		for _, statementType := range []types.StatementType{types.Proposal, types.Prevote, types.Precommit, types.Confirm} {
			seed := conflictSeed{Statement: types.Statement{Type: statementType, Height: 1}, Context: view.Context, Signers: types.NewBitmap(4, 1)}
			var entry *evidence.PoolEntry
			checkAdmittedValues(t, seed, func(seed *conflictSeed) bool {
				section := registry.BeginSection(view)
				claim, err := section.Analyze(newEvidence(seed))
				if err != nil {
					return false
				}
				entry = evidence.NewPool().Add(section, claim)
				return entry != nil
			}, func(*conflictSeed) error {
				list := []types.Evidence{entry.Claim.Evidence}
				_, blockErr := types.DecodeBlock(chaintest.NewBlock(view, nil, list...).AppendTo(nil))
				next, _, applyErr := registry.Apply(view, list)
				if applyErr != nil {
					return applyErr
				}
				_, registryErr := evidence.DecodeRegistry(next.Encode())
				return errors.Join(blockErr, registryErr, readBackEncoding(new(entry.Summarize()), (*evidence.Summary).AppendTo, evidence.ReadSummary))
			})
		}
	}
}

func TestEveryAdmittedValueOfASignedOrStoredTypeDecodes(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state, transfer := fixture.NewState(), chaintest.NewTransfer(0, 1, 1, "a")
	view := state.GetView()
	checkValidatedValues(t, view.Context, (*types.Context).Validate, (*types.Context).AppendTo, types.ReadContext)
	checkValidatedValues(t, transfer, (*types.Transfer).Validate, (*types.Transfer).AppendTo, types.ReadTransfer)
	checkValidatedValues(t, view.Parameters, (*types.Parameters).Validate, (*types.Parameters).AppendTo, types.ReadParameters)
	checkValidatedValues(t, *view.Validators.GetValidator(0), (*types.Validator).Validate, (*types.Validator).AppendTo, types.ReadValidator)
	checkValidatedValues(t, chaintest.NewEquivocation(view, 1).First, func(statement *types.EvidenceStatement) error {
		_, err := statement.NewCheck(view.ChainID, view.Validators)
		return err
	}, (*types.EvidenceStatement).AppendTo, types.ReadEvidenceStatement)
	checkValidatedValues(t, chaintest.NewBlock(view, nil).Header, func(header *types.Header) error {
		_, err := state.ExecuteBlock(&types.Block{Header: *header})
		return err
	}, (*types.Header).AppendTo, types.ReadHeader)

	key := chaintest.GetKey(0)
	var batch *types.Batch
	for _, body := range []types.BatchBody{
		{Kind: types.TransferBatch, Transfers: []types.Transfer{transfer}},
		{Kind: types.ActionBatch, ActionReference: "a", Action: []byte{1}},
	} {
		body.Signers = []types.Signer{{Key: key.GetPublicKey()}}
		checkAdmittedValues(t, body, func(body *types.BatchBody) bool {
			var err error
			batch, err = body.Sign(view.ChainID, key)
			return err == nil
		}, func(*types.BatchBody) error {
			_, err := types.DecodeBlock(chaintest.NewBlock(view, []*types.Batch{batch}).AppendTo(nil))
			return err
		})
	}
	var payload []byte
	checkAdmittedValues(t, *fixture.NewProposal("title", nil, &action.SetParameter{Name: "block_interval_ms", Value: 500}, &action.ScheduleStop{Height: 9, Upgrade: "a"},
		&action.SetPower{Validator: "v000", Power: 1}, &action.AddValidator{Validator: *view.Validators.GetValidator(0)},
		&action.SetAccountAllowance{Firm: "firm00", AccountCount: 1}), func(enact *action.Enact) bool {
		var err error
		payload, err = action.Encode(enact)
		return err == nil
	}, func(*action.Enact) error {
		_, err := action.Decode(payload)
		return err
	})
}
