// Package archiver copies the logs of the groups that a node leads to the cluster's archive, drops the local copies,
// and reads archived records back. No commit waits for it.
//
// A change is uploaded once it is one interval old: in a segment of its log if that has gathered enough, and
// otherwise in its group's next pack, which bounds the lag at a fixed cost. A replica drops an append only after
// a committed entry names a verified segment with it. See journal/archive.md.
//
// The package runs on a shard's event loop, and accesses the bucket in jobs.
package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/memorybudget"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// The defaults of Options.
const (
	DefaultInterval    = 15 * time.Second
	DefaultLocalAge    = time.Minute
	defaultMemoryBytes = 64 << 20
)

// Durations, in units of Options.Interval.
const (
	// maxSegmentDelayIntervals bounds the time until a change is in a segment, and so the life of a pack.
	maxSegmentDelayIntervals = 240
	// maxLagIntervals is the lag that is reported as a problem.
	maxLagIntervals = 8
	// collectionIntervals is the time between two searches for a group's obsolete packs.
	collectionIntervals = 4
	scansPerInterval    = 8
	roundsPerInterval   = 2
)

// minSegmentBytes bounds the requests for each stored byte.
const minSegmentBytes = 1 << 20

// Options configures archiving. A node without a Bucket archives nothing.
type Options struct {
	Bucket objectstore.Bucket
	// URL is the address of Bucket. A node whose URL is new to the cluster makes the others leave earlier copies of it.
	URL string
	// OpenBucket returns the bucket of the URL that another node has or had. It runs in a job, and may block.
	OpenBucket func(url string) (objectstore.Bucket, error)
	// Interval is the age at which a change is uploaded. 0 selects DefaultInterval.
	Interval time.Duration
	// LocalAge is the age up to which the replicas keep an archived append, unless space is low.
	LocalAge time.Duration
	// MemoryBytes is divided equally between uploads and reads. Default 64 MiB.
	MemoryBytes int
	// AwaitDownload, if set, runs in the job of each block that a tenant's reads and searches load, and may block.
	AwaitDownload func(tenantID uint64, decodedBytes int)
}

// Host is what a Service needs from its node.
type Host interface {
	ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure))
	CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response))
	CallPeer(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response))
	// GetClusterUnixNano returns the cluster's time.
	GetClusterUnixNano() int64
	// CheckStorageError stops the node if err reports damage, and returns err.
	CheckStorageError(err error) error
}

// Config holds what a Service is built from.
type Config struct {
	Options
	NodeID     uint32
	Host       Host
	Loop       eventloop.Loop
	Store      *storage.Shard
	Metadata   *metadata.State
	HashSecret [16]byte
	Random     *rand.Rand
	Logger     *slog.Logger
	// First is the Service of the node's first shard, or nil for that one.
	First *Service
}

// Service is the archiving of one shard.
type Service struct {
	shardLink
	config  Config
	archive *archive.Archive // Nil until the metadata names it.
	groups  []*Group
	uploads uploadQueue
	exports exportQueue
	reads   readSet
	catalog catalogAge
	// jobVersions has the version of each running runVersionedJob.
	jobVersions []uint64

	verifications verificationQueue
	chainChecks   verificationQueue
	challenges    challengeAttempts
	handover      handover
	packListings  []*packListing    // The running one, and the one that follows it.
	recoveryReads recoveryReadQueue // Only that of the first shard is used.
	// lostTenantCallbacks has the callers of the running FindLostEntries.
	lostTenantCallbacks []func(map[uint64]*metadatapb.Tenant, error)

	// isAvailable is set while the bucket is known to have the archive, and nothing has failed since.
	isAvailable             bool
	isProbing, isAnnouncing bool
	nextProbeAt             time.Duration
	missingArchiveID        string // The archive whose marker the last probe found to be missing.
	verifiedNonce           uint64 // Of the location that the last probe looked for.
	recordedNonce           uint64 // Of the last location that a probe has passed to PutURLChange.
	comparedNonce           uint64 // Of the last location whose probe has succeeded.
	locationSalt            uint64 // Random from the first announcement of a change on.
	// announcedLocation is the cluster's last location with this node's URL, or nil if a later one is in another bucket.
	// Nodes with different URLs of one bucket thus do not keep replacing it.
	announcedLocation *metadatapb.ArchiveLocation
	supersededNonce   uint64 // Of a location that this node must replace. See detectLostChange and probeArchive.
	failedAt          time.Duration
	lastError         error

	largeAppendBudget, largeDownloadBudget, largeVerificationBudget *memorybudget.Budget // Of all shards.
	// uploadBudgets has the builders of all shards, each of which admits one upload above its part. A pack waits for no segment.
	uploadBudgets [kindCount]*memorybudget.Budget

	errorCount, uploadedBytes, uploadedObjectCount, downloadedBytes uint64
}

// NewService returns a Service without groups.
func NewService(config Config) *Service {
	config.Interval, config.MemoryBytes = cmp.Or(config.Interval, DefaultInterval), cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	s := &Service{config: config, shardLink: shardLink{uploadDivisor: 1, readDivisor: 1}}
	s.largeAppendBudget, s.largeDownloadBudget = memorybudget.New(config.MemoryBytes*3/2), memorybudget.New(config.MemoryBytes)
	s.largeVerificationBudget, s.reads.jobEndedAt = memorybudget.New(config.MemoryBytes), new(atomic.Int64)
	for kind := range s.uploadBudgets {
		s.uploadBudgets[kind] = memorybudget.New(config.MemoryBytes)
	}
	if config.First != nil {
		s.uploadBudgets = config.First.uploadBudgets
		s.largeAppendBudget, s.largeDownloadBudget = config.First.largeAppendBudget, config.First.largeDownloadBudget
		s.largeVerificationBudget, s.reads.jobEndedAt = config.First.largeVerificationBudget, config.First.reads.jobEndedAt
		config.First.others = append(config.First.others, s)
	}
	return s
}

// GetLocalAge returns Options.LocalAge.
func (s *Service) GetLocalAge() time.Duration { return s.config.LocalAge }

// getObjectBytes returns the size at which an object takes no more appends.
func (s *Service) getObjectBytes() int { return s.config.MemoryBytes / 8 }

// getArchive returns the cluster's archive, or nil if it has none or this node has no bucket. If the metadata names
// another archive or location than the last probe has found, it clears isAvailable.
func (s *Service) getArchive() *archive.Archive {
	if id := s.config.Metadata.GetArchiveID(); id != "" && s.config.Bucket != nil && (s.archive == nil || s.archive.GetID() != id) {
		s.archive, s.isAvailable = archive.Open(s.config.Bucket, id, s.config.MemoryBytes/8/archive.ManifestMemoryBytes), false
		s.announcedLocation = nil
	}
	if s.config.Metadata.GetArchiveLocation().GetNonce() != s.verifiedNonce {
		s.isAvailable = false
	}
	return s.archive
}

// acceptsLogs reports whether the archive is final and available, and no other node uses an earlier copy of the bucket.
func (s *Service) acceptsLogs() bool {
	return !s.config.Metadata.IsArchiveProvisional() && s.getArchive() != nil && s.isAvailable && !s.needsLocation() && !s.awaitsHandover()
}

// Tick checks a bucket that has failed, and frees the blocks of idle readers.
func (s *Service) Tick(now time.Duration) {
	s.expireReaders(now)
	s.flushExports(now)
	s.cancelLateUploads(now)
	s.uploads.rate.updateRate(now, s.config.Interval)
	s.measureStarvation(now)
	if s.config.First != nil {
		return
	}
	s.catalog.recordVersions(0, s.config.Metadata.GetVersion(), now)
	s.advanceHandover(now)
	switch {
	case s.isProbing || now < s.nextProbeAt || s.getArchive() == nil:
	case !s.isAvailable:
		s.probeArchive(s.archive)
	case !s.isAnnouncing && s.needsLocation() && !s.awaitsFormatVersion():
		s.announceLocation(s.archive)
	case !s.isAnnouncing && s.config.Metadata.NeedsArchiveAnnouncement(s.config.NodeID):
		s.isAnnouncing = true
		s.announceArchive(&metadatapb.StartArchive{ArchiveId: s.archive.GetID()}, func() { s.isAnnouncing = false })
	default:
		s.trackCatalog(now)
	}
}

// runJob runs work, which accesses the bucket. After an error that is not about one object, uploads pause until the
// bucket answers again.
func (s *Service) runJob(work func() error, done func(error)) {
	var err error
	s.runVersionedJob(s.config.Metadata.GetVersion(), func() { err = work() }, func() {
		if err != nil {
			s.recordError(err)
		}
		if isBucketFailure(err) {
			s.pauseUploads()
		}
		done(err)
	})
}

func (s *Service) pauseUploads() {
	if s.isAvailable { // Further failures do not postpone the probe.
		s.isAvailable, s.hasBucketFailure, s.nextProbeAt = false, true, s.failedAt+s.config.Interval/scansPerInterval
	}
}

func isBucketFailure(err error) bool {
	return err != nil && !errors.Is(err, archive.ErrCorrupt) && !errors.Is(err, objectstore.ErrNotFound)
}

func (s *Service) recordError(err error) {
	if s.getError() == nil && s.config.First == nil {
		s.config.Logger.Warn("an operation of the archive has failed", "error", err)
	}
	s.errorCount, s.lastError, s.failedAt = s.errorCount+1, err, s.config.Loop.Now()
}

func (s *Service) getError() error {
	if s.isAvailable && s.config.Loop.Now() >= s.failedAt+s.config.Interval {
		return nil
	}
	return s.lastError
}

// ReportLeaderlessGroup follows FillReport, and raises the lag to that of a replica's applied state. No other node
// reports the lag of a group without a leader.
func (s *Service) ReportLeaderlessGroup(report *fairlogv1.NodeReport, groupID uint32, state *groupstate.State) {
	if report.Archive == nil {
		return
	}
	now := s.config.Loop.Now()
	lag, _ := s.measureLogs(state, nil, state.TrackElapsed(now))
	if groupID == metadata.GroupID && s.catalog.archivedVersion < s.config.Metadata.GetVersion() {
		lag = s.measureCatalogLag()
	}
	report.Archive.LagSeconds = max(report.Archive.LagSeconds, lag.Seconds())
}

// FillReport sets report.Archive, and adds the archive's problems, for all shards. hasUnverifiedLog is whether HasLogAtEarlierLocation
// holds for any of the node's replicas, so that the problem does not end during a change of the leader.
func (s *Service) FillReport(report *fairlogv1.NodeReport, hasUnverifiedLog bool) {
	if s.config.Bucket == nil && s.config.Metadata.GetArchiveID() == "" {
		return
	}
	for _, other := range s.others {
		s.takeResults(other)
	}
	report.Archive = &fairlogv1.ArchiveReport{
		ErrorCount: s.errorCount, UploadedBytes: s.uploadedBytes, UploadedObjectCount: s.uploadedObjectCount,
		DownloadedBytes: s.downloadedBytes, IntervalSeconds: s.config.Interval.Seconds(),
	}
	var lag time.Duration
	var abandonmentErr, gapErr error
	for _, g := range s.listNodeGroups() {
		groupLag, sizeBytes := g.measureLag()
		lag, report.Archive.UnarchivedBytes = max(lag, groupLag), report.Archive.UnarchivedBytes+sizeBytes
		if gapErr == nil {
			gapErr = g.describeGaps()
		}
		if g.coordinator != nil {
			g.coordinator.reportErasure(report)
			abandonmentErr = g.coordinator.abandonmentErr
		}
	}
	report.Archive.LagSeconds = lag.Seconds()
	addProblem := func(kind, severity, format string, arguments ...any) {
		message := fmt.Sprintf("Node %d %s.", s.config.NodeID, fmt.Sprintf(format, arguments...))
		report.Problems = append(report.Problems, &fairlogv1.Problem{Kind: kind, Severity: severity, Message: message})
	}
	err := s.getError()
	if hasUnverifiedLog && err != nil && !isBucketFailure(err) { // Any operation can be the last to meet the missing object.
		err = fmt.Errorf("copy the objects of the earlier --archive-url again, and overwrite the damaged ones: %w", err)
	}
	err = errors.Join(gapErr, err, s.describeHandover(), abandonmentErr)
	if s.config.Bucket == nil {
		err = errNoBucket
	}
	if err != nil {
		report.Archive.Error = fmt.Sprintf("%.1000q", err.Error())
		addProblem("archive_failing", "warning", "cannot use the archive: %s", report.Archive.Error)
	}
	isStarting := err == nil && s.config.Loop.Now() < s.config.Interval // It may not have listed the catalogs yet.
	hasUnannouncedURL := s.config.Bucket != nil && s.config.Metadata.GetArchiveLocation() != nil && s.needsLocation()
	if hasUnverifiedLog || hasUnannouncedURL && !s.config.Metadata.IsArchiveProvisional() {
		addProblem("archive_lagging", "critical", "has logs whose archive can be incomplete. "+
			"An upgrade or a new --archive-url is being verified: keep any earlier bucket until this problem has ended")
	} else if lag > maxLagIntervals*s.config.Interval && !isStarting {
		remark := "Their records stay on the disks meanwhile"
		if s.config.Metadata.IsArchiveProvisional() {
			remark = "Uploads start once a majority of the nodes has found the archive at its --archive-url"
		}
		addProblem("archive_lagging", "critical", "leads groups whose last %v are not archived. %s", lag.Round(time.Second), remark)
	}
}
