package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// putSegmentOf stores a chain of one segment with an append for each of records. The commit time of offset n is n+1.
func putSegmentOf(t *testing.T, bucket objectstore.Bucket, records [][]byte) Chain {
	chain, end := putChain(t, bucket, 0)
	extendChain(t, &chain, end, records)
	return chain
}

// extendChain adds such a segment to a chain that ends at end, and returns the new end.
func extendChain(t *testing.T, chain *Chain, end logstore.Boundary, records [][]byte) logstore.Boundary {
	builder := new(Builder)
	part := &archivepb.Part{TenantId: testTenant.Id, LogEpoch: 1, PreviousOffset: end.Offset, EndOffset: end.Offset + uint64(len(records))}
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
	id := groupstate.SegmentID{LogEpoch: 1, Sequence: chain.Head.Sequence + 1}
	_, err := chain.PutSegment(id, builder, part, end)
	requireNoError(t, err)
	chain.Head = id
	return end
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
			var last Redaction
			var remaining []record.Append
			for _, block := range original.Blocks {
				_, appends, redaction, err := chain.Archive.ReadAppendsAndRedaction(block)
				requireNoError(t, err)
				remaining, last = append(remaining, appends...), cmp.Or(redaction, last)
			}
			if expected := (Redaction{EndOffset: uint64(expiredCount), LastTime: int64(expiredCount)}); last != expected {
				t.Errorf("%s: last redaction = %+v, expected %+v", kind, last, expected)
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

// damagingBucket stores the uploads that isDamaged selects with a flipped bit, at position from their end.
type damagingBucket struct {
	objectstore.Memory
	isDamaged func(name string) bool
	position  int
}

func (b *damagingBucket) Put(name string, data []byte) error {
	if b.isDamaged != nil && b.isDamaged(name) {
		data = bytes.Clone(data)
		data[len(data)-b.position] ^= 1
	}
	return b.Memory.Put(name, data)
}

func TestDamagedUploadsOfARedactionLoseNoRecord(t *testing.T) {
	const blockPosition, manifestPosition = 10_000, footerBytes + 1
	data := make([]byte, BlockBytes*9/10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	chained := groupstate.Progress{StartOffset: 1, KeyHorizon: 2}
	for _, position := range []int{blockPosition, manifestPosition} {
		for _, damagesBackup := range []bool{true, false} {
			bucket := &damagingBucket{position: position}
			chain := putSegmentOf(t, bucket, [][]byte{data, data})
			bucket.isDamaged = func(name string) bool { return damagesBackup || !strings.Contains(name, backupPrefix) }
			if err := chain.RedactExpired(chained, groupstate.Progress{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error = %v, expected ErrCorrupt", err)
			}
			bucket.isDamaged, chain.Archive = nil, Open(bucket, testArchiveID, 1)
			if log, err := chain.Archive.FindChainedLog(testTenant); err != nil || log.Archive.Head != chain.Head { // It reads every block.
				t.Fatalf("log before the repair = %+v, error = %v, expected head %+v", log, err, chain.Head)
			}
			if isNewest, err := chain.Archive.IsNewestSegment(chain.TenantID, chain.Head); !isNewest {
				t.Errorf("IsNewestSegment beside a backup = false, error = %v, expected true", err)
			}
			if backup, err := chain.Archive.ReadManifest(getBackupName(chain.getName(chain.Head))); !damagesBackup &&
				backup.GetName() != chain.getName(chain.Head) {
				t.Errorf("name in the manifest of the backup = %q, error = %v, expected that of the segment", backup.GetName(), err)
			}
			requireNoError(t, chain.FinishReplacements())
			chain.Archive = Open(bucket, testArchiveID, 1)
			requireNoError(t, chain.RedactExpired(chained, groupstate.Progress{}))
			location, err := chain.FindBlocks(logstore.BoundaryLimit{Offset: 1})
			requireNoError(t, err)
			_, appends, err := chain.Archive.ReadAppends(location.Blocks[0])
			if err != nil || len(appends) != 1 || !bytes.HasSuffix(appends[0].Body, data) {
				t.Errorf("position=%d, damagesBackup=%v: %d appends, error = %v, expected the second append", position, damagesBackup, len(appends), err)
			}
			if names, _ := objectstore.ListAll(bucket, chain.Archive.root+getTenantDirectory(chain.TenantID)); len(names) != 1 {
				t.Errorf("objects = %v, expected only the segment", names)
			}
		}
	}
}

func TestRedactionFitsABlockThatCompressesWorseWithoutItsFirstAppend(t *testing.T) {
	random := rand.New(rand.NewChaCha8([32]byte{}))
	for range 20 {
		records := make([][]byte, 20_000)
		for index := range records {
			records[index] = fmt.Append(nil, random.IntN(1e9))
		}
		chain := putSegmentOf(t, new(objectstore.Memory), records)
		requireNoError(t, chain.RedactExpired(groupstate.Progress{StartOffset: 1, KeyHorizon: 2}, groupstate.Progress{}))
	}
}

func TestInterruptedRedactionHasRemovedAPrefixOfTheLog(t *testing.T) {
	data := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	bucket := &damagingBucket{position: footerBytes + 1}
	chain, end := putChain(t, bucket, 0)
	for range 2 {
		end = extendChain(t, &chain, end, [][]byte{data, data[:500]})
	}
	uploadCount := 0
	bucket.isDamaged = func(string) bool { uploadCount++; return uploadCount > 2 } // One segment and its backup succeed.
	if err := chain.RedactExpired(groupstate.Progress{StartOffset: 3, KeyHorizon: 4}, groupstate.Progress{}); err == nil {
		t.Fatal("error = nil, expected that of the second segment")
	}
	condition, err := chain.Archive.InspectChain(&groupstate.Log{TenantID: chain.TenantID, Archive: &groupstate.Archive{Head: chain.Head}})
	if condition != ChainExpired {
		t.Errorf("condition for a log that starts at offset 0 = %v, error = %v, expected ChainExpired", condition, err)
	}
}

func TestBlockOverflowIsNoDamage(t *testing.T) {
	remaining := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(remaining)
	frame := getEncoder().EncodeAll(remaining, nil)
	expected := bytes.Clone(frame)
	if err := redactBlock(frame, remaining, 1); err == nil || errors.Is(err, ErrCorrupt) || !bytes.Equal(frame, expected) {
		t.Errorf("error = %v, expected errBlockOverflow and an unchanged frame", err)
	}
}

func TestInspectionFindsTheGapOfAnInterruptedDeletion(t *testing.T) {
	chain, end := putChain(t, new(objectstore.Memory), 4)
	trimmed := groupstate.Log{Start: end, KeyHorizon: end.PreviousCommitTime + 1}
	part := &archivepb.Part{TenantId: chain.TenantID, LogEpoch: 1, Log: trimmed.EncodeWithoutAges(groupstate.DescriptorFormatVersion), PreviousOffset: end.Offset, EndOffset: end.Offset}
	_, err := chain.PutSegment(groupstate.SegmentID{LogEpoch: 1, Sequence: 5}, new(Builder), part, end)
	requireNoError(t, err)
	for _, expected := range []ChainCondition{ChainIntact, ChainExpired} {
		actual, err := chain.Archive.InspectChain(&groupstate.Log{TenantID: chain.TenantID, Archive: &groupstate.Archive{Head: chain.Head}})
		if actual != expected || err != nil {
			t.Errorf("condition for a log without the trim = %v, error = %v, expected %v", actual, err, expected)
		}
		requireNoError(t, chain.Archive.DeleteObjects([]string{chain.getName(groupstate.SegmentID{LogEpoch: 1, Sequence: 3})}))
	}
}
