package api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

var libraryJSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := random.Uint64() >> random.IntN(65)
	text := []string{"", "INV-1", "a\"b\\c\n<\u2028é\x7f"}[random.IntN(3)]
	switch empty.Interface().(type) {
	case protoreflect.Message:
		fillMessage(random, empty.Message())
		return empty
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number % 30))
	}
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text), protoreflect.BoolKind: number%2 == 0, protoreflect.Uint32Kind: uint32(number),
		protoreflect.Uint64Kind: number, protoreflect.Fixed64Kind: number, protoreflect.Int64Kind: int64(number),
	}[field.Kind()])
}

func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		for field, count := fields.Get(index), random.IntN(3); count > 0; count-- {
			switch {
			case field.IsList():
				list := message.Mutable(field).List()
				list.Append(drawValue(random, field, list.NewElement()))
			case field.IsMap():
				entries := message.Mutable(field).Map()
				entries.Set(drawValue(random, field.MapKey(), field.MapKey().Default()).MapKey(), drawValue(random, field.MapValue(), entries.NewValue()))
			default:
				message.Set(field, drawValue(random, field, message.NewField(field)))
			}
		}
	}
}

func TestJSONOfEveryMessageEqualsThatOfProtojson(t *testing.T) {
	random, messageCount := rand.New(rand.NewPCG(1, 1)), 0
	for messageType := range protoregistry.GlobalTypes.RangeMessages {
		if messageType.Descriptor().ParentFile().Package() != "zuvaro.v1" {
			continue
		}
		for range 30 {
			message, decoded := messageType.New(), messageType.New().Interface()
			fillMessage(random, message)
			written := chaintest.Must(jsonCodec("json").Marshal(message.Interface()))
			var actual, expected any
			_, _ = json.Unmarshal(written, &actual), json.Unmarshal(chaintest.Must(libraryJSON.Marshal(message.Interface())), &expected)
			if expected == nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("JSON is %s, expected %v", written, expected)
			}
			if err := jsonCodec("json").Unmarshal(written, decoded); err != nil || !proto.Equal(decoded, message.Interface()) {
				t.Fatalf("%s decodes to %v (error: %v)", written, decoded, err)
			}
		}
		messageCount++
	}
	if messageCount < 50 {
		t.Errorf("the test has found %d message types, expected all of the API", messageCount)
	}
}

func FuzzPlainJSONIsReadAsByProtojson(f *testing.F) {
	for _, seed := range []string{
		`{"firm": "a", "references": ["x", "y"], "min_height": 7, "transfers": [{"debit_account": "1", "amount_minor_units": "20"}, {}]}`,
		`{"batches": ["QUJD", "QQ==", "QQ", "-_"], "timeout_ms": "5", "is_watch_only": true}`, `{"timeout_ms": 4294967296}`, `{"min_height": 01}`,
		`{"min_height": 1e2}`, `{"min_height": "1 "}`, `{"firm": "a", "firm": "b"}`, `{"firm": "a",}`, `{"references": ["a" "b"]}`, `{} {}`, `{"is_watch_only": truefalse}`,
		`{"min_height": ""}`, `{"references": [,]}`, `{"firm": null}`, `{"firm": "a`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		for _, message := range []proto.Message{new(zuvarov1.CheckReferencesRequest), new(zuvarov1.SubmitBatchesRequest), new(zuvarov1.ListAccountsRequest)} {
			if expected := proto.Clone(message); readPlainJSON(data, message.ProtoReflect()) {
				if err := protojson.Unmarshal(data, expected); err != nil || !proto.Equal(message, expected) {
					t.Fatalf("%q is read as %v, expected %v (error: %v)", data, message, expected, err)
				}
			}
		}
	})
}

// BenchmarkJSONRow reports the codec's time for the request of a reference check and the response of a submission, of 1,000 rows each.
func BenchmarkJSONRow(b *testing.B) {
	request, response := new(zuvarov1.CheckReferencesRequest), new(zuvarov1.SubmitBatchResponse)
	for index := range uint32(1000) {
		reference := fmt.Sprintf("%036d", index)
		request.References = append(request.References, reference)
		request.Transfers = append(request.Transfers, &zuvarov1.TransferTerms{DebitAccount: 101, CreditAccount: 201, AmountMinorUnits: 125_000})
		response.Rows = append(response.Rows, &zuvarov1.RowResult{Reference: reference, Status: "settled", Position: &zuvarov1.Position{Height: 9, Index: index}})
	}
	data := chaintest.Must(libraryJSON.Marshal(request))
	for name, run := range map[string]func() error{
		"read":            func() error { return jsonCodec("json").Unmarshal(data, new(zuvarov1.CheckReferencesRequest)) },
		"read_protojson":  func() error { return protojson.Unmarshal(data, new(zuvarov1.CheckReferencesRequest)) },
		"write":           func() error { _, err := jsonCodec("json").Marshal(response); return err },
		"write_protojson": func() error { _, err := libraryJSON.Marshal(response); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
