package bench

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	poolOffsetCount = 64 << 20 // A power of two.
	sizeTableBits   = 12
	splitMixGamma   = 0x9e3779b97f4a7c15
)

// payloadPool is random bytes. Every record is a slice of it, chosen by the append's key and the
// record's index, so that sending copies nothing and verification stores nothing.
type payloadPool []byte

// getPayloadPool returns the process's pool. Its content is constant; the workload's seed selects the slices.
var getPayloadPool = sync.OnceValue(func() payloadPool {
	pool := make(payloadPool, poolOffsetCount+fairlogv1.MaxPayloadBytes)
	for offset := 0; offset < len(pool); offset += 8 {
		binary.LittleEndian.PutUint64(pool[offset:], generateSplitMix(0, uint64(offset/8)))
	}
	return pool
})

// generateSplitMix returns output number index of the SplitMix64 generator with that seed.
func generateSplitMix(seed, index uint64) uint64 {
	value := seed + (index+1)*splitMixGamma
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// getRecord returns the content that a record of sizeBytes has at recordIndex in the append with that key.
func (p payloadPool) getRecord(key string, recordIndex uint64, sizeBytes int) []byte {
	return p.getSlice(generateSplitMix(xxhash.Sum64String(key), recordIndex), sizeBytes)
}

func (p payloadPool) getSlice(recordHash uint64, sizeBytes int) []byte {
	offset := int(recordHash % poolOffsetCount)
	return p[offset : offset+sizeBytes : offset+sizeBytes]
}

// recordSource derives the records of a population's appends from their keys.
type recordSource struct {
	pool        payloadPool
	recordCount int
	sizes       [1 << sizeTableBits]int32 // Equally likely quantiles of the size distribution.
}

func newRecordSource(pool payloadPool, size workload.RecordSize, recordCount int) *recordSource {
	source := &recordSource{pool: pool, recordCount: recordCount}
	for index := range source.sizes {
		normalQuantile := math.Sqrt2 * math.Erfinv((2*float64(index)+1)/float64(len(source.sizes))-1)
		sizeBytes := math.Round(float64(size.Median) * math.Exp(size.Sigma*normalQuantile))
		source.sizes[index] = int32(min(sizeBytes, float64(fairlogv1.MaxPayloadBytes/recordCount)))
	}
	return source
}

// makeRecords returns the records of the append with that key, in buffer, and their total size.
func (s *recordSource) makeRecords(buffer [][]byte, key string) (records [][]byte, payloadBytes int) {
	keyHash := xxhash.Sum64String(key)
	records = buffer[:0]
	for index := range s.recordCount {
		recordHash := generateSplitMix(keyHash, uint64(index))
		sizeBytes := int(s.sizes[recordHash>>(64-sizeTableBits)])
		records = append(records, s.pool.getSlice(recordHash, sizeBytes))
		payloadBytes += sizeBytes
	}
	return records, payloadBytes
}
