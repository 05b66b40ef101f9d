// Command keybench measures the key index alone, on the real disk, and verifies every answer.
//
// Each write stores a new key, and looks it up first if the node leads its log. The writes go
// to 750 logs with Zipf frequencies, as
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

// driver runs the phases of a measurement.
type driver struct {
	store      *indexStore
	generator  *generator
	writeCount int
	sampleStep int
	samples    []write
}

// runWrites returns a sample of the lookup latencies. The node leads every ledStep-th log, or none if that is 0.
func (d *driver) runWrites(keyCount int, ledStep uint64) (latencies []time.Duration) {
	checkAbsent := func(_ keyindex.Value, found bool) {
		if found {
			exitOnError(errors.New("a new key was found"))
		}
	}
	writes := make([]write, batchWrites)
	for end := d.writeCount + keyCount; d.writeCount < end; {
		d.store.runBatch(func() {
			for index := range writes {
				w, done := &writes[index], checkAbsent
				d.generator.fillWrite(w)
				if d.writeCount++; d.writeCount%d.sampleStep == 0 {
					d.samples = append(d.samples, write{w.logID, slices.Clone(w.raw), w.value})
				}
				if ledStep == 0 || w.logID%ledStep != 0 {
					continue
				}
				if d.writeCount%latencySampleStep == 0 {
					start := time.Now()
					done = func(value keyindex.Value, found bool) {
						latencies = append(latencies, time.Since(start))
						checkAbsent(value, found)
					}
				}
				d.store.lookupKey(w.logID, w.raw, done)
			}
		})
		d.store.runBatch(func() {
			for _, w := range writes {
				d.store.putKey(w.logID, w.raw, w.value)
			}
		})
		if d.writeCount%checkpointWrites == 0 {
			d.store.startCheckpoint()
		}
	}
	return latencies
}

func (d *driver) runPhase(name string, keyCount int, ledStep uint64) {
	if keyCount == 0 {
		return
	}
	store, start, startCPU := d.store, time.Now(), getCPUTime()
	store.lookupCount, store.loadCount = 0, 0
	latencies := d.runWrites(keyCount, ledStep)
	stats := store.getStats()
	fmt.Printf("%s: %d keys in %.1f s, CPU %v for each; %d runs, %d merges running, %d MiB of memory (%.3f bytes for each key)\n",
		name, keyCount, time.Since(start).Seconds(), (getCPUTime()-startCPU)/time.Duration(keyCount),
		stats.RunCount, stats.MergeCount, stats.MemoryBytes>>20, float64(stats.MemoryBytes)/float64(d.writeCount))
	if len(latencies) > 0 {
		fmt.Printf("  lookup of a new key: %s; %.4f%% read the disk\n",
			formatLatencies(latencies), 100*float64(store.loadCount)/float64(store.lookupCount))
	}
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
	measuredMillions := flag.Int("measured-million-keys", 20, "number of the last keys that are also looked up, in millions")
	ledStep := flag.Uint64("replicas", 1, "the node leads one log in this many")
	memoryMiB := flag.Uint64("memory-mib", 0, "memory budget (default: that of the index)")
	flag.Parse()
	if *millions < 1 || *measuredMillions < 1 || *ledStep < 1 {
		exitOnError(fmt.Errorf("-million-keys, -measured-million-keys and -replicas are %d, %d and %d, expected at least 1",
			*millions, *measuredMillions, *ledStep))
	}
	exitOnError(vfs.NewOS().MakeDirectory(*parent))
	directory, err := os.MkdirTemp(*parent, "keybench")
	exitOnError(err)
	store := openStore(directory, *memoryMiB<<20)
	keyCount, measuredCount := *millions*1_000_000, min(*measuredMillions, *millions)*1_000_000
	d := &driver{store: store, generator: newGenerator(*ordered), sampleStep: keyCount / storedSampleCount}
	d.runPhase("fill", keyCount-measuredCount, 0)
	d.runPhase("warm-up", measuredCount/4*3, *ledStep)
	d.runPhase("measurement", measuredCount/4, *ledStep)
	store.startCheckpoint()
	store.startCheckpoint()
	fmt.Printf("bytes for each key: stored %.1f, written %.1f\n",
		float64(store.getStats().DiskBytes)/float64(keyCount), float64(store.filesystem.GetWrittenBytes())/float64(keyCount))
	fmt.Println("lookup of a stored key:", formatLatencies(verifySamples(store, d.samples)))
	fmt.Println("open:", store.reopenIndex())
	verifySamples(store, d.samples[:storedSampleCount/10])
	for range 3 {
		d.runPhase("after open", checkpointWrites, *ledStep)
	}
	store.closeIndex()
	exitOnError(os.RemoveAll(directory))
}
