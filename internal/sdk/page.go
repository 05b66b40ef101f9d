package sdk

import (
	"maps"
	"slices"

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
}

// tailPages is a decoded TailResponse: its batch, or else itself.
type tailPages []tailPage

// UnmarshalVTUnsafe is called by the codec.
func (p *tailPages) UnmarshalVTUnsafe(data []byte) error {
	pageCount := 0
	if err := splitFields(data, tailBatchField, func([]byte) error { pageCount++; return nil }, ignoreField); err != nil {
		return err
	}
	*p = make(tailPages, 0, max(pageCount, 1))
	var (
		decoder  pageDecoder
		response fairlogv1.TailResponse
	)
	addPage := func(encoded []byte) error {
		response = fairlogv1.TailResponse{}
		records, err := decoder.decodePage(encoded, tailRecordsField, response.UnmarshalVTUnsafe)
		*p = append(*p, tailPage{response.Tenant, response.TenantId, response.LogEpoch, response.NextOffset, records, response.Failure})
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
}

// decodePage returns the records in recordsField, which alias data, and passes each other field to mergeField.
func (d *pageDecoder) decodePage(data []byte, recordsField protowire.Number, mergeField func([]byte) error) ([]Record, error) {
	recordCount := 0
	if err := splitFields(data, recordsField, func([]byte) error { recordCount++; return nil }, mergeField); err != nil {
		return nil, err
	}
	records, message, commitTime := make([]Record, 0, recordCount), &d.message, &d.commitTime
	err := splitFields(data, recordsField, func(encoded []byte) error {
		*message, commitTime.Seconds, commitTime.Nanos = fairlogv1.Record{CommitTime: commitTime}, 0, 0
		err := message.UnmarshalVTUnsafe(encoded)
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
