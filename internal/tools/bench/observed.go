package bench

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	minPayloadSampleInterval = 50 * time.Millisecond
	maxSamplesPerTenant      = 8
	maxSampleBytesPerSecond  = 1 << 20
)

// observedRange summarizes consecutive appends that were read during the load. Their content was compared with
// their keys then, and the verification compares their keys, offsets and sizes with the history.
type observedRange struct {
	firstOffset, endOffset uint64
	appendCount            uint64
	checksum               uint64        // The sum of hashRecord over the records that were read.
	expectedChecksum       atomic.Uint64 // The same sum over the history.
}

func hashRecord(key string, offset uint64, sizeBytes int) uint64 {
	return generateSplitMix(generateSplitMix(xxhash.Sum64String(key), offset), uint64(sizeBytes))
}

// startObservedRange registers an empty range at offset, which is an append boundary.
func (t *tenant) startObservedRange(offset uint64) *observedRange {
	observed := &observedRange{firstOffset: offset, endOffset: offset}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.observedRanges = append(t.observedRanges, observed)
	return observed
}

// addPage checks a page that was read at endOffset, and extends the range by it.
func (o *observedRange) addPage(pool payloadPool, page client.ReadResult) error {
	if err := checkPage(pool, page, o.endOffset); err != nil {
		return err
	}
	for index := range page.Records {
		record := &page.Records[index]
		o.checksum += hashRecord(record.Key, record.Offset, len(record.Data))
		if record.Offset == record.AppendFirstOffset {
			o.appendCount++
		}
	}
	o.endOffset = page.NextOffset
	return nil
}

// recordAcknowledgment raises the tenant's element of acknowledgedOffsets.
func (g *generator) recordAcknowledgment(tenantIndex uint32, firstOffset uint64) {
	highest := &g.acknowledgedOffsets[tenantIndex]
	for current := highest.Load(); current <= firstOffset; current = highest.Load() {
		highest.CompareAndSwap(current, firstOffset+1)
	}
}

// samplePayloads reads single appends throughout the load, from the tenants whose retention can trim them before
// the verification. A read that fails, as during a fault, is not a sample.
func (g *generator) samplePayloads(ctx context.Context, c logClient) {
	tenants := slices.DeleteFunc(slices.Clone(g.tenants), func(t *tenant) bool { return t.retention == workload.Retention{} })
	if len(tenants) == 0 {
		return
	}
	ctx, cancel := g.clock.withDeadline(ctx, g.workload.Duration)
	defer cancel()
	interval := max(minPayloadSampleInterval, g.workload.Duration/time.Duration(len(tenants)*maxSamplesPerTenant))
	for index := uint64(0); g.clock.sleepUntil(ctx, g.clock.getElapsed()+interval); index++ {
		t := tenants[generateSplitMix(uint64(g.workload.Seed), index)%uint64(len(tenants))]
		acknowledgedOffset := g.acknowledgedOffsets[t.index].Load()
		if acknowledgedOffset == 0 {
			continue
		}
		offset := acknowledgedOffset - 1
		page, err := readCurrentEpoch(ctx, c, client.ReadRequest{Tenant: t.name, Offset: offset, MaxBytes: 1})
		if err != nil {
			continue
		}
		if err := t.startObservedRange(offset).addPage(g.pool, page); err != nil {
			g.failures.addf("tenant %s: a sample at offset %d is wrong: %v", t.name, offset, err)
		}
		// A large append postpones the next sample, so that sampling stays a negligible load.
		g.clock.sleepUntil(ctx, g.clock.getElapsed()+time.Duration(countPayloadBytes(page.Records))*time.Second/maxSampleBytesPerSecond)
	}
}

func countPayloadBytes(records []client.Record) (sizeBytes int) {
	for index := range records {
		sizeBytes += len(records[index].Data)
	}
	return sizeBytes
}

// checkObservedRanges checks that tails and samples received the appends that the history has at those offsets.
func (v *verifier) checkObservedRanges() {
	v.scanHistory(func(r appendReference, entry historyEntry) {
		if !entry.getOutcome().isStored() {
			return
		}
		for _, observed := range v.tenants[entry.getTenantIndex()].observedRanges {
			if observed.firstOffset <= r.offset && r.offset < observed.endOffset {
				key := v.getKey(r)
				records, _ := v.senders[r.senderIndex].population.records.makeRecords(nil, key)
				for index, data := range records {
					observed.expectedChecksum.Add(hashRecord(key, r.offset+uint64(index), len(data)))
				}
			}
		}
	})
	for _, t := range v.tenants {
		for _, observed := range t.observedRanges {
			if observed.checksum == observed.expectedChecksum.Load() {
				v.counts.ObservedCount += observed.appendCount
			} else {
				v.failures.addf("tenant %s: the records read during the load from offset %d to %d differ from those stored there",
					t.name, observed.firstOffset, observed.endOffset)
			}
		}
	}
}
