package keyindex

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/snapshotlist"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// checkpointState is the part of Index that tracks manifests.
type checkpointState struct {
	flushing         bool
	flushingKeyCount int
	// pinnedRuns holds one reference to each run that the durable manifest or a later one lists.
	pinnedRuns []*run
	// manifestRuns lists the runs of the last manifest that Flush returned.
	manifestRuns []*run
	// hasObsoleteRuns is set if a run has left Index.runs since the last Flush started.
	hasObsoleteRuns bool
}

// Open opens the index in directory, which it creates if needed. manifest is the durable result of a
// Flush, or nil for a new index. Open deletes the files that manifest does not list, and verifies the
// metadata of the others. It blocks, but the filters load in the background.
func Open(loop eventloop.Loop, ioScheduler *ioscheduler.Scheduler, filesystem vfs.FS, directory string, manifest []byte, options Options) (*Index, error) {
	x := &Index{
		loop: loop, ioScheduler: ioScheduler, filesystem: filesystem, directory: directory, options: options.applyDefaults(),
		policies:   snapshotlist.New(func(log *logState) logPolicy { return logPolicy{log.horizon, log.demand} }),
		maxHorizon: math.MinInt64, runsVersion: 1, nextRunID: 1,
	}
	if err := x.openRunFiles(manifest); err != nil {
		return nil, errors.Join(err, x.Close())
	}
	if err := x.removeUnlistedFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("prepare key index directory %q: %w", directory, err), x.Close())
	}
	x.pinRuns(x.runs)
	x.manifestRuns = slices.Clone(x.runs)
	if len(x.runs) > 0 {
		x.restoreDemand()
		x.requestFilterPlan()
		x.scheduleMergePlanning()
	}
	return x, nil
}

func (x *Index) openRunFiles(manifest []byte) error {
	if manifest == nil {
		return nil
	}
	listedRuns, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	for _, listed := range listedRuns {
		r := &run{runReference: listed.runReference, path: getRunPath(x.directory, listed.id), referenceCount: 1, stableVersion: 1}
		x.runs, x.openRuns, x.nextRunID = append(x.runs, r), append(x.openRuns, r), max(x.nextRunID, r.id+1)
		if err := r.openFile(x.filesystem); err != nil {
			return err
		}
		for _, index := range listed.deadSections {
			if index >= uint64(len(r.sections)) {
				return r.newCorruptionError("manifest names section %d of %d", index, len(r.sections))
			}
			r.markSectionDead(int(index))
		}
	}
	return nil
}

func (x *Index) removeUnlistedFiles() error {
	if err := x.filesystem.MakeDirectory(x.directory); err != nil {
		return err
	}
	names, err := x.filesystem.List(x.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(x.directory, name)
		if !slices.ContainsFunc(x.runs, func(r *run) bool { return r.path == path }) {
			if err := x.filesystem.Remove(path); err != nil {
				return err
			}
		}
	}
	// New runs reuse the names of the removed files, so the removals must be durable.
	return x.filesystem.SyncDirectory(x.directory)
}

// Close closes the files and abandons running flushes and merges. It may also be called after the loop has stopped.
func (x *Index) Close() (err error) {
	x.closed = true
	for _, r := range x.openRuns {
		if r.file != nil {
			err = errors.Join(err, r.file.Close())
		}
	}
	x.openRuns = nil
	return err
}

// NeedsFlush reports whether the keys that no running Flush covers have reached Options.MemtableKeys,
// or an otherwise idle index needs a new manifest to free disk space.
func (x *Index) NeedsFlush() bool {
	keyCount := x.getMemtableKeyCount()
	return keyCount-x.flushingKeyCount >= x.options.MemtableKeys || keyCount == 0 && x.hasObsoleteRuns
}

// IsFlushBehind reports whether the memtables hold over twice Options.MemtableKeys. The caller bounds
// their memory by not calling Put or Import while it is true.
func (x *Index) IsFlushBehind() bool { return x.getMemtableKeyCount() > 2*x.options.MemtableKeys }

// Flush makes the state at the time of the call durable, and passes its manifest to done. Later calls
// of Put, Drop and SetHorizon do not affect that manifest. Only one Flush may run at a time. After
// an error nothing is lost, and Flush may be called again.
func (x *Index) Flush(done func(manifest []byte, err error)) {
	if x.flushing {
		panic("keyindex: Flush called while another Flush is running")
	}
	hadObsoleteRuns := x.hasObsoleteRuns
	x.flushing, x.flushingKeyCount, x.hasObsoleteRuns, x.activeMemtable = true, x.getMemtableKeyCount(), false, nil
	runs, frozenCount, putCount := slices.Clone(x.runs), len(x.memtables), x.putCount
	manifest := startEnvelope(envelopeVersion, 1024)
	for _, r := range runs {
		manifest = appendManifestRun(manifest, r)
	}
	x.pinRuns(runs)
	source := newFlushSource(x.memtables)
	source.extension = x.planGroupExtension(x.flushingKeyCount)
	b := &build{priority: ioscheduler.Checkpoint, costBytes: min(stepBytes, x.flushingKeyCount*maxEntryBytes)}
	b.done = func(output *run, err error) {
		x.flushing, x.flushingKeyCount = false, 0
		if err != nil {
			x.hasObsoleteRuns = x.hasObsoleteRuns || hadObsoleteRuns
			done(nil, err)
			return
		}
		if output != nil {
			if output.lastPutCount = putCount; source.extension != nil {
				source.extension.addRun(output)
			}
			manifest, runs = appendManifestRun(manifest, output), append(runs, output)
			x.pinRuns(runs)
			x.replaceRuns(len(x.runs), len(x.runs), output, b.droppedLogs)
			x.recordDemand(output)
		}
		if frozenCount > 0 && x.spareMemtable == nil {
			x.spareMemtable = x.memtables[0]
			x.spareMemtable.removeAll()
		}
		x.memtables, x.manifestRuns = slices.Delete(x.memtables, 0, frozenCount), runs
		done(finishEnvelope(manifest), nil)
	}
	x.startBuild(b, source)
}

func (x *Index) pinRuns(runs []*run) {
	for _, r := range runs {
		if !slices.Contains(x.pinnedRuns, r) {
			r.referenceCount++
			x.pinnedRuns = append(x.pinnedRuns, r)
		}
	}
}

// CommitManifest states that the manifest from the last Flush is durable, so files that only older
// manifests list are deleted. It must be called before the next Flush starts, or not at all.
func (x *Index) CommitManifest() {
	if x.flushing {
		panic("keyindex: CommitManifest called while a Flush is running")
	}
	for _, r := range x.pinnedRuns {
		if !slices.Contains(x.manifestRuns, r) {
			x.releaseRun(r)
		}
	}
	x.pinnedRuns = slices.Clone(x.manifestRuns)
}
