package raftcommand

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"rangefill/internal/rpc/pb"
)

// Protobuf decoding skips what it does not know. A replica that did so with a newer binary's command
// would advance its applied index without the command's effect, and diverge from its group.
var (
	commandSchema       = compileSchema(new(pb.RaftCommand).ProtoReflect().Descriptor())
	replicaRecordSchema = compileSchema(new(pb.ReplicaRecord).ProtoReflect().Descriptor())
)

// messageSchema is a message descriptor in a form that checks an encoding without allocations.
type messageSchema struct {
	descriptor protoreflect.MessageDescriptor
	// fields is indexed by field number.
	fields []fieldSchema
}

type fieldSchema struct {
	isKnown bool
	message *messageSchema
	enum    protoreflect.EnumDescriptor
}

// compileSchema requires a message type that is not recursive.
func compileSchema(descriptor protoreflect.MessageDescriptor) *messageSchema {
	schema := &messageSchema{descriptor: descriptor}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		for len(schema.fields) <= int(field.Number()) {
			schema.fields = append(schema.fields, fieldSchema{})
		}
		compiled := fieldSchema{isKnown: true, enum: field.Enum()}
		if field.Message() != nil {
			compiled.message = compileSchema(field.Message())
		}
		schema.fields[field.Number()] = compiled
	}
	return schema
}

// checkKnownFields fails if data has, at any depth, a field or an enum value that this binary does
// not define. A reserved field is one that an earlier binary wrote and that no longer has a meaning.
func (schema *messageSchema) checkKnownFields(data []byte) error {
	for len(data) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		if tagLength < 0 {
			return protowire.ParseError(tagLength)
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
		if valueLength < 0 {
			return protowire.ParseError(valueLength)
		}
		value := data[tagLength : tagLength+valueLength]
		if data = data[tagLength+valueLength:]; wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if int(number) < len(schema.fields) && schema.fields[number].isKnown {
			if err := schema.fields[number].checkValue(value); err != nil {
				return err
			}
		} else if !schema.descriptor.ReservedRanges().Has(number) {
			return fmt.Errorf("%w: field_number=%d of message=%s", ErrUnknownFormat, number, schema.descriptor.Name())
		}
	}
	return nil
}

func (field *fieldSchema) checkValue(value []byte) error {
	if field.message != nil {
		return field.message.checkKnownFields(value)
	}
	for field.enum != nil && len(value) > 0 {
		number, length := protowire.ConsumeVarint(value)
		if length < 0 || field.enum.Values().ByNumber(protoreflect.EnumNumber(number)) == nil {
			return fmt.Errorf("%w: value=%d of enum=%s", ErrUnknownFormat, number, field.enum.Name())
		}
		value = value[length:]
	}
	return nil
}

// CheckReplicaRecord fails if a decoded record holds something that this binary would ignore.
func CheckReplicaRecord(record *pb.ReplicaRecord) error {
	data, err := record.MarshalVT()
	if err != nil {
		return err
	}
	return replicaRecordSchema.checkKnownFields(data)
}
