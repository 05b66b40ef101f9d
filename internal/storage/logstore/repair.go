package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// maxDamagedAppendCount bounds the retained appends that are patched or wait for a patch. More
	// damage than that is reported to OnFatal.
	maxDamagedAppendCount = 1 << 14
	// The delay between the attempts to repair one append doubles within these limits.
	minRepairDelay = 250 * time.Millisecond
	maxRepairDelay = 2 * time.Second
)

// ErrDamaged reports a read that starts at a damaged append. It can be repeated after Repair.
var ErrDamaged = errors.New("the stored append is damaged, and no other replica has supplied a valid copy yet")

// Damage is an append whose stored bytes fail verification, and that has no valid patch file.
type Damage struct {
	LogID      uint64
	Start, End Boundary
	// RetryDelay is 0 the first time that TakeDamage returns the append.
	RetryDelay time.Duration
	dueTime    time.Duration
}

func (d Damage) getID() appendID { return appendID{d.LogID, d.Start.Offset} }

// compareDamages is a total order, so that the order of a map does not affect TakeDamage.
func compareDamages(a, b Damage) int {
	return cmp.Or(cmp.Compare(a.dueTime, b.dueTime), cmp.Compare(a.LogID, b.LogID), cmp.Compare(a.Start.Offset, b.Start.Offset))
}

// repairState tracks damaged appends. Only the patch files are persistent: other damage is found again.
type repairState struct {
	damages       map[appendID]Damage
	patches       []appendID
	repairedCount uint64
	isRechecking  bool // An unreadable append that exceeds the limit will be read again.
}

// recordDamages queues damages for TakeDamage. A read error can be temporary and affect several nodes,
// so damages from a read with hasUnreadable take at most half of maxDamagedAppendCount, and are fatal only if they last.
func (s *Store) recordDamages(damages []Damage, hasUnreadable bool) {
	state := &s.repairs
	for _, damage := range damages {
		id := damage.getID()
		if _, isKnown := state.damages[id]; isKnown || !s.isRetained(id) {
			continue
		}
		count := len(state.damages) + len(state.patches)
		if hasUnreadable && count >= maxDamagedAppendCount/2 {
			s.recheckUnreadable(damage)
			return
		}
		if count >= maxDamagedAppendCount {
			s.reportDamage(fmt.Errorf("%w: more than %d stored appends fail verification", vfs.ErrCorrupt, maxDamagedAppendCount))
			return
		}
		state.damages[id] = damage
		s.options.Logger.Warn("a stored append fails verification", "log", damage.LogID, "offset", damage.Start.Offset, "end_offset", damage.End.Offset,
			"read_error", hasUnreadable)
	}
}

// TakeDamage returns the damaged append whose repair is most overdue, if any is due. Until Repair
// succeeds or the append is trimmed, later calls return it again, after a growing delay.
func (s *Store) TakeDamage() (next Damage, found bool) {
	now := s.loop.Now()
	for id, damage := range s.repairs.damages {
		if !s.isRetained(id) {
			delete(s.repairs.damages, id)
		} else if damage.dueTime <= now && (!found || compareDamages(damage, next) < 0) {
			next, found = damage, true
		}
	}
	if found {
		postponed := next
		postponed.RetryDelay = min(max(2*next.RetryDelay, minRepairDelay), maxRepairDelay)
		postponed.dueTime = now + postponed.RetryDelay
		s.repairs.damages[next.getID()] = postponed
	}
	return next, found
}

// Repair verifies stored, another replica's copy of the damaged append, against its checksums and
// the index, and writes it to a patch file. done receives nil once that file is durable. Only one
// Repair may run at a time.
func (s *Store) Repair(damage Damage, stored []byte, done func(error)) {
	var isWritten bool
	var err error
	s.ioScheduler.Go(ioscheduler.CatchUp, len(stored), func() {
		if mismatch := verifyAppends(stored, damage.Start, damage.End); mismatch != nil {
			err = errors.New("the copy fails verification: " + mismatch.Error()) // Not vfs.ErrCorrupt, which describes this disk.
		} else if s.directory.readPatch(damage) == nil { // A slow read can report an append after its repair.
			isWritten, err = true, s.directory.writePatch(damage, stored)
		}
	}, func() {
		state, id := &s.repairs, damage.getID()
		if isWritten && !slices.Contains(state.patches, id) {
			state.patches = append(state.patches, id) // Also after an error, which may have left the file.
		}
		if err == nil {
			delete(state.damages, id)
			if isWritten {
				state.repairedCount++
			}
		}
		s.reportDamage(err)
		done(err)
	})
}
