package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// putSegmentOf stores a chain of one segment with an append for each of records. The commit time of offset n is n+1.
func putSegmentOf(t *testing.T, bucket objectstore.Bucket, records [][]byte) Chain {
	chain, end := putChain(t, bucket, 0)
	builder, part := new(Builder), &archivepb.Part{TenantId: testTenant.Id, LogEpoch: 1, EndOffset: uint64(len(records))}
	for _, data := range records {
		digest, bodyBytes := record.DigestRecords([][]byte{data})
		stored := record.Append{
			CommitTime: int64(end.Offset) + 1, Digest: digest, FirstOffset: end.Offset, FirstByte: end.Byte, RecordCount: 1, BodyBytes: uint32(bodyBytes),
		}
		var err error
		end, err = builder.AddAppends(part, end, record.EncodeBody(stored.EncodeEnvelope(nil), [][]byte{data}))
		requireNoError(t, err)
	}
	builder.FlushAppends(part)
	id := groupstate.SegmentID{LogEpoch: 1, Sequence: 1}
	_, err := chain.PutSegment(id, builder, part, end)
	requireNoError(t, err)
	chain.Head = id
	return chain
}

func TestRedactionRemovesExactlyTheExpiredAppends(t *testing.T) {
	const appendCount = 3000
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for kind, makeRecord := range map[string]func() []byte{
		"random": func() []byte { data := make([]byte, 1000); _, _ = source.Read(data); return data },
		"zeros":  func() []byte { return make([]byte, 1000) },
		"text": func() (data []byte) {
			for len(data) < 1000 {
				data = fmt.Appendf(data, `{"account":%d,"amount":%d}`, random.IntN(50), random.IntN(1000))
			}
			return data
		},
	} {
		var records [][]byte
		for range appendCount {
			records = append(records, makeRecord())
		}
		chain := putSegmentOf(t, new(objectstore.Memory), records)
		original, err := chain.FindBlocks(logstore.BoundaryLimit{}) // A reader can keep these positions.
		requireNoError(t, err)
		var previous groupstate.Progress
		for _, expiredCount := range []int{1, 2, 3, 4, 5, 500, 501, 1500, 2999, appendCount} {
			chained := groupstate.Progress{StartOffset: uint64(expiredCount), KeyHorizon: appendCount + 1}
			if expiredCount%2 == 0 {
				chained = groupstate.Progress{StartOffset: appendCount, KeyHorizon: int64(expiredCount) + 1}
			}
			requireNoError(t, chain.RedactExpired(chained, previous))
			previous = chained
			var remaining []record.Append
			for _, block := range original.Blocks {
				_, appends, err := chain.Archive.ReadAppends(block)
				requireNoError(t, err)
				remaining = append(remaining, appends...)
			}
			if !slices.EqualFunc(remaining, records[expiredCount:], func(a record.Append, data []byte) bool { return bytes.HasSuffix(a.Body, data) }) {
				t.Fatalf("%s: %d appends remain after the expiry of %d, expected the last %d", kind, len(remaining), expiredCount,
					appendCount-expiredCount)
			}
		}
	}
}

// flippingBucket damages each read of a whole object's blocks once isFlipping is set.
type flippingBucket struct {
	objectstore.Memory
	isFlipping bool
}

func (b *flippingBucket) Get(name string, position int64, destination []byte) error {
	err := b.Memory.Get(name, position, destination)
	if b.isFlipping && len(destination) > 3*BlockBytes/2 {
		destination[len(destination)-100] ^= 1
	}
	return err
}

func TestRedactionStoresNoDamagedDownload(t *testing.T) {
	bucket, data := new(flippingBucket), make([]byte, BlockBytes*9/10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	chain := putSegmentOf(t, bucket, [][]byte{data, data})
	bucket.isFlipping = true
	if err := chain.RedactExpired(groupstate.Progress{StartOffset: 1, KeyHorizon: 2}, groupstate.Progress{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
	if actual, err := readHistory(bucket); err != nil || len(actual) != 2 {
		t.Errorf("offsets = %v, error = %v, expected 0 and 1", actual, err)
	}
}
