package archive

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// putSmallAppends stores one block of appends, each of which frees less than redactionHeaderBytes.
func putSmallAppends(t *testing.T, bucket objectstore.Bucket, appendCount int) (Chain, Block) {
	chain := putSegmentOf(t, bucket, slices.Repeat([][]byte{{1}}, appendCount))
	location, err := chain.FindBlocks(logstore.BoundaryLimit{})
	requireNoError(t, err)
	return chain, location.Blocks[0]
}

func redactFirstAppends(chain Chain, expiredCount int) error {
	return chain.RedactExpired(groupstate.Progress{StartOffset: uint64(expiredCount), KeyHorizon: int64(expiredCount) + 1}, groupstate.Progress{})
}

func requireRedactedCount(t *testing.T, chain Chain, block Block, expiredCount int) {
	t.Helper()
	_, appends, actual, err := chain.Archive.ReadAppendsAndRedaction(block)
	expected := Redaction{EndOffset: uint64(expiredCount), LastTime: int64(expiredCount)}
	if err != nil || actual != expected || len(appends) != int(block.End.Offset)-expiredCount {
		t.Fatalf("redaction = %+v with %d appends, error = %v, expected %+v and all later appends", actual, len(appends), err, expected)
	}
}

// readRelocatedFrame returns the object of block, and the block's relocated frame or nil.
func readRelocatedFrame(t *testing.T, chain Chain, block Block) (object, frame []byte) {
	object, err := chain.Archive.bucket.GetSuffix(chain.Archive.root+block.ObjectName, BlockBytes)
	requireNoError(t, err)
	if r, isRelocated := decodeRelocation(object[block.Position:]); isRelocated {
		frame = object[r.position:][:r.sizeBytes]
	}
	return object, frame
}

func TestRedactionRemovesAnExpiredAppendThatFreesNoSpace(t *testing.T) {
	for _, appendCount := range []int{3, 100} {
		chain, block := putSmallAppends(t, new(objectstore.Memory), appendCount)
		for expiredCount := 1; expiredCount <= appendCount; expiredCount++ {
			_, superseded := readRelocatedFrame(t, chain, block)
			requireNoError(t, redactFirstAppends(chain, expiredCount))
			requireRedactedCount(t, chain, block, expiredCount)
			object, frame := readRelocatedFrame(t, chain, block)
			if expiredCount == 1 && frame == nil {
				t.Fatalf("appendCount=%d: the block fits without its first append, expected a relocation", appendCount)
			}
			if superseded != nil && bytes.Contains(object, superseded) {
				t.Fatalf("expiredCount=%d: the object has the previous relocated frame, expected its removal", expiredCount)
			}
		}
	}
}

// interceptingBucket calls beforeGet once, before the next read that does not start at position 0.
type interceptingBucket struct {
	objectstore.Memory
	beforeGet func()
}

func (b *interceptingBucket) Get(name string, position int64, destination []byte) error {
	if callback := b.beforeGet; callback != nil && position > 0 {
		b.beforeGet = nil
		callback()
	}
	return b.Memory.Get(name, position, destination)
}

func TestReadOfARelocatedBlockToleratesAConcurrentRedaction(t *testing.T) {
	for _, expiredCount := range []int{2, 50, 100} {
		bucket := new(interceptingBucket)
		chain, block := putSmallAppends(t, bucket, 100)
		requireNoError(t, redactFirstAppends(chain, 1))
		bucket.beforeGet = func() { requireNoError(t, redactFirstAppends(chain, expiredCount)) }
		requireRedactedCount(t, chain, block, expiredCount)
	}
}

func TestDamagedUploadOfARelocationLosesNoRecord(t *testing.T) {
	chain, block := putSmallAppends(t, new(objectstore.Memory), 3)
	requireNoError(t, redactFirstAppends(chain, 1))
	object, _ := readRelocatedFrame(t, chain, block)
	for position := footerBytes + 1; position <= len(object); position++ {
		bucket := &damagingBucket{position: position}
		chain, block := putSmallAppends(t, bucket, 3)
		bucket.isDamaged = func(name string) bool { return !strings.Contains(name, backupPrefix) }
		if err := redactFirstAppends(chain, 1); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("position=%d: error = %v, expected ErrCorrupt", position, err)
		}
		requireRedactedCount(t, chain, block, 1)
		bucket.isDamaged = nil
		requireNoError(t, chain.FinishReplacements())
		requireRedactedCount(t, chain, block, 1)
	}
}

// A deposed leader's late upload can bring back a relocated block that the next redaction skips.
func TestRedactionKeepsTheRelocatedFrameOfAnotherBlock(t *testing.T) {
	small := [][]byte{{1}, {1}, {1}}
	chain := putSegmentOf(t, new(objectstore.Memory), slices.Concat(small, [][]byte{make([]byte, BlockBytes)}, small))
	location, err := chain.FindBlocks(logstore.BoundaryLimit{})
	requireNoError(t, err)
	requireNoError(t, redactFirstAppends(chain, 1))
	for _, expiredCount := range []int{5, 6} {
		chained := groupstate.Progress{StartOffset: uint64(expiredCount), KeyHorizon: int64(expiredCount) + 1}
		requireNoError(t, chain.RedactExpired(chained, groupstate.Progress{StartOffset: 4, KeyHorizon: 5}))
		requireRedactedCount(t, chain, location.Blocks[0], 1)
		requireRedactedCount(t, chain, location.Blocks[2], expiredCount)
	}
}
