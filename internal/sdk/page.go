package sdk

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Field numbers of ReadResponse.records, TailResponse.records and TailResponse.batch.
const (
	readRecordsField = 1
	tailRecordsField = 2
	tailBatchField   = 7
)

// readPage is a ReadResponse whose records are decoded without a message for each.
type readPage struct {
	fairlogv1.ReadResponse
	records []Record
}

// UnmarshalVTUnsafe is called by the codec.
func (p *readPage) UnmarshalVTUnsafe(data []byte) (err error) {
	p.records, err = new(pageDecoder).decodePage(data, readRecordsField, p.ReadResponse.UnmarshalVTUnsafe)
	return err
}

// tailPage has the fields of a TailResponse of one tenant.
type tailPage struct {
	tenant                         string
	tenantID, logEpoch, nextOffset uint64
	records                        []Record
	failure                        *fairlogv1.Failure
	endOffset                      uint64
	isHeartbeat                    bool
}

// tailResponse is a decoded TailResponse.
type tailResponse struct {
	pages   []tailPage // Its batch, or else itself.
	data    []byte     // What the pages alias, if the decoder reuses memory.
	decoder pageDecoder
}

var tailResponsePool = sync.Pool{New: func() any { return &tailResponse{decoder: pageDecoder{reusesMemory: true}} }}

func newTailResponse(reusesMemory bool) *tailResponse {
	if reusesMemory {
		return tailResponsePool.Get().(*tailResponse)
	}
	return new(tailResponse)
}

// recycle follows the last use of the records. A failure outlives that, and aliases r.data.
func (r *tailResponse) recycle() {
	if r.decoder.reusesMemory && !slices.ContainsFunc(r.pages, func(page tailPage) bool { return page.failure != nil }) {
		r.decoder.records = r.decoder.records[:0]
		tailResponsePool.Put(r)
	}
}

// GetBuffer implements grpccodec.BufferOwner.
func (r *tailResponse) GetBuffer(sizeBytes int) []byte {
	r.data = slices.Grow(r.data[:0], sizeBytes)[:sizeBytes]
	return r.data
}

// UnmarshalVTUnsafe is called by the codec.
func (r *tailResponse) UnmarshalVTUnsafe(data []byte) error {
	pageCount := 0
	if err := splitFields(data, tailBatchField, func([]byte) error { pageCount++; return nil }, ignoreField); err != nil {
		return err
	}
	r.pages = slices.Grow(r.pages[:0], max(pageCount, 1))
	var response fairlogv1.TailResponse
	addPage := func(encoded []byte) error {
		response = fairlogv1.TailResponse{}
		records, err := r.decoder.decodePage(encoded, tailRecordsField, response.UnmarshalVTUnsafe)
		r.pages = append(r.pages, tailPage{
			response.Tenant, response.TenantId, response.LogEpoch, response.NextOffset, records, response.Failure, response.EndOffset, response.Heartbeat,
		})
		return err
	}
	if pageCount == 0 {
		return addPage(data)
	}
	return splitFields(data, tailBatchField, addPage, ignoreField)
}

// pageDecoder has the messages that are reused for each record.
type pageDecoder struct {
	message    fairlogv1.Record
	commitTime timestamppb.Timestamp

	// With reusesMemory, the data will be overwritten, so no string aliases it. The pages are then parts of records.
	reusesMemory bool
	records      []Record
}

// allocateRecords returns an empty slice with that capacity.
func (d *pageDecoder) allocateRecords(recordCount int) []Record {
	if !d.reusesMemory {
		return make([]Record, 0, recordCount)
	}
	start := len(d.records)
	d.records = slices.Grow(d.records, recordCount)[:start+recordCount]
	return d.records[start:start:len(d.records)]
}

// cloneStrings follows the decoding of d.message.
func (d *pageDecoder) cloneStrings() {
	message := &d.message
	message.Stream, message.IdempotencyKey = strings.Clone(message.Stream), strings.Clone(message.IdempotencyKey)
	if aliased := message.Headers; aliased != nil {
		message.Headers = make(map[string]string, len(aliased))
		for name, value := range aliased {
			message.Headers[strings.Clone(name)] = strings.Clone(value)
		}
	}
}

// decodePage returns the records in recordsField, which alias data, and passes each other field to mergeField.
func (d *pageDecoder) decodePage(data []byte, recordsField protowire.Number, mergeField func([]byte) error) ([]Record, error) {
	recordCount := 0
	if err := splitFields(data, recordsField, func([]byte) error { recordCount++; return nil }, mergeField); err != nil {
		return nil, err
	}
	records, message, commitTime := d.allocateRecords(recordCount), &d.message, &d.commitTime
	err := splitFields(data, recordsField, func(encoded []byte) error {
		*message, commitTime.Seconds, commitTime.Nanos = fairlogv1.Record{CommitTime: commitTime}, 0, 0
		err := message.UnmarshalVTUnsafe(encoded)
		if d.reusesMemory {
			d.cloneStrings()
		}
		// A large append has its headers only in the page's first record of it.
		if last := len(records) - 1; last >= 0 && message.Headers == nil && records[last].AppendFirstOffset == message.AppendFirstOffset {
			message.Headers = maps.Clone(records[last].Headers)
		}
		records = append(records, Record{
			Offset:            message.Offset,
			Data:              slices.Clip(message.Data), // An append to Data must not overwrite the next record.
			CommitTime:        commitTime.AsTime(),
			Stream:            message.Stream,
			StreamVersion:     message.StreamVersion,
			Key:               joinKey(message.IdempotencyKey, message.BinaryIdempotencyKey),
			Headers:           message.Headers,
			AppendFirstOffset: message.AppendFirstOffset,
			AppendRecordCount: message.AppendRecordCount,
		})
		return err
	}, ignoreField)
	return records, err
}
