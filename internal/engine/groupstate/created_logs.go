package groupstate

import (
	"cmp"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Creations shows a recovery of the metadata which IDs have been in use, and in which history.
type Creations struct {
	MaxLogID uint64
	Term     uint64 // As State.CreationTerm, in the group of that log.
}

// GetCreations describes the logs of s.
func (s *State) GetCreations() Creations {
	creations := Creations{Term: s.CreationTerm}
	for logID := range s.Logs {
		creations.MaxLogID = max(creations.MaxLogID, logID)
	}
	return creations
}

// AddEntry adds the logs that an entry's payload creates. It applies nothing, and stops at the first invalid command.
func (c *Creations) AddEntry(payload []byte) {
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		switch kind, subject := reader.ReadUvarint(), reader.ReadUvarint(); {
		case !skipFields(&reader, kind):
			return
		case kind == commandCreateLog:
			c.MaxLogID = max(c.MaxLogID, subject)
		case kind == commandSetCreationTerm:
			c.Term = subject
		}
	}
}

// Merge selects the creations with the higher log ID.
func (c *Creations) Merge(other Creations) {
	if cmp.Or(cmp.Compare(other.MaxLogID, c.MaxLogID), cmp.Compare(other.Term, c.Term)) > 0 {
		*c = other
	}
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
	case commandAbort, commandSeal, commandDropLog, commandRequireMetadata, commandSetElapsed, commandRecordDeletion, commandSetCreationTerm:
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
