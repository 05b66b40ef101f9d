package archive

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	tenantsDirectory = "tenants/"
	// A segment links to the last linkFanout segments whose sequence numbers are multiples of each power of linkFanout.
	// So a search reads one manifest for each of those powers.
	linkFanout = 16
	// sequencePrefixBytes is the length of the epoch and the sequence number in a segment's name.
	sequencePrefixBytes = 16 + 1 + 16
)

func getTenantDirectory(tenantID uint64) string {
	return fmt.Sprintf("%s%d/", tenantsDirectory, tenantID)
}

// getSegmentBaseName inverts the numbers, so that a listing starts with the newest segment.
func getSegmentBaseName(id groupstate.SegmentID) string {
	return fmt.Sprintf("%016x-%016x-%d-%016x", ^id.LogEpoch, ^id.Sequence, id.Term, id.Nonce)
}

func newLink(id groupstate.SegmentID, end logstore.Boundary, lastTime int64) *archivepb.Link {
	return &archivepb.Link{LogEpoch: id.LogEpoch, Sequence: id.Sequence, Term: id.Term, Nonce: id.Nonce, End: encodeBoundary(end), LastTime: lastTime}
}

func getSegmentID(link *archivepb.Link) groupstate.SegmentID {
	return groupstate.SegmentID{LogEpoch: link.LogEpoch, Sequence: link.Sequence, Term: link.Term, Nonce: link.Nonce}
}

// Chain is the segments of one tenant, up to Head.
type Chain struct {
	Archive  *Archive
	TenantID uint64
	Head     groupstate.SegmentID
	// Continuation changes what PutSegment stores.
	Continuation Continuation
}

// segment is the manifest of a segment.
type segment struct {
	Part
	links      []*archivepb.Link
	laterLinks []*archivepb.Link // Set by findSegment, from the manifest that led to this one.
	// As in archivepb.Manifest.
	firstSequence uint64
	gap           *archivepb.SequenceRange
	bypasses      []*archivepb.Bypass
}

func (s segment) getLink() *archivepb.Link { return s.links[len(s.links)-1] }

func newSegment(name string, manifest *archivepb.Manifest) segment {
	return segment{
		Part: Part{manifest.Parts[0], name}, links: manifest.Links,
		firstSequence: manifest.FirstSequence, gap: manifest.Gap, bypasses: manifest.Bypasses,
	}
}

// applyBypasses removes the bypassed segments from the links of s. It returns the bypasses for the earlier segments:
// headBypasses, or its own if that is nil.
func (s *segment) applyBypasses(headBypasses []*archivepb.Bypass) []*archivepb.Bypass {
	if headBypasses == nil {
		headBypasses = s.bypasses
	}
	if len(headBypasses) == 0 || len(s.links) == 0 {
		return headBypasses
	}
	links := slices.Clone(s.links) // The manifest is shared through the cache.
	for index := range len(links) - 1 {
		for _, bypass := range headBypasses {
			if sequence := links[index].Sequence; sequence >= bypass.Previous.GetSequence() && sequence <= bypass.LastSequence {
				links[index] = cmp.Or(bypass.Previous, links[index])
			}
		}
	}
	s.links = slices.Compact(links)
	return headBypasses
}

func (a *Archive) readSegmentManifest(name string) (*archivepb.Manifest, error) {
	manifest, err := a.ReadManifest(name)
	if err == nil && (len(manifest.Parts) != 1 || len(manifest.Links) == 0) {
		return nil, newCorruptError(name, "is not a segment")
	}
	return manifest, err
}

func (a *Archive) loadSegment(name string) (segment, error) {
	manifest, isCached := a.manifests.Get(name)
	if !isCached {
		if err := readObjectOrBackup(name, func(name string) (err error) {
			manifest, err = a.readSegmentManifest(name)
			return err
		}); err != nil {
			return segment{}, err
		}
		a.manifests.Add(name, manifest)
	}
	return newSegment(name, manifest), nil
}

func (c Chain) getName(id groupstate.SegmentID) string {
	return getTenantDirectory(c.TenantID) + getSegmentBaseName(id)
}

// findSegment returns the first segment that satisfies isReached, or else the head. isReached is monotonic along the
// chain, and false for the segments that have been deleted.
func (c Chain) findSegment(isReached func(*archivepb.Link) bool) (segment, error) {
	return c.followLinks(&search{link: newLink(c.Head, logstore.Boundary{}, 0), isReached: isReached})
}

// search is the state of findSegment.
type search struct {
	link          *archivepb.Link // Of the segment that is read next, or was read last.
	isReached     func(*archivepb.Link) bool
	firstSequence uint64
	bypasses      []*archivepb.Bypass
}

func (s *search) selectsLink(link *archivepb.Link) bool {
	return link.Sequence >= s.firstSequence && s.isReached(link)
}

func (c Chain) followLinks(s *search) (segment, error) {
	var laterLinks []*archivepb.Link
	for {
		found, err := c.Archive.loadSegment(c.getName(getSegmentID(s.link)))
		s.firstSequence, s.bypasses = max(s.firstSequence, found.firstSequence), found.applyBypasses(s.bypasses)
		index := slices.IndexFunc(found.links, s.selectsLink)
		if index < 0 || found.links[index].Sequence >= s.link.Sequence {
			found.laterLinks = laterLinks
			return found, err
		}
		s.link, laterLinks = found.links[index], found.links[index+1:]
	}
}

// listNextLinks returns the links of s and of the segments that directly follow it, as far as findSegment has seen them.
func (s segment) listNextLinks() []*archivepb.Link {
	links := []*archivepb.Link{s.getLink()}
	for index, link := range s.laterLinks {
		if link.Sequence == s.getLink().Sequence+1+uint64(index) {
			links = append(links, link)
		}
	}
	return links
}

// Location is the result of a search in a chain.
type Location struct {
	// Blocks has the block that was found, and the later ones of its segment.
	Blocks []Block
	// NextOffsets has the first offsets of the next segments, as far as the search has seen them.
	NextOffsets []uint64
}

// FindBlocks finds the first block with an append that limit may not select. limit must select the trimmed appends,
// and not the whole chain.
func (c Chain) FindBlocks(limit logstore.BoundaryLimit) (Location, error) {
	return findBlocks(c.findSegment, limit)
}

func findBlocks(findSegment func(func(*archivepb.Link) bool) (segment, error), limit logstore.BoundaryLimit) (Location, error) {
	found, err := findSegment(func(link *archivepb.Link) bool { return !limit.SelectsAllBelow(DecodeBoundary(link.End)) })
	if err != nil {
		return Location{}, err
	}
	blocks := slices.DeleteFunc(found.ListAppendBlocks(),
		func(b Block) bool { return limit.SelectsAllBelow(DecodeBoundary(b.End)) })
	if len(blocks) == 0 {
		return Location{}, newCorruptError(found.ObjectName, "has no append after %+v", limit)
	}
	location := Location{Blocks: blocks}
	for _, link := range found.listNextLinks() {
		location.NextOffsets = append(location.NextOffsets, link.End.GetOffset())
	}
	return location, nil
}

func isLinked(sequence, fromSequence uint64) bool {
	reach := uint64(linkFanout)
	for sequence%reach == 0 && reach <= sequence {
		reach *= linkFanout
	}
	return fromSequence-sequence <= reach
}

// PutSegment stores b, which has the blocks of part, as the segment id after c's head. end is the end of part.
func (c Chain) PutSegment(
	id groupstate.SegmentID, b *Builder, part *archivepb.Part, end logstore.Boundary,
) (sizeBytes int, err error) {
	var previous segment
	repair := c.Continuation.Repair
	if repair != nil {
		previous = repair.previous
	} else if c.Head.Sequence != 0 {
		if previous, err = c.Archive.withoutCachedManifests().loadSegment(c.getName(c.Head)); err != nil {
			return 0, err
		}
	}
	manifest := &archivepb.Manifest{
		Name: c.getName(id), Parts: []*archivepb.Part{part},
		FirstSequence: max(previous.firstSequence, c.Continuation.FirstSequence), Gap: cmp.Or(c.Continuation.Gap, previous.gap),
		Bypasses: slices.Concat(previous.bypasses, c.Continuation.Bypasses),
	}
	added := newLink(id, end, max(end.PreviousCommitTime, part.LastKeyTime))
	for _, link := range previous.links {
		if added.LastTime = max(added.LastTime, link.LastTime); repair != nil || isLinked(link.Sequence, id.Sequence) {
			manifest.Links = append(manifest.Links, link)
		}
	}
	manifest.Links = append(manifest.Links, added)
	return c.Archive.PutObject(b, manifest)
}

// findFirstNeeded returns the first segment that may have a record or a key which log retains.
func (c Chain) findFirstNeeded(log *groupstate.Log) (segment, error) {
	return c.findSegment(func(link *archivepb.Link) bool { return isNeeded(link, log) })
}

func (c Chain) findFirstUnexpired(chained groupstate.Progress) (segment, error) {
	return c.findFirstNeeded(&groupstate.Log{Start: logstore.Boundary{Offset: chained.StartOffset}, KeyHorizon: chained.KeyHorizon})
}

// CheckComplete returns objectstore.ErrNotFound if the bucket lacks a segment with a record or a key that log retains.
func (c Chain) CheckComplete(log *groupstate.Log) error {
	if c.Head.Sequence == 0 {
		return nil
	}
	first, err := c.findFirstNeeded(log)
	if err != nil {
		return err
	}
	names, err := c.Archive.listDirectory(getTenantDirectory(c.TenantID))
	if err != nil {
		return err
	}
	return c.checkListed(names, first.getLink().Sequence, false)
}

// checkListed returns objectstore.ErrNotFound if names lacks a segment from firstSequence on. If isTruncated is set, it
// ignores the segments that sort after all names.
func (c Chain) checkListed(names []string, firstSequence uint64, isTruncated bool) error {
	for link, err := range c.iterateLinks(search{link: newLink(c.Head, logstore.Boundary{}, 0), firstSequence: firstSequence}) {
		if err != nil {
			return err
		}
		name := c.getName(getSegmentID(link))
		index, isListed := slices.BinarySearch(names, name)
		if isTruncated && index == len(names) {
			return nil
		}
		if !isListed {
			return fmt.Errorf("segment %s: %w", name, objectstore.ErrNotFound)
		}
	}
	return nil
}

// iterateLinks yields s.link and the earlier links down to s.firstSequence. It reads the manifest of one in
// linkFanout segments, and ends after an error.
func (c Chain) iterateLinks(s search) iter.Seq2[*archivepb.Link, error] {
	return func(yield func(*archivepb.Link, error) bool) {
		if !yield(s.link, nil) {
			return
		}
		for sequence := uint64(0); s.link.Sequence != sequence && s.link.Sequence > max(s.firstSequence, 1); {
			current, err := c.Archive.loadSegment(c.getName(getSegmentID(s.link)))
			if err != nil {
				yield(nil, err)
				return
			}
			sequence, s.bypasses = s.link.Sequence, current.applyBypasses(s.bypasses)
			for index := len(current.links) - 2; index >= 0; index-- { // A manifest names at least the segment before it.
				link := current.links[index]
				if link.Sequence < s.firstSequence || link.Sequence+linkFanout < sequence && index < len(current.links)-2 {
					break
				}
				if s.link = link; !yield(link, nil) {
					return
				}
			}
		}
	}
}

func isNeeded(link *archivepb.Link, log *groupstate.Log) bool {
	return link.End.GetOffset() > log.Start.Offset || link.LastTime >= log.GetExpiryHorizon()
}

// DeleteExpired deletes the segments whose records are trimmed and whose keys have expired, according to the committed
// progress of the chain. The head can have a later trim, which a restore ignores until its keys have followed.
func (c Chain) DeleteExpired(chained groupstate.Progress) error {
	first, err := c.findFirstUnexpired(chained)
	if err != nil || first.getLink().Sequence == 1 {
		return err
	}
	directory := c.Archive.root + getTenantDirectory(c.TenantID)
	return objectstore.DeleteAfter(c.Archive.bucket, directory, getSegmentBaseName(getSegmentID(first.getLink())))
}

// findHeads returns the segments of tenant with the highest sequence number, from the least to the most complete.
// It skips those with an unfinished trim. An entry names at most one of them,
// but each has only committed data, and all continue the same chain.
func (a *Archive) findHeads(tenant *metadatapb.Tenant) ([]segment, error) {
	return a.findNewestSegments(tenant.Id, "", func(s segment) bool { return !s.IsDiscarded(tenant) && !s.hasUnfinishedTrim() })
}

// findNewestSegments considers the segments whose base names are above after.
func (a *Archive) findNewestSegments(tenantID uint64, after string, isSelected func(segment) bool) (heads []segment, err error) {
	directory, headPrefix := getTenantDirectory(tenantID), ""
	for names, err := range objectstore.IteratePages(a.bucket, a.root+directory, after) {
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if isBackup(name) {
				continue
			}
			prefix := name[:min(len(name), sequencePrefixBytes)]
			if cmp.Or(headPrefix, prefix) != prefix {
				return heads, nil
			}
			candidate, err := a.loadSegment(directory + name)
			if err != nil {
				return nil, err
			}
			if isSelected(candidate) {
				heads, headPrefix = append(heads, candidate), prefix
				slices.SortStableFunc(heads, func(a, b segment) int { return compareParts(a.Part, b.Part) })
			}
		}
	}
	return heads, nil
}

// FindHead returns the part of the most complete of those segments, or the zero value.
func (a *Archive) FindHead(tenant *metadatapb.Tenant) (Part, error) {
	heads, err := a.findHeads(tenant)
	if len(heads) == 0 {
		return Part{}, err
	}
	return heads[len(heads)-1].Part, nil
}
