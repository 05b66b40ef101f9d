package groupstate

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// The kinds of command, each with its subject and further fields.
const (
	commandCreateLog       = 1  // log ID: tenant ID, phase
	commandAppend          = 2  // log ID: a stored append
	commandChunk           = 3  // upload ID: sized bytes
	commandPublish         = 4  // log ID: upload ID, the envelope of a stored append
	commandAbort           = 5  // upload ID
	commandFence           = 6  // log ID: commit time, sized key
	commandTrim            = 7  // log ID: offset, byte, previous commit time
	commandSetHorizon      = 8  // log ID: commit time
	commandSeal            = 9  // log ID
	commandDropLog         = 10 // log ID
	commandRequireMetadata = 11 // metadata version
	commandImportKeys      = 12 // log ID: sized page of keys
	commandActivate        = 13 // log ID: first and last commit time, key horizon
	commandMetadata        = 14 // 0: sized metadatapb.Command

	// From format version 2 on.
	commandSetElapsed   = 15 // elapsed clock
	commandDateHorizon  = 16 // log ID: key horizon, its date
	commandSetAges      = 17 // log ID: date of the key horizon, timeline
	commandAddSegment   = 18 // log ID: segment ID, progress
	commandAddPack      = 19 // log ID: progress
	commandEvict        = 20 // log ID: offset, byte, previous commit time
	commandAdoptArchive = 21 // log ID: start, archive
	commandSetKeyHasher = 22 // log ID: secret, tenant ID
	commandCutTime      = 23 // log ID: first and last commit time

	// From format version 3 on.
	commandRecordDeletion = 24 // tenant ID
	commandCorrectAges    = 25 // elapsed clock: omitted time, cluster time
	commandSetEpochAlias  = 26 // log ID: alias of the first epoch

	// From format version 4 on. commandSetDescriptor replaces commandActivate, commandSetAges and commandAdoptArchive.
	commandSetDescriptor = 27 // log ID: CopyPath, sized LogDescriptor
	commandRenewStreams  = 28 // log ID: commit time, stream horizon, sized page of floors
	commandLimitExpiry   = 29 // log ID: commit time
	commandSetConsumer   = 30 // log ID: commit time, log epoch, offset, generation, hash of the put, sized name

	// From format version 5 on.
	commandSetCreationTerm = 31 // Raft term of the metadata
)

// Batch is the payload of an entry under construction. Each method returns it with one more command.
type Batch []byte

func (b Batch) addFields(fields ...uint64) Batch { return codec.AppendUvarints(b, fields...) }

// CreateLog creates an empty log. It precedes every other command for logID.
func (b Batch) CreateLog(logID, tenantID uint64, phase Phase) Batch {
	return b.addFields(commandCreateLog, logID, tenantID, uint64(phase))
}

// SetCreationTerm sets State.CreationTerm.
func (b Batch) SetCreationTerm(term uint64) Batch { return b.addFields(commandSetCreationTerm, term) }

// SetEpochAlias sets Log.FirstEpochAlias.
func (b Batch) SetEpochAlias(logID, alias uint64) Batch {
	return b.addFields(commandSetEpochAlias, logID, alias)
}

// AppendRecords stores the append with envelope whose body holds records.
func (b Batch) AppendRecords(logID uint64, envelope *record.Append, records [][]byte) Batch {
	return record.EncodeBody(envelope.EncodeEnvelope(b.addFields(commandAppend, logID)), records)
}

// StageChunk adds chunk to the body of an upload. An upload ID is unique within a term.
func (b Batch) StageChunk(uploadID uint64, chunk []byte) Batch {
	return codec.AppendBytes(b.addFields(commandChunk, uploadID), chunk)
}

// Publish stores the append with envelope whose body is the upload's chunks.
func (b Batch) Publish(logID, uploadID uint64, envelope *record.Append) Batch {
	return envelope.EncodeEnvelope(b.addFields(commandPublish, logID, uploadID))
}

// AbortUpload discards an upload's chunks.
func (b Batch) AbortUpload(uploadID uint64) Batch { return b.addFields(commandAbort, uploadID) }

// Fence fences key. commitTime is the fence token.
func (b Batch) Fence(logID uint64, key []byte, commitTime int64) Batch {
	return codec.AppendBytes(b.addFields(commandFence, logID, uint64(commitTime)), key)
}

// Trim drops the appends below start. Above the end of an importing log, it skips to start.
func (b Batch) Trim(logID uint64, start logstore.Boundary) Batch {
	return b.addFields(commandTrim, logID, start.Offset, start.Byte, uint64(start.PreviousCommitTime))
}

// SetHorizon allows keys older than commitTime to be forgotten.
func (b Batch) SetHorizon(logID uint64, commitTime int64) Batch {
	return b.addFields(commandSetHorizon, logID, uint64(commitTime))
}

// DateHorizon sets Log.KeyHorizonDate, if commitTime is the log's key horizon.
func (b Batch) DateHorizon(logID uint64, commitTime, date int64) Batch {
	return b.addFields(commandDateHorizon, logID, uint64(commitTime), uint64(date))
}

// CutTime adds an interval to the log's TimeCuts. endTime becomes the log's last commit time.
func (b Batch) CutTime(logID uint64, startTime, endTime int64) Batch {
	return b.addFields(commandCutTime, logID, uint64(startTime), uint64(endTime))
}

// SetElapsed states the group's elapsed clock for the commands that follow.
func (b Batch) SetElapsed(elapsed int64) Batch {
	return b.addFields(commandSetElapsed, uint64(elapsed))
}

// CorrectAges applies correction to every log. It follows the SetElapsed that was read with its ClusterTime.
func (b Batch) CorrectAges(correction AgeCorrection) Batch {
	return b.addFields(commandCorrectAges, uint64(correction.EndElapsed), uint64(correction.OmittedTime), uint64(correction.ClusterTime))
}

// Seal ends a log in this group, for the last step of a move.
func (b Batch) Seal(logID uint64) Batch { return b.addFields(commandSeal, logID) }

// DropLog deletes a log.
func (b Batch) DropLog(logID uint64) Batch { return b.addFields(commandDropLog, logID) }

// RecordDeletion counts as the drop of a log of tenantID, which need not have one. RequireMetadata must follow.
func (b Batch) RecordDeletion(tenantID uint64) Batch {
	return b.addFields(commandRecordDeletion, tenantID)
}

// RequireMetadata keeps later leaders from acting on metadata older than version.
func (b Batch) RequireMetadata(version uint64) Batch {
	return b.addFields(commandRequireMetadata, version)
}

// ImportKeys stores a page of keys that another group exported.
func (b Batch) ImportKeys(logID uint64, page []byte) Batch {
	return codec.AppendBytes(b.addFields(commandImportKeys, logID), page)
}

// ChangeMetadata carries an encoded metadatapb.Command. It is the only command of its entry.
func (b Batch) ChangeMetadata(command []byte) Batch {
	return codec.AppendBytes(b.addFields(commandMetadata, 0), command)
}
