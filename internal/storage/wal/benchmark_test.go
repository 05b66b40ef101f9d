package wal

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const benchmarkRecordBytes = 1100

// variantFS implements the alternatives that journal/wal.md compares.
type variantFS struct {
	vfs.FS
	isBuffered, isZeroFilled bool
}

func (v variantFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	if v.isZeroFilled && flags&vfs.Create != 0 {
		file, err := v.FS.Open(path, flags|vfs.Direct)
		return zeroFilledFile{file}, err
	}
	if v.isBuffered {
		flags &^= vfs.Direct
	}
	return v.FS.Open(path, flags)
}

type zeroFilledFile struct{ vfs.File }

func (f zeroFilledFile) Allocate(sizeBytes int64) error {
	zeros, err := vfs.AllocateAligned(ReadStepBytes), f.File.Allocate(sizeBytes)
	for offset := int64(0); offset < sizeBytes && err == nil; offset += ReadStepBytes {
		_, err = f.WriteAt(zeros, offset)
	}
	return err
}

type commitLoad struct {
	name           string
	logCount       int
	bytesPerSecond float64 // For each log.
	isRecycled     bool
	variant        variantFS
	fsyncDelay     time.Duration
}

// BenchmarkCommit measures the time from a record's scheduled arrival until it is durable, on the
// disk of TMPDIR. Run it with -benchtime 1x.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []commitLoad{
		{name: "fallocated", logCount: 12, bytesPerSecond: 55e6},
		{name: "zero-filled", logCount: 12, bytesPerSecond: 55e6, variant: variantFS{isZeroFilled: true}},
		{name: "buffered", logCount: 12, bytesPerSecond: 55e6, variant: variantFS{isBuffered: true}},
		{name: "recycled", logCount: 12, bytesPerSecond: 55e6, isRecycled: true},
		{name: "recycled-buffered", logCount: 12, bytesPerSecond: 55e6, isRecycled: true, variant: variantFS{isBuffered: true}},
		{name: "full-fallocated", logCount: 12, bytesPerSecond: 83e6},
		{name: "full-recycled", logCount: 12, bytesPerSecond: 83e6, isRecycled: true},
		{name: "slow-fsync", logCount: 1, bytesPerSecond: 200e6, fsyncDelay: 150 * time.Millisecond},
	} {
		b.Run(load.name, func(b *testing.B) {
			load.variant.FS = vfs.NewOS()
			results := make([][]time.Duration, load.logCount)
			var group sync.WaitGroup
			for index := range results {
				directory := b.TempDir()
				group.Go(func() { results[index] = measureCommits(load, directory) })
			}
			group.Wait()
			latencies := slices.Sorted(slices.Values(slices.Concat(results...)))
			for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
				b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, unit)
			}
		})
	}
}

func measureCommits(load commitLoad, directory string) (latencies []time.Duration) {
	const warmUpTime, endTime = 2500 * time.Millisecond, 5 * time.Second
	loop, disk := eventloop.NewRunner(), vfs.NewFaulty(load.variant, vfs.DiskModel{})
	log := disktest.Must(Open(Options{Loop: loop, IOScheduler: ioscheduler.New(loop), FS: disk, Directory: directory, Salt: 1, OnFatal: disktest.Check}))
	disk.SetFaults(vfs.Faults{FsyncDelay: load.fsyncDelay})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	payload := make([]byte, benchmarkRecordBytes)
	_, _ = rand.Read(payload)
	interval := time.Duration(benchmarkRecordBytes / load.bytesPerSecond * float64(time.Second))
	var pendingEnds []uint64
	start := loop.Now()
	appendTime, commitTime := start, start
	var appendDueRecords func()
	appendDueRecords = func() {
		for ; appendTime < min(loop.Now(), start+endTime); appendTime += interval {
			pendingEnds = append(pendingEnds, log.Append(payload).End())
		}
		loop.After(200*time.Microsecond, appendDueRecords)
	}
	loop.SetBatchHook(func() {
		for ; len(pendingEnds) > 0 && pendingEnds[0] <= log.GetDurablePosition(); commitTime += interval {
			if pendingEnds = pendingEnds[1:]; commitTime >= start+warmUpTime {
				latencies = append(latencies, loop.Now()-commitTime)
			}
		}
		if log.Flush(); load.isRecycled {
			log.Reclaim(log.GetDurablePosition(), func(_, _ uint64) bool { return false })
		}
		if commitTime >= start+endTime {
			cancel()
		}
	})
	if load.isRecycled {
		// The spares are written before the run, as after a period with trimming.
		for number := range uint64(6) {
			path := log.layout.getPath(1000+number, spareSuffix)
			disktest.Check(vfs.AllocateFile(variantFS{FS: load.variant.FS, isZeroFilled: true}, path, DefaultSegmentBytes))
			log.spares.paths = append(log.spares.paths, path)
		}
		start = loop.Now() + time.Second
		appendTime, commitTime = start, start
	}
	log.Start()
	loop.Post(appendDueRecords)
	loop.Run(ctx)
	disktest.Check(log.Close())
	return latencies
}

// BenchmarkAppend measures the CPU time for each record of Append, and of encoding its frame.
func BenchmarkAppend(b *testing.B) {
	loop := eventloop.NewManual()
	log := disktest.Must(Open(Options{Loop: loop, IOScheduler: ioscheduler.New(loop), FS: vfs.NewOS(), Directory: b.TempDir()}))
	payload := make([]byte, benchmarkRecordBytes)
	b.SetBytes(benchmarkRecordBytes)
	b.ReportAllocs()
	for b.Loop() {
		if log.Append(payload[:76], payload[76:]); len(log.sealedFrames) > 0 {
			log.sealedFrames[0].encodeFrame(1, 0)
			log.cache.evictBuffers(log.sealedFrames[0].end)
			log.sealedFrames = log.sealedFrames[:0]
		}
	}
	disktest.Check(log.Close())
}
