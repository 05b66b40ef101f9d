package sdk

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func FuzzResultBatchMatchesProtobuf(f *testing.F) {
	previous, err := proto.Marshal(&fairlogv1.AppendResultBatch{Results: []*fairlogv1.AppendResult{
		{RequestId: 1, FirstOffset: 7, RecordCount: 2, Duplicate: true},
		{RequestId: 2, Failure: fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "injected")},
	}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(previous)
	f.Add([]byte{0x0a, 2, 0x08, 3, 0x10, 1, 0x0a, 0, 0x0a, 2, 0x08, 4})
	f.Add(previous[:len(previous)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual resultBatch
		if err := actual.UnmarshalVTUnsafe(previous); err != nil {
			t.Fatal(err)
		}
		var expected fairlogv1.AppendResultBatch
		if actual.UnmarshalVTUnsafe(data) != nil || expected.UnmarshalVT(data) != nil {
			return
		}
		if !slices.EqualFunc(actual.Results, expected.Results, func(a, b *fairlogv1.AppendResult) bool { return proto.Equal(a, b) }) {
			t.Errorf("results = %v, expected %v", actual.Results, expected.Results)
		}
	})
}
