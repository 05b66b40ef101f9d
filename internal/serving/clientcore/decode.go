package clientcore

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

// UnmarshalVTUnsafe replaces Results. The codec calls it.
func (b *resultBatch) UnmarshalVTUnsafe(data []byte) error {
	b.Results = b.Results[:0]
	for len(data) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		if number == resultsFieldNumber && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(data)
			message, _ := protowire.ConsumeBytes(data[tagBytes:])
			if err := b.addResult().UnmarshalVTUnsafe(message); err != nil {
				return err
			}
		}
		data = data[fieldBytes:]
	}
	return nil
}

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
