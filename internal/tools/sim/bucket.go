package sim

import (
	"cmp"
	"context"
	"io/fs"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	// The clusters of the seeds that are multiples of archiveSeedPeriod have an archive.
	archiveSeedPeriod = 3
	// The buckets of the multiples of lossSeedPeriod can lose objects.
	lossSeedPeriod = 2 * archiveSeedPeriod
	// maxLateUploadDelay exceeds the time for which an erasure waits for uploads, at any drawn interval.
	maxLateUploadDelay = 5 * time.Second
	// originalURL is the nodes' URL while that of the settings is empty.
	originalURL = "original"
)

// bucket is the object storage that all nodes share. Its methods run in jobs.
type bucket struct {
	objectstore.Memory
	bucketFaults
	simulation  *simulation
	stepCount   int // Each request has a step before its effect and one after it.
	cancelCount int // Of the calls of CancelPuts.
	// delayedPutCount counts the calls of Put that putDelay has applied to.
	delayedPutCount int
	delayedNamePart string // putDelay applies only to the names that contain it.
	// ignoresCancellation makes CancelPuts do nothing, as in a directory on a stalled volume.
	ignoresCancellation bool
	// copiesByURL has the separate buckets of a script. Any other URL names this one.
	copiesByURL map[string]*bucket
	// hasSeparateCredentials lets each node access only the bucket of its own URL.
	hasSeparateCredentials bool
	hasUnsyncedCopy        bool // The operator has copied objects into it since the last Sync.
	// downloadBytes is the size of the running calls of Get.
	downloadBytes, peakDownloadBytes int
	loss                             bucketLoss
}

type bucketFaults struct {
	isDown      bool
	refusesPuts bool
	putDelay    time.Duration // The transfer of each Put, which CancelPuts ends.
	faultChance float64
	lossChance  float64       // Of a request, without any other fault.
	extraDelay  time.Duration // Each step is delayed by up to this.
	fixedDelay  time.Duration // And by all of this.
	// trigger, if set, is called with the machine that takes step number triggerStep.
	trigger     func(m *machine)
	triggerStep int
}

// drawArchiveOptions makes objects small and frequent. The bucket is set at each boot.
func drawArchiveOptions(random *rand.Rand) archiver.Options {
	return archiver.Options{
		Interval:    drawElement(random, 50*time.Millisecond, 150*time.Millisecond, 500*time.Millisecond),
		LocalAge:    drawElement(random, 0, 0, time.Second),
		MemoryBytes: drawElement(random, 16<<10, 128<<10, 4<<20),
	}
}

func (s *simulation) hasArchive() bool { return s.settings.archive.Interval != 0 }

func (s *simulation) getArchiveOptions() archiver.Options {
	options := s.settings.archive
	if s.hasArchive() {
		options.URL = cmp.Or(options.URL, originalURL)
		options.Bucket = s.openBucket(options.URL)
		options.OpenBucket = func(url string) (objectstore.Bucket, error) {
			if s.bucket.hasSeparateCredentials {
				return nil, fs.ErrPermission
			}
			return s.openBucket(url), nil
		}
	}
	return options
}

func (s *simulation) openBucket(url string) objectstore.Bucket {
	selected := cmp.Or(s.bucket.copiesByURL[url], &s.bucket)
	selected.simulation = s
	return objectstore.Faulty{
		Bucket: selected, DrawFault: selected.drawFault,
		RunLater: func(put func()) { s.after(s.drawDuration(0, maxLateUploadDelay), put) },
	}
}

// takeStep lets one network delay pass, and reports whether the calling process is still alive.
func (b *bucket) takeStep() bool {
	s := b.simulation
	if s.jobs.current == nil { // A late upload.
		return true
	}
	m := s.jobs.current.process.machine
	if b.stepCount++; b.trigger != nil && b.stepCount >= b.triggerStep {
		inject, generation := b.trigger, s.injector.generation
		b.trigger = nil
		s.after(0, func() {
			if s.injector.generation == generation && m.process != nil {
				s.recordEvent("fault: triggered by the archive", m.id)
				inject(m)
			}
		})
	}
	return m.disk.sleep(b.fixedDelay + s.drawDuration(time.Millisecond, 5*time.Millisecond+b.extraDelay))
}

func (b *bucket) drawFault() objectstore.Fault {
	switch s := b.simulation; {
	case !b.takeStep():
		return drawElement(s.random, objectstore.LostRequest, objectstore.LostResponse)
	case b.isDown || b.lossChance > 0 && s.drawChance(b.lossChance):
		return objectstore.LostRequest
	case s.drawChance(b.faultChance):
		return objectstore.Fault(s.random.IntN(int(objectstore.FaultCount)))
	default:
		return objectstore.NoFault
	}
}

// Put sometimes loses an object that it acknowledges, which only the verification reveals.
func (b *bucket) Put(name string, data []byte) error {
	if b.refusesPuts {
		return fs.ErrPermission
	}
	if s, cancelCount := b.simulation, b.cancelCount; b.putDelay > 0 && s.jobs.current != nil && strings.Contains(name, b.delayedNamePart) {
		b.delayedPutCount++
		if !s.jobs.current.process.machine.disk.sleep(b.putDelay) || b.cancelCount != cancelCount && !b.ignoresCancellation {
			return context.Canceled
		}
	}
	if !b.simulation.drawChance(b.faultChance / 4) {
		mustSucceed(b.Memory.Put(name, data))
	}
	b.takeStep()
	return nil
}

// CancelPuts affects the slow uploads of all nodes.
func (b *bucket) CancelPuts() { b.cancelCount++ }

// Sync implements objectstore.Bucket.
func (b *bucket) Sync(name string) error {
	if b.loss.isConfirmed != nil {
		b.loss.isConfirmed[name] = true
	}
	b.hasUnsyncedCopy = false
	return nil
}

// Get sometimes flips a bit of its response.
func (b *bucket) Get(name string, position int64, destination []byte) error {
	err := b.Memory.Get(name, position, destination)
	if s := b.simulation; err == nil && s.drawChance(b.faultChance/4) {
		destination[s.random.IntN(len(destination))] ^= 1
	}
	b.downloadBytes += len(destination)
	b.peakDownloadBytes = max(b.peakDownloadBytes, b.downloadBytes)
	b.takeStep()
	b.downloadBytes -= len(destination)
	return err
}

func (s *simulation) listBucketFaults() []fault {
	if !s.hasArchive() {
		return nil
	}
	b := &s.bucket
	faults := []fault{
		{"bucket outage", 2, alwaysPossible(func(*machine) {
			b.isDown = true
			s.scheduleRepair(func() { b.isDown = false })
		})},
		{"unreliable bucket", 4, alwaysPossible(func(*machine) {
			b.faultChance = drawElement(s.random, 0.05, 0.3)
			s.scheduleRepair(func() { b.faultChance = 0 })
		})},
		{"slow bucket", 3, alwaysPossible(func(*machine) {
			b.extraDelay = drawElement(s.random, 100*time.Millisecond, 2*time.Second)
			s.scheduleRepair(func() { b.extraDelay = 0 })
		})},
		{"armed bucket trigger", 8, alwaysPossible(func(*machine) {
			b.triggerStep = b.stepCount + 1 + s.random.IntN(12)
			b.trigger = drawElement(s.random, s.isolateNode, func(m *machine) { m.process.crash(true) },
				func(m *machine) { s.pauseNode(m) },
				func(m *machine) { s.transferRandomLeader(m) }, func(m *machine) { s.moveRandomTenant(m) })
		})},
	}
	if s.settings.losesObjects {
		b.loss.isConfirmed = map[string]bool{}
		faults = append(faults, fault{"lost objects", 12, s.loseObjects})
	}
	return faults
}
