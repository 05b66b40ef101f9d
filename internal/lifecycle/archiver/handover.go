package archiver

import (
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// From format version 4, no node uses a location with another URL before its handover:
//
//  1. The metadata names the location. That stops the uploads, evictions and deletions of every node.
//  2. The earlier bucket records the change, and then gets the handover object. The metadata leader stores both, and so
//     does each node with the earlier URL, because only those may have the credentials.
//  3. The metadata leader copies the objects that the new bucket lacks, and ends the wait in the metadata.
//  4. If it cannot access both buckets, the operator copies them. A node with the new URL then finds the handover object
//     in its bucket, and ends the wait.
//
// If an operator states that the earlier bucket is lost, the wait ends at once, and the metadata leader keeps trying step 2.
//
// Each step can be repeated, so a crash or a new leader only restarts it. See journal/archive-handover.md.

// maxCopyCount bounds the concurrent steps of a bucketCopy. Each can take the memory of one object.
const maxCopyCount = 4

// handover is a node's state of steps 2 and 4.
type handover struct {
	isRunning     bool
	retryAt       time.Duration
	recordedNonce uint64 // Of the last location that this node has recorded in its own bucket.
	err           error  // Of the last attempt.
}

// bucketCopy is the metadata leader's state of steps 2 and 3 for one location.
type bucketCopy struct {
	location       *metadatapb.ArchiveLocation
	source, target *archive.Archive // Nil until the source has recorded the change.
	pendingNames   []string         // The arguments of the remaining calls of CopyFrom.
	runningCount   int
	retryAt        time.Duration
	err            error // Of the last step that has failed.
}

func (s *Service) awaitsHandover() bool {
	return s.config.Metadata.GetArchiveLocation().GetAwaitsHandover()
}

// awaitsFormatVersion reports whether this node has a new URL, which it cannot announce without a handover.
func (s *Service) awaitsFormatVersion() bool {
	state := s.config.Metadata
	location := state.GetArchiveLocation()
	return !state.HasFormatVersion(metadata.FormatVersion4) && location.GetNonce() != 0 && !state.IsArchiveProvisional() &&
		!s.hasURLOf(location) && s.needsLocation()
}

func (s *Service) hasURLOf(location *metadatapb.ArchiveLocation) bool {
	return location.GetUrlHash() == xxhash.Sum64String(s.config.URL)
}

// openLocation returns own as it is in the bucket of location. It runs in a job.
func (s *Service) openLocation(own *archive.Archive, location *metadatapb.ArchiveLocation) (*archive.Archive, error) {
	switch {
	case s.hasURLOf(location):
		return own, nil
	case location.Url == "":
		return nil, errors.New("no node has had the earlier --archive-url since the upgrade to format version 4")
	}
	bucket, err := s.config.OpenBucket(location.Url)
	if err != nil {
		return nil, err
	}
	return archive.Open(bucket, own.GetID(), 1), nil
}

// getVerifiedArchive returns the view in which chains are verified. A leader whose metadata precedes the location can
// have added a segment after the copy, so the view fetches a missing one from the earlier bucket.
func (s *Service) getVerifiedArchive() *archive.Archive {
	own, previous := s.archive, s.config.Metadata.GetArchiveLocation().GetPrevious()
	if previous == nil {
		return own
	}
	return own.WithFallback(func() (*archive.Archive, error) { return s.openLocation(own, previous) })
}

func (s *Service) updateLocation(update *metadatapb.UpdateArchiveLocation, done func()) {
	operation := &metadatapb.Command_UpdateArchiveLocation{UpdateArchiveLocation: update}
	s.config.Host.ProposeMetadata(&metadatapb.Command{Operation: operation}, func(*fairlogv1.Failure) { done() })
}

// advanceHandover performs step 2 or 4. It also adds the URL to a location from before format version 4.
// Its errors do not clear isAvailable, because the node must stay able to announce another location.
func (s *Service) advanceHandover(now time.Duration) {
	h, own, location := &s.handover, s.getArchive(), s.config.Metadata.GetArchiveLocation()
	if h.isRunning || now < h.retryAt || own == nil {
		return
	}
	finish := func() { h.isRunning, h.retryAt = false, s.config.Loop.Now()+s.config.Interval/scansPerInterval }
	var err error
	switch {
	case !location.GetAwaitsHandover():
		h.err = nil
		if location.GetUrl() != s.config.URL && s.hasURLOf(location) && s.config.Metadata.HasFormatVersion(metadata.FormatVersion4) {
			h.isRunning = true
			s.updateLocation(&metadatapb.UpdateArchiveLocation{Nonce: location.Nonce, Url: s.config.URL}, finish)
		}
	case s.hasURLOf(location):
		h.isRunning = true
		var hasHandover bool
		s.config.Loop.Go(func() {
			if hasHandover, err = own.HasHandover(location.Nonce); hasHandover {
				err = own.SyncCopiedObjects()
			}
		}, func() {
			if h.err = err; hasHandover && err == nil {
				s.updateLocation(&metadatapb.UpdateArchiveLocation{Nonce: location.Nonce, HasHandover: true}, finish)
			} else {
				finish()
			}
		})
	case s.hasURLOf(location.Previous) && h.recordedNonce != location.Nonce:
		h.isRunning = true
		s.config.Loop.Go(func() { err = own.RecordHandover(location) }, func() {
			if h.err = err; err == nil {
				h.recordedNonce = location.Nonce
			}
			finish()
		})
	}
}

// advanceCopy starts the steps of c.bucketCopy that are due.
func (c *coordinator) advanceCopy() {
	own, location := c.getArchive(), c.config.Metadata.GetArchiveLocation()
	if own == nil || !location.GetAwaitsHandover() || c.group.hasEnded {
		return
	}
	if c.bucketCopy == nil || c.bucketCopy.location.Nonce != location.Nonce {
		c.bucketCopy = &bucketCopy{location: location, pendingNames: []string{""}}
	}
	b := c.bucketCopy
	switch {
	case c.config.Loop.Now() < b.retryAt:
	case b.source != nil && len(b.pendingNames) > 0:
		for len(b.pendingNames) > 0 && b.runningCount < maxCopyCount {
			c.copyNextName(b)
		}
	case b.runningCount > 0:
	case b.source == nil:
		var source, target *archive.Archive
		c.runCopyStep(b, func() (err error) {
			if source, err = c.openLocation(own, location.Previous); err != nil {
				return err
			}
			if err = source.RecordHandover(location); err != nil {
				return err
			}
			if target, err = c.openLocation(own, location); err != nil {
				return err
			}
			if err = target.CheckLocation(location.Nonce); err != nil {
				return err
			}
			return target.SyncCopiedObjects()
		}, func(err error) {
			if err == nil {
				b.source, b.target = source, target
			}
		})
	default:
		b.runningCount++
		c.updateLocation(&metadatapb.UpdateArchiveLocation{Nonce: location.Nonce, HasHandover: true}, func() { b.runningCount-- })
	}
}

// recordWaivedHandover makes restores and recoveries refuse a bucket that has returned after it was declared lost.
// A failure is expected, so it is not reported and pauses no upload.
func (c *coordinator) recordWaivedHandover(own *archive.Archive) {
	c.isRecordingHandover = true
	location := c.config.Metadata.GetArchiveLocation()
	finish := func() { c.isRecordingHandover, c.nextHandoverAt = false, c.config.Loop.Now()+c.config.Interval }
	var err error
	c.config.Loop.Go(func() {
		var previous *archive.Archive
		if previous, err = c.openLocation(own, location.Previous); err == nil {
			err = previous.RecordHandover(location)
		}
	}, func() {
		if err != nil {
			finish()
			return
		}
		c.updateLocation(&metadatapb.UpdateArchiveLocation{Nonce: location.Nonce, HasHandover: true}, finish)
	})
}

// copyNextName takes the last name, so that pendingNames has the entries of only a few directories.
func (c *coordinator) copyNextName(b *bucketCopy) {
	lastIndex := len(b.pendingNames) - 1
	name := b.pendingNames[lastIndex]
	b.pendingNames = b.pendingNames[:lastIndex]
	var nextNames []string
	c.runCopyStep(b, func() (err error) {
		nextNames, err = b.target.CopyFrom(b.source, name)
		return err
	}, func(err error) {
		if err != nil {
			nextNames = []string{name}
		}
		b.pendingNames = append(b.pendingNames, nextNames...)
	})
}

func (c *coordinator) runCopyStep(b *bucketCopy, work func() error, done func(error)) {
	b.runningCount++
	var err error
	c.runVersionedJob(0, func() { err = work() }, func() { // The earlier bucket can have any deleted tenant.
		if b.runningCount--; err != nil {
			b.err, b.retryAt = err, c.config.Loop.Now()+c.config.Interval/scansPerInterval
		}
		done(err)
		c.advanceCopy()
	})
}

// describeHandover returns an error that tells the operator what the archive waits for, or nil without a handover.
func (s *Service) describeHandover() error {
	location, cause := s.config.Metadata.GetArchiveLocation(), s.handover.err
	if s.awaitsFormatVersion() {
		return errors.New("its --archive-url is new, and a move of the archive needs format version 4: " +
			"give it the earlier URL, or finish the upgrade and remove the nodes that are lost")
	} else if !location.GetAwaitsHandover() {
		return nil
	}
	for _, g := range s.groups {
		if c := g.coordinator; c != nil && c.bucketCopy != nil && c.bucketCopy.location.Nonce == location.Nonce {
			cause = errors.Join(cause, c.bucketCopy.err)
		}
	}
	return errors.Join(fmt.Errorf("uploads wait until the earlier bucket has recorded the move to %s, and its objects are copied. "+
		"If the metadata leader cannot access both buckets, run one node with the earlier --archive-url, and then copy the bucket again. "+
		"If the earlier bucket is lost, run 'fairlog archive finish-move --old-bucket-lost'", location.Url), cause)
}
