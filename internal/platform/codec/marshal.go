package codec

import "fmt"

// MustMarshal encodes a protobuf message, and panics if that fails.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}
