// Command keybench measures the key index alone, on the real disk, and verifies every answer.
//
// Each write looks up a new key and stores it. The writes go to 750 logs with Zipf frequencies, as
// fast as the index takes them, with the commit times and checkpoints of 75,000 writes per second.
package main

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	logCount          = 750
	writeInterval     = time.Second / 75_000
	batchWrites       = 1000
	checkpointWrites  = 225_000
	latencySampleStep = 50
	storedSampleCount = 10_000
)

// exitOnError ends the program if err is not nil.
func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "keybench:", err)
		os.Exit(1)
	}
}

type write struct {
	logID uint64
	raw   []byte
	value keyindex.Value
}

type generator struct {
	ordered    bool
	random     *rand.Rand
	logIDs     []uint16 // A Zipf sample.
	endOffsets [logCount]uint64
	commitTime int64
}

func newGenerator(ordered bool) *generator {
	g := &generator{ordered: ordered, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), commitTime: time.Now().UnixNano()}
	zipf := rand.NewZipf(g.random, 1.1, 1, logCount-1)
	for range 1 << 16 {
		g.logIDs = append(g.logIDs, uint16(zipf.Uint64()))
	}
	return g
}

// fillWrite generates a key of 16 random bytes, or a UUIDv7 string.
func (g *generator) fillWrite(w *write) {
	g.commitTime += int64(writeInterval)
	w.logID = uint64(g.logIDs[uint16(g.random.Uint32())])
	w.value = keyindex.Value{CommitTime: g.commitTime, FirstOffset: g.endOffsets[w.logID], Digest: g.random.Uint64(), RecordCount: 1}
	g.endOffsets[w.logID]++
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], g.random.Uint64())
	binary.BigEndian.PutUint64(id[8:], g.random.Uint64())
	if !g.ordered {
		w.raw = append(w.raw[:0], id[:]...)
		return
	}
	binary.BigEndian.PutUint64(id[:], uint64(g.commitTime/1e6)<<16|0x7000|uint64(g.commitTime%1e6)>>8)
	id[8] = id[8]&0x3f | 0x80
	w.raw = hex.AppendEncode(w.raw[:0], id[:4])
	for _, part := range [][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		w.raw = hex.AppendEncode(append(w.raw, '-'), part)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func formatLatencies(latencies []time.Duration) string {
	slices.Sort(latencies)
	count := len(latencies)
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v", latencies[count/2], latencies[count*99/100], latencies[count*999/1000])
}

// runWrites returns a sample of the writes, and of the lookup latencies in the last quarter.
func runWrites(store *indexStore, g *generator, keyCount int) (samples []write, latencies []time.Duration) {
	checkAbsent := func(_ keyindex.Value, found bool) {
		if found {
			exitOnError(errors.New("a new key was found"))
		}
	}
	writes := make([]write, batchWrites)
	for writeCount := 0; writeCount < keyCount; {
		store.runBatch(func() {
			for index := range writes {
				w, done := &writes[index], checkAbsent
				g.fillWrite(w)
				if writeCount%(keyCount/storedSampleCount) == 0 {
					samples = append(samples, write{w.logID, slices.Clone(w.raw), w.value})
				}
				if writeCount++; writeCount%latencySampleStep == 0 && writeCount > keyCount/4*3 {
					start := time.Now()
					done = func(value keyindex.Value, found bool) {
						latencies = append(latencies, time.Since(start))
						checkAbsent(value, found)
					}
				}
				store.lookupKey(w.logID, w.raw, done)
			}
		})
		store.runBatch(func() {
			for _, w := range writes {
				store.putKey(w.logID, w.raw, w.value)
			}
		})
		if writeCount%checkpointWrites == 0 {
			store.startCheckpoint()
		}
	}
	store.startCheckpoint()
	store.startCheckpoint()
	return samples, latencies
}

func verifySamples(store *indexStore, samples []write) (latencies []time.Duration) {
	rand.Shuffle(len(samples), func(a, b int) { samples[a], samples[b] = samples[b], samples[a] })
	for _, w := range samples {
		store.runBatch(func() {
			start := time.Now()
			store.lookupKey(w.logID, w.raw, func(value keyindex.Value, found bool) {
				latencies = append(latencies, time.Since(start))
				if !found || value != w.value {
					exitOnError(fmt.Errorf("key %x has value %+v (found=%t), expected %+v", w.raw, value, found, w.value))
				}
			})
		})
	}
	return latencies
}

func main() {
	parent := flag.String("directory", ".", "directory in which to create the temporary index")
	millions := flag.Int("million-keys", 20, "number of keys, in millions")
	ordered := flag.Bool("ordered", false, "use UUIDv7 strings instead of 16 random bytes")
	flag.Parse()
	if *millions < 1 {
		exitOnError(fmt.Errorf("-million-keys is %d, expected at least 1", *millions))
	}
	exitOnError(vfs.NewOS().MakeDirectory(*parent))
	directory, err := os.MkdirTemp(*parent, "keybench")
	exitOnError(err)
	store, keyCount := openStore(directory), *millions*1_000_000
	divideByKeyCount := func(total uint64) float64 { return float64(total) / float64(keyCount) }

	start, startCPU := time.Now(), getCPUTime()
	samples, latencies := runWrites(store, newGenerator(*ordered), keyCount)
	fmt.Printf("%d keys (ordered=%t) in %.1f s, CPU %.0f ns per write\n", keyCount, *ordered, time.Since(start).Seconds(), divideByKeyCount(uint64(getCPUTime()-startCPU)))
	memoryBytes, diskBytes, writtenBytes, details := store.describeIndex()
	fmt.Printf("bytes per key: memory %.2f, stored %.1f, written %.1f; %s\n", divideByKeyCount(memoryBytes), divideByKeyCount(diskBytes), divideByKeyCount(writtenBytes), details)
	fmt.Println("lookup of a new key:", formatLatencies(latencies))
	fmt.Println("lookup of a stored key:", formatLatencies(verifySamples(store, samples)))
	fmt.Println("open:", store.reopenIndex())
	verifySamples(store, samples[:storedSampleCount/10])
	store.closeIndex()
	exitOnError(os.RemoveAll(directory))
}
