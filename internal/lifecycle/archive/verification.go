package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
)

// Verification is the progress of reading a chain from its head to its first segment. The zero value has read nothing.
type Verification struct {
	hasHead bool
	next    *archivepb.Link // The newest unread segment before the head, or nil.
	// As in the head's manifest.
	firstSequence uint64
	bypasses      []*archivepb.Bypass
}

// GetNextRange returns the sequence number of the segment before the head that v reads next, or nil.
func (v Verification) GetNextRange() *archivepb.SequenceRange {
	if v.next == nil {
		return nil
	}
	return &archivepb.SequenceRange{First: v.next.Sequence, Last: v.next.Sequence}
}

// IsComplete reports whether v has read every segment with a record or a key that log retains, or EndVerification has ended it.
func (v Verification) IsComplete(log *groupstate.Log) bool {
	return log.GetArchive().Head.Sequence == 0 || v.hasHead && (v.next == nil || !isNeeded(v.next, log))
}

// CoversOffset reports whether v has read the chain's appends from offset on.
func (v Verification) CoversOffset(offset uint64) bool {
	return v.hasHead && v.next.GetEnd().GetOffset() <= offset
}

// VerifyNextSegment downloads the newest segment that v has not read, and verifies its manifest and all of its blocks.
// After an error it returns v.
func (c Chain) VerifyNextSegment(v Verification) (Verification, error) {
	id := c.Head
	if v.next != nil {
		id = getSegmentID(v.next)
	}
	s, err := c.Archive.withoutCachedManifests().loadDurableSegment(c.getName(id))
	if err != nil {
		return v, err
	}
	if err := c.Archive.verifyBlocks(s); err != nil {
		return v, err
	}
	firstSequence, bypasses := max(v.firstSequence, s.firstSequence), s.applyBypasses(v.bypasses)
	if len(s.links) == 1 || s.links[len(s.links)-2].Sequence < firstSequence {
		return Verification{hasHead: true}, nil
	}
	return Verification{hasHead: true, next: s.links[len(s.links)-2], firstSequence: firstSequence, bypasses: bypasses}, nil
}

// EndVerification completes v without its unread segments, if the bucket has the newest ones that log needs.
// It checks as many as a listing of maxNameCount names reaches. After an error it returns v.
func (c Chain) EndVerification(v Verification, log *groupstate.Log, maxNameCount int) (Verification, error) {
	first, err := c.findFirstNeeded(log)
	if err != nil {
		return v, err
	}
	directory := getTenantDirectory(c.TenantID)
	names, err := c.Archive.bucket.List(c.Archive.root+directory, "", maxNameCount)
	if err != nil {
		return v, err
	}
	for index, name := range names {
		names[index] = directory + name
	}
	if err := c.checkListed(names, first.getLink().Sequence, len(names) == maxNameCount); err != nil {
		return v, err
	}
	return Verification{hasHead: true}, nil
}

func (a *Archive) verifyBlocks(s segment) error {
	for _, block := range s.listBlocks(slices.Concat(s.KeyBlocks, s.AppendBlocks)) {
		if _, err := a.ReadContent(block); err != nil {
			return err
		}
	}
	return nil
}

// VerifySegments downloads the unexpired segments of log's chain, from the first that reaches firstEndOffset to the
// first that reaches lastEndOffset, or else to the head.
func (a *Archive) VerifySegments(log *groupstate.Log, firstEndOffset, lastEndOffset uint64) error {
	chain := Chain{Archive: a.withoutCachedManifests(), TenantID: log.TenantID, Head: log.Archive.Head}
	for sequence := uint64(0); sequence < chain.Head.Sequence; {
		s, err := chain.findSegment(func(link *archivepb.Link) bool {
			return link.Sequence > sequence && link.End.GetOffset() >= firstEndOffset && isNeeded(link, log)
		})
		if err == nil {
			err = a.verifyBlocks(s)
		}
		if err != nil || s.getLink().End.GetOffset() >= lastEndOffset {
			return err
		}
		sequence = s.getLink().Sequence
	}
	return nil
}
