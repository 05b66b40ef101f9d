package peers

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

func TestEnvelopeFrameDecodesAndReferencesResponseData(t *testing.T) {
	data := bytes.Repeat([]byte("stored append"), 1000)
	for _, expected := range []*peerpb.Envelope{
		{Request: &peerpb.Request{Id: 1, Data: []byte("cursor")}},
		{Response: &peerpb.Response{Id: 2}},
		{Response: &peerpb.Response{Id: 3, Data: data, Log: []byte("log"), Cursor: []byte("cursor")}},
	} {
		parts := encodeEnvelopeFrame(expected)
		frame, actual := bytes.Join(parts, nil), &peerpb.Envelope{}
		if err := actual.UnmarshalVT(frame[1:]); err != nil || frame[0] != frameEnvelope || !proto.Equal(actual, expected) {
			t.Fatalf("frame of kind %d decodes to %v with error %v, expected %v", frame[0], actual, err, expected)
		}
		if actual.GetResponse().GetId() == 3 && &parts[len(parts)-1][0] != &data[0] {
			t.Fatal("the last part is a copy of Response.Data, expected the same memory")
		}
	}
}
