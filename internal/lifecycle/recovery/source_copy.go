package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// MayNeedSource reports whether a recovery of the group of tenant can need its earlier log logID. state is the node's
// applied state of that group.
func MayNeedSource(tenant *metadatapb.Tenant, state *groupstate.State, logID uint64) bool {
	if logID == tenant.LogId { // The metadata has lost the command that ended the log.
		return tenant.SurvivingVersion != 0
	}
	current := state.Logs[tenant.LogId]
	return logID < tenant.LogId && isInCurrentEpoch(tenant, logID) && (current == nil || current.Phase == groupstate.Importing)
}

// IsEarlierLog reports whether the current log of tenant continues a node's copy of its complete log logID, whose
// DetachedLog has metadataVersion. A node that was down can have discarded records of the log in which an epoch began.
func IsEarlierLog(tenant *metadatapb.Tenant, logID, metadataVersion uint64) bool {
	epochs := listRecoveryEpochs(tenant)
	if logID >= tenant.LogId || len(epochs) == 0 {
		return logID < tenant.LogId
	}
	epoch := epochs[len(epochs)-1]
	return logID > epoch.Id || logID == epoch.LogId && epoch.MetadataVersion != 0 && metadataVersion >= epoch.MetadataVersion
}

// hasEarlierLog reports whether tenant has moved in its current epoch. The ID of its first log follows its own.
func hasEarlierLog(tenant *metadatapb.Tenant) bool {
	if len(tenant.Epochs) == 0 {
		return tenant.LogId != tenant.Id+1
	}
	return tenant.LogId != tenant.Epochs[len(tenant.Epochs)-1].LogId
}

// SourceCopy fills the logs of a dissolved replica from the sources of finished moves that any node still stores. It
// can be repeated after an error or a crash, and precedes the TargetCopy.
type SourceCopy struct {
	Indexes *groupstate.Indexes
	State   *groupstate.State
	Copies  *logcopy.Group
	// Tenants are those whose current log is in the group.
	Tenants []*metadatapb.Tenant
	// ListSources returns the node's logs that are in no group which it rebuilds.
	ListSources func() groupstate.RetainedLogs
	// FindSource returns the shard that stores one of those logs, and whether the log is retained.
	FindSource func(logID uint64) (shard *storage.Shard, isRetained bool)
	// CommittedOffsets is the result of MapCommittedOffsets. Run raises its values.
	CommittedOffsets map[uint64]uint64
}

type sourceChoice struct {
	tenant *metadatapb.Tenant
	logID  uint64
	log    *groupstate.DetachedLog
	remote *logcopy.Copy     // Nil if this node stores the log.
	start  logstore.Boundary // The latest trim of all sources.
	// The records below confirmedOffset are known to be the tenant's, and those below endOffset can be.
	confirmedOffset, endOffset uint64
}

func newSourceChoice(tenant *metadatapb.Tenant, logID uint64, log *groupstate.DetachedLog, endOffset uint64) sourceChoice {
	confirmedOffset := endOffset - log.UnconfirmedCount
	if logID != tenant.LogId && !IsEarlierLog(tenant, logID, log.MetadataVersion) { // It can precede the epoch that began in it.
		confirmedOffset = min(confirmedOffset, tenant.Epochs[len(tenant.Epochs)-1].StartOffset)
	}
	return sourceChoice{tenant: tenant, logID: logID, log: log, confirmedOffset: confirmedOffset, endOffset: endOffset}
}

func (s sourceChoice) compareOffsets(other sourceChoice) int {
	return cmp.Or(cmp.Compare(s.confirmedOffset, other.confirmedOffset), cmp.Compare(s.endOffset, other.endOffset))
}

// isLater orders sources with equal offsets.
func (s sourceChoice) isLater(other sourceChoice) bool {
	return other.log == nil || s.log.LastTime > other.log.LastTime ||
		s.log.LastTime == other.log.LastTime && s.log.Phase == groupstate.Sealed && (other.log.Phase != groupstate.Sealed || s.logID > other.logID)
}

// chooseSources returns the source of each tenant with the most confirmed records, unless the current log is longer.
func (c *SourceCopy) chooseSources(remoteSources map[uint64][]logcopy.RemoteSource) (choices []sourceChoice) {
	sources, logIDsByTenant := c.ListSources(), map[uint64][]uint64{}
	for _, logID := range sources.ListIDs() {
		logIDsByTenant[sources[logID].TenantID] = append(logIDsByTenant[sources[logID].TenantID], logID)
	}
	for _, tenant := range c.Tenants {
		var choice sourceChoice
		currentEnd := c.Indexes.Logs.GetEndOffset(tenant.LogId)
		for _, logID := range logIDsByTenant[tenant.Id] {
			if sources[logID].Phase == groupstate.Importing || !MayNeedSource(tenant, c.State, logID) {
				continue
			}
			if local := newSourceChoice(tenant, logID, sources[logID], c.getSourceEnd(logID)); local.endOffset >= currentEnd && local.compareOffsets(choice) >= 0 {
				choice = local
				choice.start = local.log.Start
			}
		}
		start := choice.start
		for _, source := range remoteSources[tenant.Id] {
			remote := newSourceChoice(tenant, source.LogID, source.Log, source.Log.EndOffset)
			remote.remote, start = &source.Copy, groupstate.SelectLater(start, source.Log.Start)
			order := remote.compareOffsets(choice)
			if (order > 0 || order == 0 && remote.isLater(choice)) && remote.endOffset >= currentEnd && MayNeedSource(tenant, c.State, source.LogID) {
				choice = remote
			}
		}
		if choice.start = start; choice.log != nil {
			choices = append(choices, choice)
		}
	}
	return choices
}

func (c *SourceCopy) getSourceEnd(logID uint64) uint64 {
	shard, _ := c.FindSource(logID)
	return shard.Logs.GetEndOffset(logID)
}

// ListCommittedEnds returns the offsets up to which Run would fill the tenants' current logs with confirmed records.
func (c *SourceCopy) ListCommittedEnds() (ends []*metadatapb.LogEnd) {
	for _, choice := range c.chooseSources(nil) {
		ends = append(ends, &metadatapb.LogEnd{LogId: choice.tenant.LogId, Offset: choice.confirmedOffset})
	}
	return ends
}

// Run calls done on the event loop.
func (c *SourceCopy) Run(done func(error)) {
	c.findRemoteSources(func(sources map[uint64][]logcopy.RemoteSource, err error) {
		if err != nil {
			done(err)
		} else {
			c.copySources(c.chooseSources(sources), done)
		}
	})
}

// findRemoteSources asks the other nodes only if the current log of a moved tenant is incomplete. It raises the committed
// offsets of those logs by the records that their sources have too.
func (c *SourceCopy) findRemoteSources(done func(map[uint64][]logcopy.RemoteSource, error)) {
	tenants := slices.DeleteFunc(slices.Clone(c.Tenants), func(tenant *metadatapb.Tenant) bool {
		log := c.State.Logs[tenant.LogId]
		return !hasEarlierLog(tenant) || metadata.IsRestoring(tenant) || log != nil && log.Phase != groupstate.Importing
	})
	if len(tenants) == 0 {
		done(nil, nil)
		return
	}
	c.Copies.ListRemoteSources(func(sources map[uint64][]logcopy.RemoteSource, failedNodeIDs []uint32) {
		earlierLogs := map[uint64][]logcopy.RemoteSource{}
		for _, tenant := range tenants {
			for _, source := range sources[tenant.Id] {
				if IsEarlierLog(tenant, source.LogID, source.Log.MetadataVersion) {
					earlierLogs[tenant.Id] = append(earlierLogs[tenant.Id], source)
					commonOffset := min(source.Log.EndOffset-source.Log.UnconfirmedCount, c.Indexes.Logs.GetEndOffset(tenant.LogId))
					c.CommittedOffsets[tenant.LogId] = max(c.CommittedOffsets[tenant.LogId], commonOffset)
				}
			}
		}
		done(earlierLogs, c.checkFailedNodes(tenants, earlierLogs, failedNodeIDs))
	})
}

// checkFailedNodes returns an error if one of failedNodeIDs can have more of a tenant's log than this node and remoteSources.
// Their silence proves nothing: they can be paused, or this node partitioned.
func (c *SourceCopy) checkFailedNodes(tenants []*metadatapb.Tenant, remoteSources map[uint64][]logcopy.RemoteSource, failedNodeIDs []uint32) error {
	if len(failedNodeIDs) == 0 {
		return nil
	}
	hasSealedSource := map[uint64]bool{}
	for _, choice := range c.chooseSources(remoteSources) {
		isLastSource := choice.logID == choice.tenant.SourceLogId || choice.logID == choice.tenant.LogId
		hasSealedSource[choice.tenant.Id] = isLastSource && choice.log.Phase == groupstate.Sealed && choice.confirmedOffset == choice.endOffset
	}
	isAnyRunning := slices.ContainsFunc(failedNodeIDs, c.Copies.Host.IsNodeInContact)
	for _, tenant := range tenants {
		log := c.State.Logs[tenant.LogId]
		mayLackRecords := (log == nil || log.Phase == groupstate.Importing) && !hasSealedSource[tenant.Id]
		if mayLackRecords || isAnyRunning && len(remoteSources[tenant.Id]) == 0 {
			return fmt.Errorf("nodes %v do not answer, and can have the source of the move of tenant %q: start or repair them or, if their disks "+
				"are lost, recover their other groups, start them on empty directories or remove them", failedNodeIDs, tenant.Name)
		}
	}
	return nil
}

func (c *SourceCopy) copySources(choices []sourceChoice, done func(error)) {
	if len(choices) == 0 {
		done(nil)
		return
	}
	next := func(err error) {
		if err != nil {
			done(err)
		} else {
			c.copySources(choices[1:], done)
		}
	}
	c.verifyContinuation(choices[0], func(continuesLog bool, err error) {
		if continuesLog && err == nil {
			c.copySource(choices[0], next)
		} else {
			next(err)
		}
	})
}

// verifyContinuation passes done whether the current log is a prefix of source, whose unconfirmed records it can contradict.
func (c *SourceCopy) verifyContinuation(source sourceChoice, done func(bool, error)) {
	logID, start := source.tenant.LogId, source.log.GetLocalStart()
	endOffset := c.Indexes.Logs.GetEndOffset(logID)
	verify := func(last *record.Append, err error) {
		if err != nil {
			done(false, fmt.Errorf("compare tenant %q with log %d, the source of its move: %w", source.tenant.Name, source.logID, err))
		} else {
			verifyPrefix(c.Indexes.Logs, logID, last, start, done)
		}
	}
	switch {
	case endOffset <= max(source.confirmedOffset, start.Offset) || source.logID == logID:
		done(true, nil)
	case source.remote != nil:
		c.Copies.FetchAppend(*source.remote, endOffset-1, func(_ *groupstate.Log, last *record.Append, err error) { verify(last, err) })
	default:
		shard, _ := c.FindSource(source.logID)
		readAppend(shard.Logs, source.logID, endOffset-1, verify)
	}
}

func (c *SourceCopy) copySource(source sourceChoice, done func(error)) {
	logID := source.tenant.LogId
	finish := func() {
		current, endOffset := c.State.Logs[logID], c.Indexes.Logs.GetEndOffset(logID)
		if source.log.EndOffset <= endOffset && (current == nil || current.EndOffset <= source.log.EndOffset) {
			c.State.AttachLog(logID, source.log)
			if source.start.Offset <= source.log.EndOffset {
				c.State.Logs[logID].Start = source.start
			}
		}
		c.CommittedOffsets[logID] = max(c.CommittedOffsets[logID], min(endOffset, source.confirmedOffset))
		done(nil)
	}
	if source.remote != nil {
		c.Copies.ExtendLog(logID, *source.remote, func(err error) {
			if err != nil {
				nodeID := metadata.GetNodeID(source.remote.ReplicaID)
				done(fmt.Errorf("copy tenant %q from node %d, which has the source of its move: %w", source.tenant.Name, nodeID, err))
			} else {
				finish()
			}
		})
		return
	}
	if source.logID == logID {
		delete(c.Indexes.Retained, logID)
		finish()
		return
	}
	shard, _ := c.FindSource(source.logID)
	c.Copies.ExtendLogLocally(logID, shard, source.logID, source.endOffset, func(err error) {
		switch {
		case c.ListSources()[source.logID] == nil:
			done(fmt.Errorf("log %d of tenant %q was freed during its copy", source.logID, source.tenant.Name))
		case err != nil && !errors.Is(err, logstore.ErrDamaged): // No replica is left to repair the source.
			c.trimCopiedRecords(source.logID, logID)
			done(fmt.Errorf("copy tenant %q from log %d, the source of its move: %w", source.tenant.Name, source.logID, err))
		default:
			finish()
		}
	})
}

// trimCopiedRecords gives the next attempt the disk space of the records that logID has from a retained source.
// Every checkpoint with the trim has their copies.
func (c *SourceCopy) trimCopiedRecords(sourceLogID, logID uint64) {
	if shard, isRetained := c.FindSource(sourceLogID); isRetained { // Any other source is in the state of a replica.
		shard.Logs.Trim(sourceLogID, c.Indexes.Logs.GetEndOffset(logID))
	}
}
