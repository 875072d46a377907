package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxElements bounds the elements of all lists in a message. One takes two bytes
// on the wire and up to 200 in memory. An honest message has a third as many at most.
const maxElements = 1 << 17

// Swells reports whether data, decoded as an M, could take far more memory than
// it does encoded. A message too short for that is not read at all.
func Swells[M protoreflect.ProtoMessage](data []byte) bool {
	var m M
	return len(data) > 2*maxElements && spend(data, m.ProtoReflect().Descriptor(), maxElements) < 0
}

// spend returns what is left of a number of elements, or -1 if data is malformed.
func spend(data []byte, message protoreflect.MessageDescriptor, left int) int {
	for len(data) > 0 && left >= 0 {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return -1
		}
		data = data[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, data)
		if valueBytes < 0 {
			return -1
		}
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			if field.IsList() {
				left--
			}
			if inner := field.Message(); inner != nil {
				value, _ := protowire.ConsumeBytes(data)
				left = spend(value, inner, left)
			}
		}
		data = data[valueBytes:]
	}
	return left
}
