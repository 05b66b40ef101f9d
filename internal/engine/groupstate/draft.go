package groupstate

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Draft describes the payload of an entry without holding the bytes of its records and chunks, which must not change
// before FillBuffer has returned. The leader's event loop decides a Draft, and another goroutine encodes it.
type Draft struct {
	// Commands is the payload without the insertions. The caller may add whole commands to it.
	Commands Batch
	// Scan has the point appends, for State.Apply.
	Scan Scan

	insertions    []insertion
	insertedBytes int
}

// insertion is a stored point append, whose other fields are in the Scan, or else the bytes of a chunk.
type insertion struct {
	commandsOffset uint32
	bodyBytes      uint32
	key, headers   []byte
	records        [][]byte // Nil for a chunk.
	chunk          []byte
}

// GetSizeBytes returns the size of the payload.
func (d *Draft) GetSizeBytes() int { return len(d.Commands) + d.insertedBytes }

// Reset empties the draft, and keeps its memory.
func (d *Draft) Reset() {
	clear(d.insertions)
	d.Scan.Reset()
	d.Commands, d.insertions, d.insertedBytes = d.Commands[:0], d.insertions[:0], 0
}

// AppendRecords is Batch.AppendRecords. key is the hash of envelope.Key for tenantID.
// It returns the offsets of the stored append in the payload.
func (d *Draft) AppendRecords(logID, tenantID uint64, key keyindex.Key, envelope *record.Append, records [][]byte) (start, end uint32) {
	commandStart := d.GetSizeBytes()
	d.Commands = d.Commands.addFields(commandAppend, logID)
	envelopeStart := d.GetSizeBytes()
	d.insertedBytes += envelope.GetStoredSize()
	d.insertions = append(d.insertions, insertion{
		commandsOffset: uint32(len(d.Commands)), bodyBytes: envelope.BodyBytes, key: envelope.Key, headers: envelope.Headers, records: records,
	})
	d.Scan.addAppend(logID, tenantID, keyindex.Key{Hash: key.Hash, Prefix: key.Prefix}, envelope, commandStart, envelopeStart, d.GetSizeBytes())
	return uint32(envelopeStart), uint32(d.GetSizeBytes())
}

// StageChunk is Batch.StageChunk.
func (d *Draft) StageChunk(uploadID uint64, chunk []byte) {
	d.Commands = d.Commands.addFields(commandChunk, uploadID, uint64(len(chunk)))
	d.insertChunk(chunk)
}

// AppendStored stores an append that has its body.
func (d *Draft) AppendStored(logID uint64, stored *record.Append) {
	d.Commands = d.Commands.AppendRecords(logID, stored, nil)
	d.insertChunk(stored.Body)
}

func (d *Draft) insertChunk(chunk []byte) {
	d.insertions = append(d.insertions, insertion{commandsOffset: uint32(len(d.Commands)), chunk: chunk})
	d.insertedBytes += len(chunk)
}

// FillBuffer implements bufferpool.Filler, for a buffer of GetSizeBytes.
func (d *Draft) FillBuffer(data []byte) {
	payload, appends := data[:0], d.Scan.appends
	var copiedBytes uint32
	for index := range d.insertions {
		inserted := &d.insertions[index]
		payload, copiedBytes = append(payload, d.Commands[copiedBytes:inserted.commandsOffset]...), inserted.commandsOffset
		if inserted.records == nil {
			payload = append(payload, inserted.chunk...)
			continue
		}
		envelope := appends[0].getEnvelope()
		envelope.BodyBytes, envelope.Key, envelope.Headers = inserted.bodyBytes, inserted.key, inserted.headers
		payload, appends = record.EncodeBody(envelope.EncodeEnvelope(payload), inserted.records), appends[1:]
	}
	if payload = append(payload, d.Commands[copiedBytes:]...); len(payload) != len(data) {
		panic(fmt.Sprintf("a draft of %d bytes encodes to %d", len(data), len(payload)))
	}
}
