package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// maxTrimmedReadCount bounds how often one read restarts because retention passed its offset.
const maxTrimmedReadCount = 8

// startRead runs o on a goroutine of its own, because the SDK's Read blocks. The content of the page is
// checked after o has finished, so that the check does not count as the cluster's time.
func (s *sender) startRead(ctx context.Context, o *operation) {
	if s.readSlots == nil { // A closed loop. Each operation can have one read and one check running.
		s.readSlots = make(chan struct{}, 2*cap(s.ready))
	}
	s.readSlots <- struct{}{}
	s.inFlight.Go(func() {
		defer func() { <-s.readSlots }()
		readPage, m := s.readNextPage, o.member
		switch s.population.Read.From {
		case workload.ReadFromLastAck:
			readPage = s.readLastAck
		case workload.ReadFromLastKey:
			readPage = s.lookUpLastKey
		}
		page, offset, err := readPage(ctx, m)
		end := s.generator.clock.getElapsed()
		o.payloadBytes = countPayloadBytes(page.Records)
		s.population.countReadRecords(end, len(page.Records))
		if o.finish(end, client.GetFailure(err)); err != nil {
			return
		}
		if err := checkPage(s.generator.pool, page, offset); err != nil {
			s.generator.failures.addf("tenant %s: a read at offset %d is wrong: %v", m.name, offset, err)
		}
	})
}

// readCurrentEpoch reads at request.Offset even after a recovery, whose losses the verification then reports.
func readCurrentEpoch(ctx context.Context, c logClient, request client.ReadRequest) (client.ReadResult, error) {
	page, err := c.Read(ctx, request)
	if discarded, ok := errors.AsType[*client.PositionDiscardedError](err); ok {
		request.Position, request.Offset = client.Position{LogEpoch: discarded.LogEpoch, Offset: request.Offset}, 0
		return c.Read(ctx, request)
	}
	return page, err
}

// readRetainedPage reads from offset, or from the log's start if that is higher. It returns the offset that it read from.
func (s *sender) readRetainedPage(ctx context.Context, m *member, offset uint64) (client.ReadResult, uint64, error) {
	g := s.generator
	for readCount := 1; ; readCount++ {
		page, err := readCurrentEpoch(ctx, s.client, client.ReadRequest{
			Tenant: m.name, Offset: offset, MaxBytes: int(s.population.Read.MaxBytes), Retry: &s.retry,
		})
		if trimmed, ok := errors.AsType[*client.OffsetTrimmedError](err); ok && readCount < maxTrimmedReadCount {
			offset = trimmed.StartOffset
			continue
		}
		// Every offset that is read comes from an earlier answer, so it is never above the end.
		if client.GetFailure(err).GetReason() == fairlogv1.Reason_OFFSET_OUT_OF_RANGE {
			g.failures.addf("tenant %s: a read at offset %d, which an earlier answer covered, ended with: %v", m.name, offset, err)
		}
		return page, offset, err
	}
}

// readNextPage reads the tenant's next page, and starts again after the last one.
func (s *sender) readNextPage(ctx context.Context, m *member) (client.ReadResult, uint64, error) {
	page, offset, err := s.readRetainedPage(ctx, m, m.readOffset.Load())
	if err == nil && page.NextOffset < page.EndOffset {
		m.readOffset.Store(page.NextOffset)
	} else if err == nil {
		m.readOffset.Store(page.StartOffset)
	}
	return page, offset, err
}

// readLastAck checks that a read returns the highest append that was acknowledged before it began.
func (s *sender) readLastAck(ctx context.Context, m *member) (client.ReadResult, uint64, error) {
	ack := m.getLastAck()
	page, offset, err := s.readRetainedPage(ctx, m, ack.offset)
	isTrimmed := offset != ack.offset // The verification checks whether retention permitted that.
	if err == nil && ack.recordCount > 0 && !isTrimmed &&
		(len(page.Records) < int(ack.recordCount) || page.Records[0].Key != ack.key) {
		s.generator.failures.addf("tenant %s: a read at offset %d does not return append %s, which was acknowledged before it",
			m.name, offset, ack.key)
	}
	return page, offset, err
}

// lookUpLastKey checks that LookupKey finds the highest append that was acknowledged before it began. Its page is empty.
func (s *sender) lookUpLastKey(ctx context.Context, m *member) (client.ReadResult, uint64, error) {
	ack := m.getLastAck()
	expected := client.KeyResult{State: client.KeyStored, FirstOffset: ack.offset, RecordCount: ack.recordCount}
	if ack.recordCount == 0 {
		ack.key, expected.State = "never-appended", client.KeyNotFound
	}
	actual, err := s.client.LookupKey(ctx, client.KeyRequest{Tenant: m.name, Key: ack.key, Retry: &s.retry})
	if err == nil && (actual.State != expected.State || actual.FirstOffset != expected.FirstOffset || actual.RecordCount != expected.RecordCount) {
		s.generator.failures.addf("tenant %s: a lookup of key %s returns %+v, expected %+v", m.name, ack.key, actual, expected)
	}
	return client.ReadResult{}, 0, err
}

// checkPage checks that a page read at offset, an append boundary, has consecutive, whole appends
// whose content matches their keys.
func checkPage(pool payloadPool, page client.ReadResult, offset uint64) error {
	appendEnd := offset
	for index := range page.Records {
		record := &page.Records[index]
		if record.Offset != offset {
			return fmt.Errorf("record %d has offset %d, expected %d", index, record.Offset, offset)
		}
		if offset == appendEnd && record.AppendFirstOffset == offset {
			appendEnd += uint64(record.AppendRecordCount)
		}
		if offset >= appendEnd || record.AppendFirstOffset+uint64(record.AppendRecordCount) != appendEnd {
			return fmt.Errorf("offset %d names an append of %d records at offset %d, which contradicts the preceding records",
				offset, record.AppendRecordCount, record.AppendFirstOffset)
		}
		if len(record.Data) > fairlogv1.MaxPayloadBytes ||
			!bytes.Equal(record.Data, pool.getRecord(record.Key, offset-record.AppendFirstOffset, len(record.Data))) {
			return fmt.Errorf("offset %d has other content than append %q sent", offset, record.Key)
		}
		offset++
	}
	if offset != appendEnd || offset != page.NextOffset || len(page.Records) == 0 && offset < page.EndOffset {
		return fmt.Errorf("its %d records end at offset %d, but the last append ends at %d, next_offset is %d and end_offset is %d",
			len(page.Records), offset, appendEnd, page.NextOffset, page.EndOffset)
	}
	return nil
}
