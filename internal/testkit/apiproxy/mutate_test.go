package apiproxy

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryFieldOfEveryMessageOfTheAPIIsMutated(t *testing.T) {
	messageCount := 0
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		descriptor := messageType.Descriptor()
		if descriptor.ParentFile().Package() != "zuvaro.v1" {
			return true
		}
		messageCount++
		m := mutator{rand.New(rand.NewPCG(1, 0)), func(protoreflect.FieldDescriptor) {}}
		for name, mutate := range map[string]func(protoreflect.Message){"mutateOneField": m.mutateOneField, "mutateEveryField": m.mutateEveryField} {
			message, isChanged := messageType.New(), map[int]bool{}
			for range 50 * descriptor.Fields().Len() {
				previous := proto.Clone(message.Interface()).ProtoReflect()
				mutate(message)
				for index := range descriptor.Fields().Len() {
					if field := descriptor.Fields().Get(index); !previous.Get(field).Equal(message.Get(field)) {
						isChanged[index] = true
					}
				}
			}
			if _, err := proto.Marshal(message.Interface()); err != nil || len(isChanged) != descriptor.Fields().Len() {
				t.Errorf("%s changed %d fields of %s (error: %v), expected %d", name, len(isChanged), descriptor.FullName(), err, descriptor.Fields().Len())
			}
		}
		return true
	})
	if messageCount == 0 {
		t.Fatal("the registry has no message of the API")
	}
}
