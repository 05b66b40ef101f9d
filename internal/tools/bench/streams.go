package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

const (
	// streamBusyBit marks a stream that has an append in flight, or one whose outcome is unknown.
	streamBusyBit          = 1 << 31
	maxStreamDrawCount     = 1000
	streamPrefetchDistance = 6
	// The first record of each stream has firstRecordBytes. creationConcurrency appends of them are in flight.
	firstRecordBytes, creationConcurrency = 16, 64
	// streamSampleCount is the approximate number of a tenant's streams whose versions are read after the load.
	streamSampleCount = 2000
)

// streamVersions has the version of each stream of a tenant. The generator is their only writer, so no check may fail.
type streamVersions []atomic.Uint32

// operationStreams is the streams of one append. It is reused with its operation.
type operationStreams struct {
	indexes          []int
	names            []string
	expectedVersions map[string]uint64
}

func formatStreamName(index int) string { return "account-" + strconv.Itoa(index) }

// createStreams appends the first record of every stream. These take a tenant's first offsets.
func (r *run) createStreams(ctx context.Context) error {
	for _, t := range r.tenants {
		if t.owner.Streams == 0 {
			continue
		}
		r.printf("creating %d streams in tenant %s", t.owner.Streams, t.name)
		t.streams = make(streamVersions, t.owner.Streams)
		var firstIndexes []int
		for index := 0; index < len(t.streams); index += fairlogv1.MaxAppendStreamCount {
			firstIndexes = append(firstIndexes, index)
		}
		if err := runConcurrently(ctx, creationConcurrency, firstIndexes, func(ctx context.Context, firstIndex int) error {
			request := client.AppendRequest{Tenant: t.name, Key: client.NewKey()}
			for index := firstIndex; index < min(firstIndex+fairlogv1.MaxAppendStreamCount, len(t.streams)); index++ {
				request.Records = append(request.Records, r.pool.getRecord(request.Key, uint64(index-firstIndex), firstRecordBytes))
				request.Streams = append(request.Streams, formatStreamName(index))
				t.streams[index].Store(1)
			}
			_, err := r.cluster.client.Append(ctx, request)
			return err
		}); err != nil {
			return fmt.Errorf("create the streams of tenant %s: %w", t.name, err)
		}
	}
	return nil
}

// acquireStreams gives each record of request an idle stream, drawn uniformly, and expects its version.
func (o *operation) acquireStreams(request *client.AppendRequest) {
	if o.streams == nil {
		o.streams = &operationStreams{expectedVersions: map[string]uint64{}}
	}
	s, versions := o.streams, o.member.streams
	for drawCount := 0; len(s.indexes) < len(request.Records); drawCount++ {
		if drawCount == maxStreamDrawCount {
			o.sender.generator.failures.addf("tenant %s: streams is %d, too few for the appends in flight", o.member.name, len(versions))
			o.releaseStreams(client.ErrNotStored)
			return
		}
		index := o.sender.drawStream(versions)
		if version := versions[index].Or(streamBusyBit); version&streamBusyBit == 0 {
			name := formatStreamName(index)
			s.indexes, s.names, s.expectedVersions[name] = append(s.indexes, index), append(s.names, name), uint64(version)
		}
	}
	request.Streams, request.ExpectedVersions = s.names, s.expectedVersions
}

// drawStream returns an index of versions that an earlier call has drawn and prefetched.
func (s *sender) drawStream(versions streamVersions) int {
	drawn := &s.drawnStreams
	for len(*drawn) < streamPrefetchDistance {
		*drawn = append(*drawn, s.random.IntN(len(versions)))
		cpucache.PrefetchValue(&versions[(*drawn)[len(*drawn)-1]])
	}
	index := (*drawn)[0]
	*drawn = slices.Delete(*drawn, 0, 1)
	return index
}

// releaseStreams follows an append that has ended with err.
func (o *operation) releaseStreams(err error) {
	if _, isMismatch := errors.AsType[*client.VersionMismatchError](err); isMismatch {
		o.sender.generator.failures.addf("tenant %s: append %s, whose streams have no other writer, ended with: %v", o.member.name, o.key, err)
	}
	s, versions := o.streams, o.member.streams
	for _, index := range s.indexes {
		cpucache.PrefetchValue(&versions[index])
	}
	for _, index := range s.indexes {
		if err == nil {
			versions[index].Add(streamBusyBit + 1) // The carry clears the bit.
		} else if errors.Is(err, client.ErrNotStored) {
			versions[index].And(streamBusyBit - 1)
		}
	}
	s.indexes, s.names = s.indexes[:0], s.names[:0]
	clear(s.expectedVersions)
}

// verifyStreams compares a sample of the streams with the generator's versions.
func (r *run) verifyStreams(ctx context.Context) error {
	for _, t := range r.tenants {
		var sample []int
		for index := 0; index < len(t.streams); index += len(t.streams)/streamSampleCount + 1 {
			sample = append(sample, index)
		}
		if err := runConcurrently(ctx, readConcurrency, sample, func(ctx context.Context, index int) error {
			name, expected := formatStreamName(index), t.streams[index].Load()
			page, err := r.cluster.client.ReadStream(ctx, client.ReadStreamRequest{Tenant: t.name, Stream: name, Backward: true, MaxBytes: 1})
			if err == nil && expected&streamBusyBit == 0 && page.Version != uint64(expected) {
				r.failures.addf("tenant %s: stream %s has version %d, expected %d", t.name, name, page.Version, expected)
			}
			return err
		}); err != nil {
			return fmt.Errorf("read a stream of tenant %s: %w", t.name, err)
		}
	}
	return nil
}

// coverFirstRecords marks the offsets of createStreams as stored.
func (v *verifier) coverFirstRecords(t *tenant) {
	log := &v.logs[t.index]
	log.endOffset = uint64(len(t.streams))
	v.recordCount += log.endOffset
	log.covered = make([]uint64, (log.endOffset+63)/64)
	for offset := range log.endOffset {
		log.covered[offset/64] |= 1 << (offset % 64)
	}
}
