package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/client"
)

const (
	readConcurrency = 64
	readPageBytes   = 2 << 20
	// readRangeBytes is the approximate size of the ranges of one log that are read in parallel.
	readRangeBytes = 64 << 20
)

// readBack reads every retained append and compares it with what was sent.
func (v *verifier) readBack(ctx context.Context) error {
	if err := runConcurrently(ctx, runtime.GOMAXPROCS(0), v.tenants, func(_ context.Context, t *tenant) error {
		slices.SortFunc(v.logs[t.index].retained, func(a, b appendReference) int { return cmp.Compare(a.offset, b.offset) })
		return nil
	}); err != nil {
		return err
	}
	var ranges [][]appendReference
	for index := range v.logs {
		log := &v.logs[index]
		v.counts.TrimmedCount += log.trimmedCount
		first, sizeBytes := 0, uint64(0)
		for last, r := range log.retained {
			sizeBytes += v.getRecordCount(r) * uint64(v.senders[r.senderIndex].population.RecordBytes.Median+1)
			if sizeBytes >= readRangeBytes || last == len(log.retained)-1 {
				ranges = append(ranges, log.retained[first:last+1])
				first, sizeBytes = last+1, 0
			}
		}
	}
	return runConcurrently(ctx, readConcurrency, ranges, v.readRange)
}

// readRange checks appends, which belong to one tenant and are sorted by offset. Retention can trim them meanwhile.
func (v *verifier) readRange(ctx context.Context, appends []appendReference) error {
	tenantName := v.getTenantName(appends[0])
	var expected [][]byte
	for len(appends) > 0 {
		offset := appends[0].offset
		page, err := readCurrentEpoch(ctx, v.client, client.ReadRequest{Tenant: tenantName, Offset: offset, MaxBytes: readPageBytes})
		if trimmed, ok := errors.AsType[*client.OffsetTrimmedError](err); ok && trimmed.StartOffset > offset {
			for now := v.clock.getElapsed(); len(appends) > 0 && appends[0].offset < trimmed.StartOffset; appends = appends[1:] {
				v.checkTrimPermitted(appends[0], now)
				atomic.AddUint64(&v.counts.TrimmedCount, 1)
			}
			continue
		}
		if err != nil {
			return fmt.Errorf("read tenant %s at offset %d: %w", tenantName, offset, err)
		}
		if err := checkPage(v.pool, page, offset); err != nil || len(page.Records) == 0 {
			v.failures.addf("%s at offset %d does not read back: %v", v.describeAppend(appends[0]), offset, cmp.Or(err, errors.New("the page is empty")))
			return nil
		}
		var matchCount uint64
		for ; len(appends) > 0 && appends[0].offset < page.NextOffset; appends = appends[1:] {
			r := appends[0]
			key := v.getKey(r)
			expected, _ = v.senders[r.senderIndex].population.records.makeRecords(expected, key)
			if err := checkAppend(page.Records[r.offset-offset:], key, expected); err != nil {
				v.failures.addf("%s at offset %d does not read back: %v", v.describeAppend(r), r.offset, err)
			} else {
				matchCount++
			}
		}
		atomic.AddUint64(&v.counts.ReadBackCount, matchCount)
	}
	return nil
}

// checkAppend checks that records, whose content checkPage has compared with their keys, start with
// an append that has that key and the sizes of expected.
func checkAppend(records []client.Record, key string, expected [][]byte) error {
	if first := &records[0]; first.AppendFirstOffset != first.Offset || int(first.AppendRecordCount) != len(expected) {
		return fmt.Errorf("found an append of %d records at offset %d, expected %d records", first.AppendRecordCount, first.AppendFirstOffset, len(expected))
	}
	for index, data := range expected {
		if actual := &records[index]; actual.Key != key || len(actual.Data) != len(data) {
			return fmt.Errorf("record %d has the key %q and %d bytes, expected %d bytes", index, actual.Key, len(actual.Data), len(data))
		}
	}
	return nil
}
