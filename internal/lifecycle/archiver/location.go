package archiver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A copy of the bucket has the marker too, so nodes with different URLs could split the chains between the two.
// A node with a new URL therefore stores an object and names it in the metadata before it uploads a log, and every node
// uses only a bucket that has this object. A node with the earlier URL records the change in its bucket, for recoveries.
// From format version 4 the new bucket is used only after that record: see handover.go.
//
// The copy can lack what was uploaded after it had been made. So a log from before the change counts as archived only
// once it has a new segment, which has the content of its packs and follows a verified chain. The nonce of that segment
// and of the later ones starts as that of the location does.

const locationNonceMask = archive.LocationNonceMask

// intervalsPerChangeCheck is the period of detectLostChange, in units of Options.Interval.
const intervalsPerChangeCheck = 4

// lacksLocation reports whether the uploads of log may be only in a bucket that the cluster has left.
func (s *Service) lacksLocation(log *groupstate.Log) bool {
	location, state := s.config.Metadata.GetArchiveLocation(), log.GetArchive()
	return log.TenantID < location.GetNextId() && state.Uploaded != groupstate.Progress{} &&
		(state.Head.Nonce^location.Nonce)&locationNonceMask != 0
}

// needsFirstSegment reports whether t's log precedes the location, and has changes but no upload. Its segment is due
// before its pack, after which lacksLocation would hold.
func (s *Service) needsFirstSegment(t *tracker) bool {
	return t.log.TenantID < s.config.Metadata.GetArchiveLocation().GetNextId() &&
		t.log.GetArchive().Uploaded == groupstate.Progress{} && t.hasPending(kindSegment)
}

// needsEarlierBucket is lacksLocation for a tenant's current log, and for that of an unfinished restore, which is evicted too.
func (s *Service) needsEarlierBucket(logID uint64, log *groupstate.Log) bool {
	return s.lacksLocation(log) && (s.isCurrentLog(logID, log) || metadata.IsRestoring(s.config.Metadata.GetTenantByLog(logID)))
}

// HasLogAtEarlierLocation reports whether a replica's applied state has a tenant that may need an earlier bucket.
func (s *Service) HasLogAtEarlierLocation(state *groupstate.State) bool {
	if s.config.Metadata.GetArchiveLocation().GetNextId() == 0 {
		return false
	}
	for logID, log := range state.Logs {
		if s.needsEarlierBucket(logID, log) {
			return true
		}
	}
	return false
}

// findUnlistedTenants returns the group's tenants from before the location that have no upload, unless this term has listed them.
func (g *Group) findUnlistedTenants() (tenantIDs []uint64) {
	state := g.service.config.Metadata
	location := state.GetArchiveLocation()
	if location.GetNextId() == 0 || location.FollowsUpgrade {
		return nil
	}
	for _, tenant := range state.ListGroupTenants(g.id) {
		log := g.state.Logs[tenant.LogId]
		// The other log of a move can have uploads.
		isUnarchived := log == nil || log.GetArchive().Uploaded == groupstate.Progress{} &&
			(log.Phase == groupstate.Active || metadata.IsRestoring(tenant))
		mayHaveDroppedLog := tenant.SurvivingVersion != 0 // By a move that a recovery has lost.
		if isUnarchived && !mayHaveDroppedLog && tenant.Id < location.NextId && g.listedNonces[tenant.Id] != location.Nonce {
			tenantIDs = append(tenantIDs, tenant.Id)
		}
	}
	return tenantIDs
}

// recordUnarchivedTenants lists in the bucket the group's tenants of which an earlier bucket has nothing. No segment can
// tell a recovery or a restore that. A move or a restore can add such a tenant at any time.
func (g *Group) recordUnarchivedTenants() {
	if g.isListing || len(g.findUnlistedTenants()) == 0 {
		return
	}
	g.isListing = true
	g.term.ConfirmReads(func(failure *fairlogv1.Failure) {
		s, tenantIDs := g.service, g.findUnlistedTenants()
		hasCurrentMetadata := s.config.Metadata.GetVersion() >= g.state.MetadataVersion // Older metadata can name a dropped log.
		if g.isListing = failure == nil && !g.hasEnded && hasCurrentMetadata && s.acceptsLogs(); !g.isListing {
			return
		}
		a, nonce := s.archive, s.verifiedNonce
		s.runJob(func() error { return a.PutGroupCompletion(nonce, g.id, tenantIDs) }, func(err error) {
			if g.isListing = false; err != nil {
				return
			}
			for _, tenantID := range tenantIDs {
				g.listedNonces[tenantID] = nonce
			}
		})
	})
}

// markLocation changes the nonce of the segment with p, if that leaves nothing of its log in an earlier bucket only.
func (u *upload) markLocation(id *groupstate.SegmentID, p *part) {
	log, check := p.tracker.log, u.updateLocationCheck(p.tracker)
	isComplete := check == nil || check.verification.IsComplete(&p.log) && p.progress.Includes(log.GetArchive().Uploaded)
	if isComplete && u.config.Metadata.GetArchiveLocation().GetNextId() != 0 {
		id.Nonce = id.Nonce&^locationNonceMask | u.locationNonce&locationNonceMask
	}
}

// probeArchive sets isAvailable if the bucket has the archive and its current location.
func (s *Service) probeArchive(probed *archive.Archive) {
	s.isProbing = true
	location, recordedNonce := s.config.Metadata.GetArchiveLocation(), s.recordedNonce
	nonce := location.GetNonce()
	// In the new bucket, the record supersedes that of a change which a recovery of the metadata has lost.
	isOwnChange := location.GetNextId() != 0 && !location.FollowsUpgrade && s.hasURLOf(location)
	needsComparison := nonce != 0 && s.announcedLocation != nil && !s.hasURLOf(location) && s.comparedNonce != nonce
	var isRecreated bool
	finishProbe := func(isSameBucket bool, err error) {
		if isBucketFailure(err) {
			s.nextProbeAt = s.config.Loop.Now() + s.config.Interval/scansPerInterval
		}
		if err == nil {
			s.comparedNonce = nonce
		}
		if errors.Is(err, archive.ErrLocationMissing) || err == nil && !isSameBucket {
			s.announcedLocation = nil // If a copy brings the object, the use of this bucket is another change.
		}
		if isRecreated && s.hasURLOf(location) { // At a new location, restores refuse each tenant until its leader has verified it.
			s.supersededNonce = nonce
		}
		isCurrent := probed == s.getArchive()
		s.isProbing, s.isAvailable, s.verifiedNonce, s.missingArchiveID = false, err == nil && isCurrent, nonce, ""
		if errors.Is(err, objectstore.ErrMarkerMissing) {
			s.missingArchiveID = probed.GetID()
		}
		s.startUploads()
	}
	s.runJob(func() error {
		if err := probed.CheckCreated(); err != nil || nonce == 0 {
			return err
		}
		err := probed.CheckOriginalLocation(nonce)
		if isRecreated = errors.Is(err, archive.ErrLocationRecreated); isRecreated {
			err = nil
		}
		needsRecord := errors.Is(err, archive.ErrLocationMissing) || err == nil && isOwnChange
		if needsRecord && recordedNonce != nonce {
			if putErr := probed.PutURLChange(location); putErr != nil && err != nil {
				return fmt.Errorf("%w. This node cannot record the change: %s", err, putErr.Error())
			} else if putErr != nil { // A restore must find the record before any upload.
				return putErr
			}
			recordedNonce = nonce
		}
		return err
	}, func(err error) {
		if s.recordedNonce = recordedNonce; err == nil && needsComparison {
			s.compareBuckets(probed, location, finishProbe)
		} else {
			finishProbe(true, err)
		}
	})
}

func (s *Service) recordOwnLocation() {
	if location := s.config.Metadata.GetArchiveLocation(); s.hasURLOf(location) {
		s.announcedLocation = location
	} else if location.GetNextId() <= s.announcedLocation.GetNextId() { // A recovery of the metadata has lost the announcement.
		s.announcedLocation = nil
	}
}

func (s *Service) needsLocation() bool {
	s.recordOwnLocation()
	isSuperseded := s.supersededNonce != 0 && s.supersededNonce == s.config.Metadata.GetArchiveLocation().GetNonce()
	return (s.announcedLocation == nil || isSuperseded) && s.config.Metadata.HasFormatVersion(metadata.MinFormatVersion)
}

// detectLostChange sets supersededNonce if a copy has brought a later location, which a recovery of the metadata has lost.
// A restore refuses the bucket until another location follows that one. It sets abandonmentErr if that location is in
// another bucket, as after the move of a copy of the cluster.
func (c *coordinator) detectLostChange(now time.Duration, a *archive.Archive) {
	c.nextChangeCheckAt = now + intervalsPerChangeCheck*c.config.Interval
	state, hasLaterChange := c.config.Metadata, false
	location, abandonmentName := state.GetArchiveLocation(), ""
	c.runJob(func() (err error) {
		hasLaterChange, abandonmentName, err = a.FindUnconfirmedSuccessor(location)
		return err
	}, func(err error) {
		if err == nil && abandonmentName == "" {
			c.abandonmentErr = nil
		}
		if err != nil || !hasLaterChange && abandonmentName == "" || c.group.hasEnded {
			return
		}
		// A change is recorded after its commit, so a confirmed leader knows it unless it is lost.
		c.group.term.ConfirmReads(func(failure *fairlogv1.Failure) {
			isRecovering := func(group *metadatapb.Group) bool { return group.GetRecovery() != nil } // It needs the record as evidence.
			switch {
			case failure != nil || slices.ContainsFunc(state.GetGroups(), isRecovering):
			case hasLaterChange:
				c.supersededNonce = location.GetNonce()
			case location.GetNonce() == state.GetArchiveLocation().GetNonce():
				c.abandonmentErr = fmt.Errorf("restores and recoveries refuse this bucket, because it records a move that this cluster does not know: "+
					"if a copy of the cluster has stored %s, delete that object", abandonmentName)
			}
		})
	})
}

func (s *Service) announceLocation(a *archive.Archive) {
	s.isAnnouncing = true
	request := &metadatapb.StartArchive{ArchiveId: a.GetID(), ReplacedLocationNonce: s.verifiedNonce}
	urlHash := xxhash.Sum64String(s.config.URL)
	// A repeated attempt stores the same object, and another node with this URL stores another.
	nonceInput := codec.AppendUvarints(nil, s.verifiedNonce, urlHash, uint64(s.config.NodeID))
	if s.verifiedNonce != 0 { // A recovery of the metadata can have lost the same change, whose evidence is outdated.
		if s.locationSalt == 0 {
			s.locationSalt = s.config.Random.Uint64()
		}
		nonceInput = codec.AppendUvarints(nonceInput, s.locationSalt, s.config.Metadata.GetTerm())
	}
	request.Location = &metadatapb.ArchiveLocation{UrlHash: urlHash, Nonce: xxhash.Sum64(nonceInput) | 1, Url: s.config.URL}
	replaced := s.config.Metadata.GetArchiveLocation()
	isUpgrade := s.verifiedNonce == 0 && replaced != nil
	s.runJob(func() (err error) {
		if request.Location.NextId, err = a.FindLaterNextID(replaced); err != nil {
			return err
		}
		if replaced.GetNonce() != 0 { // A move from a lost bucket has no later step that syncs the operator's copy.
			if err := a.SyncCopiedObjects(); err != nil {
				return err
			}
		}
		if err := a.PutLocation(request.Location.Nonce); err != nil || !isUpgrade {
			return err
		}
		return a.PutCompletion(request.Location.Nonce) // No earlier bucket is known, so no recovery waits for its copy.
	}, func(err error) {
		if s.isAnnouncing = err == nil; s.isAnnouncing {
			s.announceArchive(request, func() {
				s.isAnnouncing = false
				s.recordOwnLocation() // Another node can replace it before this one's next probe has ended.
			})
		}
	})
}

// announceArchive records in the metadata that this node's bucket has the archive of request.
func (s *Service) announceArchive(request *metadatapb.StartArchive, done func()) {
	request.NodeId = s.config.NodeID
	start := &metadatapb.Command_StartArchive{StartArchive: request}
	s.config.Host.ProposeMetadata(&metadatapb.Command{Operation: start}, func(*fairlogv1.Failure) { done() })
}
