package server

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func FuzzPlainKeyMatchesProtojson(f *testing.F) {
	const usualBody = `{"idempotencyKey": "k", "records": []}`
	if !unmarshalPlainKey([]byte(usualBody), new(fairlogv1.AppendRequest)) {
		f.Errorf("unmarshalPlainKey(%s) = false, expected true", usualBody)
	}
	for _, body := range []string{
		usualBody, ` {"records" :[ ],"idempotencyKey":""} `, `{"idempotencyKey":"k"}`, `{"idempotencyKey":"k",}`, `{"idempotencyKey":"k"}}`, `}`,
		`{"idempotencyKey":"","idempotencyKey":"k"}`, `{"idempotencyKey":"\u0041"}`, "{\"idempotencyKey\":\"\xff\"}", "{\"idempotencyKey\":\"\n\"}",
		`{"idempotencyKey":"k","records":]}`, `{"idempotencyKey":"k","records":[],"records":[]}`, `{"idempotencyKey":"k","bulk":true}`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, actual := range []proto.Message{new(fairlogv1.AppendRequest), new(fairlogv1.KeyRequest)} {
			expected, err := proto.Clone(actual), error(nil)
			if unmarshalPlainKey(body, actual) {
				err = protojson.Unmarshal(body, expected)
			}
			if err != nil || !proto.Equal(actual, expected) {
				t.Errorf("decoded %q as %v, expected %v with error %v", body, actual, expected, err)
			}
		}
	})
}
