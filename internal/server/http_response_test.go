package server

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// jsonEncoder emits unpopulated fields, so this also fails if encodeJSON omits a new field.
func TestShortResponsesMatchProtojson(t *testing.T) {
	for _, response := range []proto.Message{
		&fairlogv1.AppendResponse{}, &fairlogv1.AppendResponse{FirstOffset: math.MaxUint64, RecordCount: math.MaxUint32, Duplicate: true},
		&fairlogv1.KeyResponse{}, &fairlogv1.KeyResponse{State: 99},
		&fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_STORED, FirstOffset: 1, RecordCount: 2, FenceToken: math.MaxUint64},
	} {
		var actual, expected any
		must(0, json.Unmarshal(encodeJSON(response), &actual))
		must(0, json.Unmarshal(must(jsonEncoder.Marshal(response)), &expected))
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("JSON = %v, expected %v", actual, expected)
		}
	}
}
