package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A bucket can lose segments, as when an outdated copy replaces it. A search then continues at the newest segment below
// the missing ones, and a Repair uploads again what the replicas store. The chain keeps its link to any other missing
// segment, so the gap closes if an operator copies that. See journal/archive-gaps.md.

// LogChain is the chain that the applied state of a tenant's log names. Log must not change during a call.
type LogChain struct {
	Archive *Archive
	Tenant  *metadatapb.Tenant
	Log     *groupstate.Log

	// omitsSuperseded keeps a search from using a segment that ends above the missing one. A repair has superseded it,
	// and its successors may not have reached that offset yet.
	omitsSuperseded bool
}

func (c LogChain) getChain() Chain {
	return Chain{Archive: c.Archive, TenantID: c.Log.TenantID, Head: c.Log.GetArchive().Head}
}

// ErrGap reports a missing object that a later one of its tenant continues. FindHistoryAboveGaps skips those.
var ErrGap = errors.New("the archive has a gap")

// gapCause is an error that also matches ErrGap.
type gapCause struct{ error }

func (e gapCause) Unwrap() []error { return []error{e.error, ErrGap} }

// GapError reports consecutive segments of a chain that the bucket lacks. It wraps objectstore.ErrNotFound and ErrGap.
type GapError struct {
	// The offsets of their retained records. The range is empty if they have only keys. Another gap can follow directly.
	StartOffset, EndOffset uint64

	tenantName string
	previous   segment         // The newest one below the gap, or the zero value.
	last       *archivepb.Link // Of the newest missing one.
	cause      error
}

func (e *GapError) Error() string {
	content := fmt.Sprintf("the offsets %d to %d", e.StartOffset, e.EndOffset-1)
	if e.StartOffset >= e.EndOffset {
		content = fmt.Sprintf("keys below offset %d", e.EndOffset)
	}
	return fmt.Sprintf("the bucket lacks %s of tenant %q: %v", content, e.tenantName, e.cause)
}

func (e *GapError) Unwrap() error { return gapCause{e.cause} }

// GetRange returns the sequence numbers of the missing segments.
func (e *GapError) GetRange() *archivepb.SequenceRange {
	first := uint64(1)
	if e.previous.Part.Part != nil {
		first = min(e.previous.getLink().Sequence+1, e.last.Sequence)
	}
	return &archivepb.SequenceRange{First: first, Last: e.last.Sequence}
}

// PlanBypass returns what removes the missing segments from their chain after an export of all keys, or nil if they
// have ever had an append.
func (e *GapError) PlanBypass() *archivepb.Bypass {
	if e.previous.Part.Part == nil || e.previous.EndOffset != e.EndOffset || e.previous.getLink().Sequence >= e.last.Sequence {
		return nil
	}
	return &archivepb.Bypass{Previous: e.previous.getLink(), LastSequence: e.last.Sequence}
}

// IsNeededBy reports whether the segments can have a record or a key that log retains.
func (e *GapError) IsNeededBy(log *groupstate.Log) bool { return isNeeded(e.last, log) }

func (c LogChain) newSearch(isReached func(*archivepb.Link) bool) *search {
	state := c.Log.GetArchive()
	return &search{link: newLink(state.Head, state.Chained.End, c.Log.LastTime), isReached: isReached}
}

// findSegment is Chain.findSegment, but needs no other segment than the one that it returns.
// If that is missing, the error is a *GapError.
func (c LogChain) findSegment(isReached func(*archivepb.Link) bool) (segment, error) {
	chain, s := c.getChain(), c.newSearch(isReached)
	for {
		found, err := chain.followLinks(s)
		if !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, ErrCorrupt) {
			return found, err
		}
		// Like findHeads, it can return segments that no entry names, which have only committed data too.
		after := getSegmentBaseName(getSegmentID(s.link))[:sequencePrefixBytes] + "~"
		older, listErr := c.Archive.findNewestSegments(chain.TenantID, after, func(candidate segment) bool {
			return !candidate.IsDiscarded(c.Tenant) && (!c.omitsSuperseded || candidate.EndOffset <= s.link.End.GetOffset())
		})
		var previous segment
		if len(older) > 0 && older[0].getLink().Sequence >= s.firstSequence {
			previous = older[len(older)-1]
		}
		switch {
		case listErr != nil:
			return segment{}, listErr
		case previous.Part.Part != nil && s.isReached(previous.getLink()):
			s.link = previous.getLink()
		case errors.Is(err, ErrCorrupt):
			return segment{}, err
		default:
			return segment{}, c.newGapError(previous, s.link, err)
		}
	}
}

// newGapError returns another error if the cluster has left the bucket, whose successor can have the segments.
func (c LogChain) newGapError(previous segment, last *archivepb.Link, cause error) error {
	if name, err := c.Archive.FindAbandonment(); err != nil || name != "" {
		return cmp.Or(err, fmt.Errorf("%w, and %s records a move of the archive", cause, name))
	}
	return &GapError{
		StartOffset: max(previous.GetEndOffset(), c.Log.Start.Offset), EndOffset: last.End.GetOffset(),
		tenantName: c.Tenant.GetName(), previous: previous, last: last, cause: cause,
	}
}

// FindBlocks is Chain.FindBlocks. It returns a *GapError if the block is in a missing segment.
func (c LogChain) FindBlocks(limit logstore.BoundaryLimit) (Location, error) {
	return findBlocks(c.findSegment, limit)
}

// Continuation has the optional inputs of Chain.PutSegment.
type Continuation struct {
	Repair *Repair
	// As in archivepb.Manifest. The zero values keep those of the previous segment.
	FirstSequence uint64
	Gap           *archivepb.SequenceRange
	Bypasses      []*archivepb.Bypass // They follow those of the previous segment.
}

// Repair makes the next segment continue its chain below the head, so that the uploads repeat what the replicas store.
type Repair struct {
	// From is what the chain then has before that segment.
	From groupstate.Progress
	// Remainder is the part of the gap that the replicas have evicted, or nil.
	Remainder *GapError

	previous segment // Its Part is not set.
}

// PlanRepair returns nil if the missing segments have neither the head of log nor an append that its replicas store.
func (e *GapError) PlanRepair(tenant *metadatapb.Tenant, log *groupstate.Log) *Repair {
	state := log.GetArchive()
	if getSegmentID(e.last) != state.Head && e.EndOffset <= log.GetLocalStart().Offset {
		return nil
	}
	repair := &Repair{previous: e.previous}
	if repair.previous.Part = (Part{}); e.previous.Part.Part != nil {
		if e.previous.LogEpoch == metadata.GetLogEpoch(tenant) { // A recovery can have lost the keys and trims of an earlier one.
			repair.From = e.previous.GetProgress()
			repair.From.KeyTime = max(repair.From.KeyTime, e.previous.GetPreviousKeyTime())
		}
		repair.From.End = DecodeBoundary(e.previous.getLink().End)
	}
	if repair.From.End.Offset < state.LocalStart.Offset {
		repair.From.End, repair.Remainder = state.LocalStart, new(*e)
		repair.Remainder.EndOffset, repair.Remainder.last = state.LocalStart.Offset, newLink(getSegmentID(e.last), state.LocalStart, e.last.LastTime)
		repair.previous.links = append(slices.Clip(e.previous.links), repair.Remainder.last)
	}
	return repair
}
