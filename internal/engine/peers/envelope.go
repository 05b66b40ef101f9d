package peers

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Field numbers in peer.proto.
const (
	envelopeResponseField = 3
	responseDataField     = 4
)

// encodeEnvelopeFrame returns the parts of envelope's frame. The data of a response is a part of its
// own and must not be modified afterwards: copying a fetched append of 8 MiB would block the event
// loop for tens of milliseconds. See journal/long-running.md.
func encodeEnvelopeFrame(envelope *peerpb.Envelope) [][]byte {
	data := envelope.GetResponse().GetData()
	if len(data) == 0 {
		return [][]byte{{frameEnvelope}, codec.MustMarshal(envelope)}
	}
	envelope.Response.Data = nil
	fields := codec.MustMarshal(envelope.Response)
	envelope.Response.Data = data
	fields = protowire.AppendVarint(protowire.AppendTag(fields, responseDataField, protowire.BytesType), uint64(len(data)))
	header := protowire.AppendTag([]byte{frameEnvelope}, envelopeResponseField, protowire.BytesType)
	return [][]byte{protowire.AppendVarint(header, uint64(len(fields)+len(data))), fields, data}
}
