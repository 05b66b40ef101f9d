package archive

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A confirmation shows that the bucket has a segment now, durably and with an intact manifest. It uses no cached manifest.

// loadDurableSegment syncs the segment, which an operator can have copied into the bucket.
func (a *Archive) loadDurableSegment(name string) (segment, error) {
	s, err := a.loadSegment(name)
	if err != nil {
		return segment{}, err
	}
	return s, a.bucket.Sync(a.root + name)
}

// ConfirmSegment confirms the segment of link.
func (c LogChain) ConfirmSegment(link *archivepb.Link) error {
	_, err := c.Archive.withoutCachedManifests().loadDurableSegment(c.getChain().getName(getSegmentID(link)))
	return err
}

// Confirmation is the result of a check of a chain.
type Confirmation struct {
	// LocalLinks starts with the first segment that has appends which the replicas store. Only that one is confirmed.
	LocalLinks []*archivepb.Link
	// RecordedGap is the gap in the head's manifest, or nil.
	RecordedGap *archivepb.SequenceRange
	// MayLackKeys is set if a segment of the ranges is from before format version 3, and no export of all keys has
	// followed. That release could omit the keys that a restore had imported.
	MayLackKeys bool
}

// ConfirmChain confirms the head, the first segment with appends that the replicas store, and the needed segments in
// each of ranges. It returns a *GapError for the first of them that is missing.
func (c LogChain) ConfirmChain(ranges ...*archivepb.SequenceRange) (result Confirmation, err error) {
	c.Archive = c.Archive.withoutCachedManifests()
	head, err := c.findSegment(func(*archivepb.Link) bool { return false })
	if err != nil {
		return result, err
	}
	result.RecordedGap = head.gap
	if offset := c.Log.GetLocalStart().Offset; offset < head.EndOffset {
		first, err := c.confirmFirst(func(link *archivepb.Link) bool { return link.End.GetOffset() > offset })
		if err != nil {
			return result, err
		}
		result.LocalLinks = first.listNextLinks()
	}
	for _, sequences := range slices.DeleteFunc(slices.Clone(ranges), func(r *archivepb.SequenceRange) bool { return r == nil }) {
		for sequence := sequences.First; sequence <= min(sequences.Last, head.getLink().Sequence); {
			found, err := c.confirmFirst(func(link *archivepb.Link) bool { return link.Sequence >= sequence && isNeeded(link, c.Log) })
			if err != nil {
				return result, c.extendGap(err)
			}
			result.MayLackKeys = result.MayLackKeys || found.PreviousKeyTime == nil && head.firstSequence == 0
			sequence = found.getLink().Sequence + 1
		}
	}
	return result, nil
}

// extendGap adds the missing segments that directly follow those of err, so that a trim to its end offset succeeds.
func (c LogChain) extendGap(err error) error {
	gap, isGap := errors.AsType[*GapError](err)
	for isGap && gap.PlanBypass() != nil { // One export of the keys then replaces all consecutive ones without appends.
		_, nextErr := c.findSegment(func(link *archivepb.Link) bool { return link.Sequence > gap.last.Sequence })
		next, _ := errors.AsType[*GapError](nextErr)
		if next == nil || next.EndOffset != gap.EndOffset || next.last.Sequence <= gap.last.Sequence {
			return err
		}
		gap.last = next.last
	}
	for isGap {
		_, nextErr := c.findSegment(func(link *archivepb.Link) bool { return link.End.GetOffset() > gap.EndOffset })
		next, _ := errors.AsType[*GapError](nextErr)
		if isGap = next != nil && next.StartOffset <= gap.EndOffset && next.EndOffset > gap.EndOffset; isGap {
			gap.EndOffset, gap.last = next.EndOffset, next.last
		}
	}
	return err
}

// FindUnlistedRanges lists one page of the tenant's segments above the base name after, and returns those of the chain
// that it lacks, oldest first. It compares whole names, because an upload that no entry names can have the sequence number
// of a missing segment. nextAfter is "" after the last page.
func (c LogChain) FindUnlistedRanges(after string) (ranges []*archivepb.SequenceRange, nextAfter string, err error) {
	names, err := c.Archive.bucket.List(c.Archive.root+getTenantDirectory(c.Log.TenantID), after, objectstore.MaxPageSize)
	if err != nil {
		return nil, "", err
	}
	if len(names) == objectstore.MaxPageSize {
		nextAfter = names[len(names)-1]
	}
	addRange := func(link *archivepb.Link) {
		ranges = slices.Insert(ranges, 0, &archivepb.SequenceRange{First: link.Sequence, Last: link.Sequence})
	}
	c.Archive = c.Archive.withoutCachedManifests()
	s := c.newSearch(func(link *archivepb.Link) bool {
		return getSegmentBaseName(getSegmentID(link)) <= after && isNeeded(link, c.Log)
	})
	if _, err = c.getChain().followLinks(s); err == nil {
		for link, linkErr := range c.getChain().iterateLinks(*s) {
			if err = linkErr; err != nil || !isNeeded(link, c.Log) {
				break
			}
			name := getSegmentBaseName(getSegmentID(link))
			if nextAfter != "" && name > nextAfter {
				break
			}
			if _, isListed := slices.BinarySearch(names, name); !isListed && name > after {
				addRange(link)
			}
		}
	} else if errors.Is(err, objectstore.ErrNotFound) {
		addRange(s.link)
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, ErrCorrupt) { // An error would stop the log's evictions.
		err = nil
	}
	return ranges, nextAfter, err
}

func (c LogChain) confirmFirst(isReached func(*archivepb.Link) bool) (segment, error) {
	found, err := c.findSegment(isReached)
	if err != nil {
		return segment{}, err
	}
	return found, c.Archive.bucket.Sync(c.Archive.root + found.ObjectName)
}
