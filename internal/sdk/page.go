package sdk

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Field numbers of ReadResponse.records and TailResponse.records.
const (
	readRecordsField = 1
	tailRecordsField = 2
)

// readPage is a ReadResponse whose records are decoded without a message for each.
type readPage struct {
	fairlogv1.ReadResponse
	records []Record
}

// UnmarshalVTUnsafe is called by the codec.
func (p *readPage) UnmarshalVTUnsafe(data []byte) (err error) {
	p.records, err = decodePage(data, readRecordsField, p.ReadResponse.UnmarshalVTUnsafe)
	return err
}

// tailPage is readPage for a TailResponse.
type tailPage struct {
	fairlogv1.TailResponse
	records []Record
}

// UnmarshalVTUnsafe is called by the codec.
func (p *tailPage) UnmarshalVTUnsafe(data []byte) (err error) {
	p.records, err = decodePage(data, tailRecordsField, p.TailResponse.UnmarshalVTUnsafe)
	return err
}

// decodePage returns the records in recordsField, which alias data, and passes each other field to mergeField.
func decodePage(data []byte, recordsField protowire.Number, mergeField func([]byte) error) ([]Record, error) {
	recordCount := 0
	if err := splitFields(data, recordsField, func([]byte) error { recordCount++; return nil }, mergeField); err != nil {
		return nil, err
	}
	var (
		records    = make([]Record, 0, recordCount)
		message    fairlogv1.Record
		commitTime timestamppb.Timestamp
	)
	err := splitFields(data, recordsField, func(encoded []byte) error {
		message, commitTime.Seconds, commitTime.Nanos = fairlogv1.Record{CommitTime: &commitTime}, 0, 0
		err := message.UnmarshalVTUnsafe(encoded)
		// A large append has its headers only in the page's first record of it.
		if last := len(records) - 1; last >= 0 && message.Headers == nil && records[last].AppendFirstOffset == message.AppendFirstOffset {
			message.Headers = maps.Clone(records[last].Headers)
		}
		records = append(records, Record{
			Offset:            message.Offset,
			Data:              slices.Clip(message.Data), // An append to Data must not overwrite the next record.
			CommitTime:        commitTime.AsTime(),
			Key:               joinKey(message.IdempotencyKey, message.BinaryIdempotencyKey),
			Headers:           message.Headers,
			AppendFirstOffset: message.AppendFirstOffset,
			AppendRecordCount: message.AppendRecordCount,
		})
		return err
	}, ignoreField)
	return records, err
}
