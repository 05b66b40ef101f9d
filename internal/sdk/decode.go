package sdk

import (
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// resultsFieldNumber is that of AppendResultBatch.results.
const resultsFieldNumber = 1

// resultBatch is an AppendResultBatch whose decoding reuses the messages in the capacity of Results.
type resultBatch struct {
	fairlogv1.AppendResultBatch
}

// UnmarshalVTUnsafe replaces Results, which do not alias data. The codec calls it.
func (b *resultBatch) UnmarshalVTUnsafe(data []byte) error {
	b.Results = b.Results[:0]
	decodeResult := func(message []byte) error { return b.addResult().UnmarshalVT(message) }
	return splitFields(data, resultsFieldNumber, decodeResult, ignoreField)
}

// splitFields passes each message in repeatedField of data to visitMessage, and each other field, with its tag,
// to visitField. It stops at the first error.
func splitFields(data []byte, repeatedField protowire.Number, visitMessage, visitField func([]byte) error) (err error) {
	for len(data) > 0 && err == nil {
		number, wireType, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return protowire.ParseError(tagBytes)
		}
		valueBytes := protowire.ConsumeFieldValue(number, wireType, data[tagBytes:])
		switch {
		case valueBytes < 0:
			return protowire.ParseError(valueBytes)
		case number == repeatedField && wireType == protowire.BytesType:
			message, _ := protowire.ConsumeBytes(data[tagBytes:])
			err = visitMessage(message)
		default:
			err = visitField(data[:tagBytes+valueBytes])
		}
		data = data[tagBytes+valueBytes:]
	}
	return err
}

func ignoreField([]byte) error { return nil }

// addResult extends Results by an empty message.
func (b *resultBatch) addResult() *fairlogv1.AppendResult {
	index := len(b.Results)
	if index < cap(b.Results) && b.Results[:index+1][index] != nil {
		b.Results = b.Results[:index+1]
		*b.Results[index] = fairlogv1.AppendResult{}
	} else {
		b.Results = append(b.Results, new(fairlogv1.AppendResult))
	}
	return b.Results[index]
}
