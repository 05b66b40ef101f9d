package archive

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// FindChainedLog returns the log that the segments of tenant make, with all of its appends evicted, or nil if the
// tenant has no segment. It verifies the head, which no committed entry may have named. The chain has every append
// that was committed before the log's Archive.Uploaded.KeyTime.
func (a *Archive) FindChainedLog(tenant *metadatapb.Tenant) (*groupstate.Log, error) {
	heads, err := a.findHeads(tenant)
	if len(heads) == 0 {
		return nil, err
	}
	head := heads[len(heads)-1]
	if err := a.verifyBlocks(head); err != nil {
		return nil, err
	}
	var merged History
	for _, candidate := range heads { // Segments can have expired by the trim and the key horizon of any of them.
		merged.includePart(candidate.Part, true)
	}
	log, link := merged.Log, head.getLink()
	log.TenantID = tenant.Id
	end := DecodeBoundary(link.End)
	log.EndOffset, log.EndByte, log.LastTime = end.Offset, end.Byte, max(log.LastTime, link.LastTime)
	progress := groupstate.Progress{End: end} // The next upload exports the keys again.
	log.Archive = &groupstate.Archive{Head: getSegmentID(link), Chained: progress, Uploaded: progress, LocalStart: end}
	log.Archive.Uploaded.KeyTime = head.getCompleteTime(tenant)
	return &log, nil
}

// ChainCondition is what has become of the segments that a replica's state names.
type ChainCondition int

// The conditions. The last two follow changes that the replica has missed.
const (
	ChainIntact  ChainCondition = iota
	ChainExpired                // Some of the segments have been deleted or redacted, which a later trim permits.
	ChainErased                 // The tenant has been deleted.
)

// InspectChain looks for the last segment of log's chain, and the first one that log needs.
func (a *Archive) InspectChain(log *groupstate.Log) (ChainCondition, error) {
	chain, hasStart := Chain{Archive: a.withoutCachedManifests(), TenantID: log.TenantID, Head: log.Archive.Head}, true
	var first segment
	firstNeeded, err := chain.findFirstNeeded(log)
	if err == nil {
		first, err = chain.findSegment(func(link *archivepb.Link) bool { return link.End.GetOffset() > log.Start.Offset })
	}
	if err == nil {
		hasStart, err = a.hasOffset(first, log.Start.Offset)
	}
	if err == nil && hasStart {
		err = chain.checkNoDeletionBegan(firstNeeded, log)
	}
	if err == nil && !hasStart {
		return ChainExpired, nil
	} else if errors.Is(err, ErrCorrupt) { // Nothing else has the evicted appends, and a repaired object is readable again.
		return ChainIntact, nil
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return ChainIntact, err
	}
	isDeleted, err := a.IsMarkedDeleted(log.TenantID)
	if isDeleted {
		return ChainErased, nil
	}
	return ChainExpired, err
}

// checkNoDeletionBegan returns objectstore.ErrNotFound if a segment after first is missing. An interrupted deletion can
// leave any of the expired segments, so the existence of first proves nothing if a later segment lets it expire.
func (c Chain) checkNoDeletionBegan(first segment, log *groupstate.Log) error {
	newest, err := c.Archive.findNewestSegments(c.TenantID, "", func(segment) bool { return true })
	if err != nil || !slices.ContainsFunc(newest, func(s segment) bool { return !isNeeded(first.getLink(), s.DecodeLog()) }) {
		return err
	}
	return c.CheckComplete(log)
}

// SegmentKeys has the keys of one segment.
type SegmentKeys struct {
	Sequence uint64
	Appends  []record.Append
	Pages    [][]byte // The keys that Appends do not imply.
}

// SegmentQuery selects the first unexpired segment of a chain that follows AfterSequence and reaches Offset, or else the head.
type SegmentQuery struct {
	Offset, AfterSequence uint64
	// KnownSegment is skipped. Its sequence number must not exceed AfterSequence + 1.
	KnownSegment groupstate.SegmentID
	OmitsAppends bool
}

// ReadSegmentKeys reads the segment of log's chain that query selects, without the fences that a recovery of tenant has lost.
func (a *Archive) ReadSegmentKeys(tenant *metadatapb.Tenant, log *groupstate.Log, query SegmentQuery) (SegmentKeys, error) {
	chain := Chain{Archive: a, TenantID: log.TenantID, Head: log.Archive.Head}
	found, err := chain.findSegment(func(link *archivepb.Link) bool {
		isNew := link.Sequence > query.AfterSequence && getSegmentID(link) != query.KnownSegment
		return isNew && link.End.GetOffset() >= query.Offset && isNeeded(link, log)
	})
	if err != nil {
		return SegmentKeys{}, err
	}
	return a.readKeys(tenant, found, query.OmitsAppends)
}

func (a *Archive) readKeys(tenant *metadatapb.Tenant, s segment, omitsAppends bool) (SegmentKeys, error) {
	keys, keyBlocks, appendBlocks := SegmentKeys{Sequence: s.getLink().Sequence}, s.listBlocks(s.KeyBlocks), s.ListAppendBlocks()
	if omitsAppends {
		appendBlocks = nil
	}
	if err := a.checkReadLimit(slices.Concat(keyBlocks, appendBlocks)...); err != nil {
		return SegmentKeys{}, err
	}
	for _, block := range keyBlocks {
		block.lostFenceTime = metadata.GetLostFenceTime(tenant, s.LogEpoch)
		page, err := a.ReadKeyPage(block)
		if err != nil {
			return SegmentKeys{}, err
		}
		if page != nil {
			keys.Pages = append(keys.Pages, page)
		}
	}
	for _, block := range appendBlocks {
		_, appends, err := a.ReadAppends(block)
		if err != nil {
			return SegmentKeys{}, err
		}
		keys.Appends = append(keys.Appends, appends...)
	}
	return keys, nil
}
