package logstore

import (
	"slices"
	"time"
)

// The snapshots and compactions of all Siblings each read the WAL in ascending order. Those that run together form a pass:
// none gets so far ahead that the shared scan would have to evict a window that another one still needs.

const (
	// memberLifetime is the time without a task after which the others no longer wait for a member.
	memberLifetime = time.Second
	// passTimeout is the longest that a member waits for the others before one window.
	passTimeout      = 2 * time.Second
	passPollInterval = 5 * time.Millisecond
)

// scanMember is a snapshot or a compaction.
type scanMember struct {
	position  uint64 // Of its next read.
	rank      int    // Its ioscheduler.Priority, or -1 if it is urgent. It does not wait for members with a higher one.
	taskCount int    // Its unfinished reads or compactions.
	expiresAt time.Duration
	// exemptPosition is the end of the last window for which it has waited for passTimeout.
	exemptPosition uint64
}

// moveMember records the reader's next position. It leaves the pass if that is not in the WAL on disk.
func (s *Store) moveMember(reader scanReader, position uint64) {
	member, isOnDisk := reader.member, position < s.options.WAL.GetCacheStart()
	if member == nil {
		return
	}
	s.scan.mutex.Lock()
	defer s.scan.mutex.Unlock()
	s.scan.members = slices.DeleteFunc(s.scan.members, func(other *scanMember) bool { return other == member || !s.isMemberActive(other) })
	if member.position, member.rank = position, int(reader.priority); reader.isUrgent {
		member.rank = -1
	}
	if isOnDisk {
		s.scan.members = append(s.scan.members, member)
	}
}

// addMemberTasks adds count, which is 1 or -1, to the tasks of member, unless that is nil.
func (s *Store) addMemberTasks(member *scanMember, count int) {
	if member != nil {
		s.scan.mutex.Lock()
		defer s.scan.mutex.Unlock()
		member.taskCount, member.expiresAt = member.taskCount+count, s.loop.Now()+memberLifetime
	}
}

// getCopyMember returns the member for the snapshots of the group of logID.
func (s *Store) getCopyMember(logID uint64) *scanMember {
	groupID := uint32(0)
	if log := s.logsByID.Get(logID); log != nil {
		groupID = log.groupID
	}
	if s.copyMembers[groupID] == nil {
		s.copyMembers[groupID] = &scanMember{}
	}
	return s.copyMembers[groupID]
}

// isMemberActive requires the scan's mutex, as do the following methods.
func (s *Store) isMemberActive(member *scanMember) bool {
	return member.taskCount > 0 || s.loop.Now() < member.expiresAt
}

// getPassEnd returns the end of the windows that fit in the scan's memory, from that of member on.
func (s *Store) getPassEnd(member *scanMember) uint64 {
	return s.getWindowStart(member.position + uint64(s.getScanLimitBytes()))
}

func (s *Store) isNeededByPass(window *scanWindow) bool {
	return slices.ContainsFunc(s.scan.members, func(member *scanMember) bool {
		return member.position < window.End() && window.Position < s.getPassEnd(member) && s.isMemberActive(member)
	})
}

// findLastMember returns the member with the lowest position among the others that member waits for, or nil.
func (s *Store) findLastMember(member *scanMember) (last *scanMember) {
	for _, other := range s.scan.members {
		if member != nil && other != member && other.rank <= member.rank && s.isMemberActive(other) && (last == nil || other.position < last.position) {
			last = other
		}
	}
	return last
}

// isAheadOfPass reports whether member may not load the window at position yet.
func (s *Store) isAheadOfPass(member *scanMember, position uint64) bool {
	last := s.findLastMember(member)
	return last != nil && position >= s.getPassEnd(last)
}

// mustAwaitPass reports whether the reader is too far ahead to load window, or is at the end of the loaded windows before
// the others have shown whether the next is worth a load. Members that share no windows do not wait.
func (s *Store) mustAwaitPass(reader scanReader, window *scanWindow) bool {
	last := s.findLastMember(reader.member)
	if last == nil || last.position >= window.Position || window.hasMemory() || reader.member.exemptPosition == window.End() {
		return false
	}
	isBetween := func(w *scanWindow) bool {
		return w.hasMemory() && last.position < w.End() && w.Position < window.Position
	}
	return slices.ContainsFunc(s.scan.windows, isBetween) && (window.Position >= s.getPassEnd(last) || !s.isWorthLoading(window, reader))
}

// awaitPass reports whether the reader should wait for the other members, and then calls resume in a later event.
func (s *Store) awaitPass(reader scanReader, window *scanWindow, resume func()) bool {
	member := reader.member
	if !s.mustAwaitPass(reader, window) {
		return false
	}
	deadline := s.loop.Now() + passTimeout
	var poll func()
	poll = func() {
		s.scan.mutex.Lock()
		defer s.scan.mutex.Unlock()
		if s.loop.Now() >= deadline {
			member.exemptPosition = window.End()
		}
		if s.mustAwaitPass(reader, window) {
			s.loop.After(passPollInterval, poll)
		} else {
			s.loop.Post(resume)
		}
	}
	s.loop.After(passPollInterval, poll)
	return true
}
