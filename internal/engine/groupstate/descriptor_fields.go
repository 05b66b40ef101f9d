package groupstate

// This file converts the types of Log's fields to and from their messages. Each encoder reuses the message that it
// overwrites, so that a checkpoint allocates nothing for most logs.

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate/groupstatepb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const hashSecretBytes = 16

func ensureMessage[Message any](message **Message) *Message {
	if *message == nil {
		*message = new(Message)
	}
	return *message
}

func decodePhase(stored uint32) (Phase, error) {
	if stored > uint32(Sealed) {
		return 0, fmt.Errorf("value is %d, expected at most %d", stored, Sealed)
	}
	return Phase(stored), nil
}

func encodeKeyHasher(hasher **keyindex.TenantHasher, stored **groupstatepb.KeyHasher) {
	if *stored = nil; *hasher != nil {
		*stored = &groupstatepb.KeyHasher{Secret: (*hasher).Hasher.GetSecret(), TenantId: (*hasher).TenantID}
	}
}

func decodeKeyHasher(stored *groupstatepb.KeyHasher) (*keyindex.TenantHasher, error) {
	if stored == nil {
		return nil, nil
	}
	if len(stored.Secret) != hashSecretBytes {
		return nil, fmt.Errorf("secret has %d bytes, expected %d", len(stored.Secret), hashSecretBytes)
	}
	return &keyindex.TenantHasher{Hasher: keyindex.NewHasher([hashSecretBytes]byte(stored.Secret)), TenantID: stored.TenantId}, nil
}

func encodeBoundary(b *logstore.Boundary, stored **groupstatepb.Boundary) {
	m := ensureMessage(stored)
	m.Offset, m.Byte, m.PreviousCommitTime = b.Offset, b.Byte, b.PreviousCommitTime
}

func decodeBoundary(m *groupstatepb.Boundary) logstore.Boundary {
	return logstore.Boundary{Offset: m.GetOffset(), Byte: m.GetByte(), PreviousCommitTime: m.GetPreviousCommitTime()}
}

// encodeTimelineMessage stores -endElapsed as a span's age, which is right for a detached log.
func encodeTimelineMessage(t *Timeline, stored **groupstatepb.Timeline) {
	if t.IsEmpty() {
		*stored = nil
		return
	}
	m, spanCount := ensureMessage(stored), len(t.earlier)+1
	m.Spans, m.Cuts = slices.Grow(m.Spans[:0], spanCount)[:spanCount], nil
	for index := range spanCount {
		s, storedSpan := &t.last, ensureMessage(&m.Spans[index])
		if index < len(t.earlier) {
			s = &t.earlier[index]
		}
		endLag := s.endElapsed - s.endTime
		storedSpan.EndTime, storedSpan.Age, storedSpan.LagBelow, storedSpan.LagAbove = s.endTime, -s.endElapsed, endLag-s.minLag, s.maxLag-endLag
	}
	for _, cut := range t.Cuts {
		m.Cuts = append(m.Cuts, &groupstatepb.TimeCut{StartTime: cut.startTime, EndTime: cut.endTime})
	}
}

func decodeTimelineMessage(m *groupstatepb.Timeline) (t Timeline, err error) {
	if m == nil {
		return t, nil
	}
	if len(m.Spans) == 0 || len(m.Spans) > maxEarlierSpanCount+1 || m.Spans[len(m.Spans)-1].EndTime == 0 {
		return t, fmt.Errorf("has %d spans, expected 1 to %d, the last with an end time", len(m.Spans), maxEarlierSpanCount+1)
	}
	for index, s := range m.Spans {
		if index > 0 {
			t.earlier = append(t.earlier, t.last)
		}
		endLag := -s.Age - s.EndTime
		t.last = span{endTime: s.EndTime, endElapsed: -s.Age, minLag: endLag - s.LagBelow, maxLag: endLag + s.LagAbove}
	}
	for _, cut := range m.Cuts {
		t.Cuts = append(t.Cuts, timeCut{cut.StartTime, cut.EndTime})
	}
	return t, nil
}

func encodeArchive(archive **Archive, stored **groupstatepb.Archive) {
	a := *archive
	if a == nil {
		*stored = nil
		return
	}
	m := ensureMessage(stored)
	head := ensureMessage(&m.Head)
	head.LogEpoch, head.Sequence, head.Term, head.Nonce = a.Head.LogEpoch, a.Head.Sequence, a.Head.Term, a.Head.Nonce
	encodeProgress(&a.Chained, ensureMessage(&m.Chained))
	encodeProgress(&a.Uploaded, ensureMessage(&m.Uploaded))
	encodeBoundary(&a.LocalStart, &m.LocalStart)
	m.FenceTime = a.FenceTime
}

func decodeArchive(m *groupstatepb.Archive) *Archive {
	if m == nil {
		return nil
	}
	return &Archive{
		Head:    SegmentID{m.Head.GetLogEpoch(), m.Head.GetSequence(), m.Head.GetTerm(), m.Head.GetNonce()},
		Chained: decodeProgress(m.Chained), Uploaded: decodeProgress(m.Uploaded),
		LocalStart: decodeBoundary(m.LocalStart), FenceTime: m.FenceTime,
	}
}

func encodeProgress(p *Progress, m *groupstatepb.Progress) {
	encodeBoundary(&p.End, &m.End)
	m.KeyTime, m.StartOffset, m.KeyHorizon = p.KeyTime, p.StartOffset, p.KeyHorizon
}

func decodeProgress(m *groupstatepb.Progress) Progress {
	return Progress{decodeBoundary(m.GetEnd()), m.GetKeyTime(), m.GetStartOffset(), m.GetKeyHorizon()}
}
