package groupstate

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// FindBody returns the range of the first append body or chunk in commands, which State.Apply locates but never reads.
// Both results are len(commands) if there is none before the first invalid command.
func FindBody(commands []byte) (start, end int) {
	for reader := codec.NewReader(commands); reader.Len() > 0; {
		var body []byte
		switch kind, _ := reader.ReadUvarint(), reader.ReadUvarint(); kind {
		case commandChunk:
			body = reader.ReadBytes()
		case commandAppend:
			envelope, envelopeBytes, err := record.DecodeEnvelope(reader.PeekRest())
			if err != nil {
				return len(commands), len(commands)
			}
			reader.ReadRaw(uint64(envelopeBytes))
			body = reader.ReadRaw(uint64(envelope.BodyBytes))
		default:
			if !skipFields(&reader, kind) {
				return len(commands), len(commands)
			}
		}
		if end = len(commands) - reader.Len(); len(body) > 0 && reader.Err() == nil {
			return end - len(body), end
		}
	}
	return len(commands), len(commands)
}
