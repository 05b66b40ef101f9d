package groupstate

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// FindMaxCreatedLogID returns the highest ID of the logs that an entry's payload creates, or 0. It applies nothing, and
// stops at the first invalid command.
func FindMaxCreatedLogID(payload []byte) (maxLogID uint64) {
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		kind, subject := reader.ReadUvarint(), reader.ReadUvarint()
		if !skipFields(&reader, kind) {
			break
		}
		if kind == commandCreateLog {
			maxLogID = max(maxLogID, subject)
		}
	}
	return maxLogID
}

// skipFields reads the fields that follow the subject of a command, and reports whether they are valid.
func skipFields(reader *codec.Reader, kind uint64) bool {
	skipUvarints := func(count int) {
		for range count {
			reader.ReadUvarint()
		}
	}
	skipEnvelope := func() (bodyBytes uint64, isValid bool) {
		envelope, envelopeBytes, err := record.DecodeEnvelope(reader.PeekRest())
		reader.ReadRaw(uint64(envelopeBytes))
		return uint64(envelope.BodyBytes), err == nil
	}
	isValid := true
	switch kind {
	case commandAbort, commandSeal, commandDropLog, commandRequireMetadata, commandSetElapsed, commandRecordDeletion:
	case commandSetHorizon, commandSetEpochAlias, commandLimitExpiry:
		skipUvarints(1)
	case commandCreateLog, commandDateHorizon, commandCutTime, commandCorrectAges:
		skipUvarints(2)
	case commandTrim, commandEvict, commandActivate:
		skipUvarints(3)
	case commandChunk, commandImportKeys, commandMetadata:
		reader.ReadBytes()
	case commandFence, commandSetDescriptor:
		skipUvarints(1)
		reader.ReadBytes()
	case commandRenewStreams:
		skipUvarints(2)
		reader.ReadBytes()
	case commandAppend:
		var bodyBytes uint64
		bodyBytes, isValid = skipEnvelope()
		reader.ReadRaw(bodyBytes)
	case commandPublish:
		skipUvarints(1)
		_, isValid = skipEnvelope()
	case commandSetConsumer:
		readConsumerChange(reader)
	case commandSetAges:
		new(Log).decodeAges(reader, 0)
	case commandAddSegment:
		readSegmentID(reader)
		readProgress(reader)
	case commandAddPack:
		readProgress(reader)
	case commandAdoptArchive:
		readBoundary(reader)
		readArchive(reader)
	case commandSetKeyHasher:
		keyindex.DecodeTenantHasher(reader)
	default:
		return false
	}
	return isValid && reader.Err() == nil
}
