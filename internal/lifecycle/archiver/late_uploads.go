package archiver

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// An upload on a slow link has no deadline, so the last erasure of a tenant begins only after each node has reported
// that its jobs from before the deletion have ended. To end them, a node cancels a slow upload of a deleted tenant. It also
// cancels one whose leadership has ended, because an isolated node learns of neither a deletion nor its own removal.
// See journal/bugs/upload-arrives-after-erase-time.md.

// GetSettledVersion returns a metadata version such that no running or later job stores records of a tenant that was
// deleted up to it. A node returns it in each response to PING, and confirms no later deletion. The first
// shard's Service covers all shards.
func (s *Service) GetSettledVersion() uint64 {
	version := s.config.Metadata.GetVersion()
	if len(s.jobVersions) > 0 {
		version = slices.Min(s.jobVersions)
	}
	if len(s.others) > 0 {
		return min(version, s.othersSettledVersion)
	}
	return version
}

// runVersionedJob runs work that stores no records of a tenant that was deleted up to the metadata version.
func (s *Service) runVersionedJob(version uint64, work, done func()) {
	s.jobVersions = append(s.jobVersions, version)
	s.config.Loop.Go(work, func() {
		index := slices.Index(s.jobVersions, version)
		s.jobVersions = slices.Delete(s.jobVersions, index, index+1)
		done()
	})
}

// findDroppedVersion returns the metadata version up to which the groups have dropped the logs of the deleted tenants.
func (c *coordinator) findDroppedVersion() uint64 {
	for _, deletion := range c.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if c.config.Metadata.GetTombstone(deletion.Name).GetTenantId() == deletion.TenantId {
			return deletion.Version - 1
		}
	}
	return c.config.Metadata.GetVersion()
}

// peerJobs is what the coordinator knows of another node's jobs.
type peerJobs struct {
	settledVersion uint64 // 0 if the node runs a program of format version 3.
	isCalling      bool
}

// findSettledVersion returns the lowest GetSettledVersion of all nodes, as far as it is known. It calls the nodes that
// an erasure waits for. A response counts only for the logs that were dropped before the call, because a node that
// restarts on older metadata can upload any other.
func (c *coordinator) findSettledVersion() uint64 {
	state, version, droppedVersion := c.config.Metadata, c.GetSettledVersion(), c.findDroppedVersion()
	for _, node := range state.GetNodes() {
		unerased := state.ListUnerased(node.Id)
		if state.GetArchiveLocation().GetPrevious() != nil { // It can have begun to copy the earlier bucket after its confirmation.
			unerased = state.ListUnerased(metadata.ArchiveNodeID)
		}
		if len(unerased) == 0 || node.Id == c.config.NodeID || !metadata.IsRegistered(node) {
			continue
		}
		if c.peerJobs[node.Id] == nil {
			c.peerJobs[node.Id] = new(peerJobs)
		}
		peer := c.peerJobs[node.Id]
		version = min(version, max(unerased[0].Version-1, peer.settledVersion))
		if !peer.isCalling && peer.settledVersion < min(unerased[len(unerased)-1].Version, droppedVersion) {
			peer.isCalling = true
			c.config.Host.CallPeer(node.Id, &peerpb.Request{Method: peerpb.Request_PING}, c.config.Interval, func(response *peerpb.Response) {
				peer.isCalling, peer.settledVersion = false, max(peer.settledVersion, min(response.Version, droppedVersion))
			})
		}
	}
	return version
}

// putJob is a running job that stores records of tenants.
type putJob struct {
	group       *Group
	tenantIDs   []uint64
	nextCheckAt time.Duration
}

// runPutJob is runJob for work that stores records of tenantIDs.
func (s *Service) runPutJob(g *Group, tenantIDs []uint64, work func() error, done func(error)) {
	job := &putJob{group: g, tenantIDs: tenantIDs, nextCheckAt: s.config.Loop.Now() + erasureDelayIntervals/2*s.config.Interval}
	s.uploads.putJobs = append(s.uploads.putJobs, job)
	s.runJob(work, func(err error) {
		s.uploads.putJobs = slices.DeleteFunc(s.uploads.putJobs, func(other *putJob) bool { return other == job })
		done(err)
	})
}

func (s *Service) cancelLateUploads(now time.Duration) {
	for _, job := range s.uploads.putJobs {
		if now < job.nextCheckAt {
			continue
		}
		job.nextCheckAt = now + s.config.Interval
		isDeleted := func(tenantID uint64) bool { return s.config.Metadata.GetTenant(tenantID) == nil }
		if job.group.hasEnded || slices.ContainsFunc(job.tenantIDs, isDeleted) {
			s.config.Bucket.CancelPuts()
		}
	}
}
