package leader

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Import fills the target log of a move, or the log of a restore, as bulk work of that tenant. Each method that takes done
// calls it once its commands are applied, or with false if they may not be. If the Leadership ends or the move is
// canceled first, it may never call done.
type Import struct {
	target *tenant
	// IsSourceSealed says that the tenant is unavailable until the activation.
	IsSourceSealed bool
}

// OpenImport creates the target log of record's move, unless it exists.
func (leadership *Leadership) OpenImport(record *metadatapb.Tenant) Import {
	return leadership.openImport(record, record.TargetLogId)
}

func (leadership *Leadership) openImport(record *metadatapb.Tenant, logID uint64) Import {
	t := leadership.getTenant(record, logID)
	if !t.exists {
		t.phase = groupstate.Importing
		t.ensureLog()
	}
	return Import{target: t}
}

// IsOpen reports whether the Leadership lasts and the metadata still names the log as the target.
func (i Import) IsOpen() bool {
	t := i.target
	record := t.set.metadata.GetTenant(t.record.Id)
	return t.closed == nil && (record.GetTargetLogId() == t.logID || metadata.IsRestoring(record))
}

// IsActivated reports whether the activation of the log has been proposed.
func (i Import) IsActivated() bool { return i.target.phase == groupstate.Active }

// GetEndOffset returns the log's end once all proposals are applied.
func (i Import) GetEndOffset() uint64 { return i.target.endOffset }

// GetLastTime returns the commit time of the last append that the applied log has stored, or 0.
func (i Import) GetLastTime() int64 { return i.target.getApplied().LastTime }

// importStep is a part of an Import that waits for credit.
type importStep struct {
	item   admission.Item
	target *tenant
	add    func(*groupstate.Draft)
	done   func(*fairlogv1.Failure) // Set in the last step of a proposal.
	// publishedUploadID is set in the step that publishes an upload.
	publishedUploadID uint64
}

func newImportStep(cost int, add func(*groupstate.Draft)) *importStep {
	return &importStep{item: admission.Item{Cost: cost + fairlogv1.AppendCost}, add: add}
}

// addToBatch implements admittable.
func (step *importStep) addToBatch() bool {
	leadership := step.target.leadership
	if step.target.closed != nil {
		if step.publishedUploadID != 0 { // Its staged chunks would pin the WAL until the term ends.
			leadership.next.draft.Commands = leadership.next.draft.Commands.AbortUpload(step.publishedUploadID)
		}
		return false
	}
	step.add(leadership.next.draft)
	leadership.AddCommands(nil, step.done)
	return true
}

func (i Import) enqueueSteps(done func(ok bool), steps ...*importStep) {
	if !i.IsOpen() {
		done(false)
		return
	}
	steps[len(steps)-1].done = func(failure *fairlogv1.Failure) { done(failure == nil) }
	for _, step := range steps {
		step.item.Owner, step.item.IsUrgent, step.target = step, i.IsSourceSealed, i.target
		i.target.share.EnqueueChunk(&step.item)
	}
}

// SkipTo records that the source has trimmed the appends below start.
func (i Import) SkipTo(start logstore.Boundary, done func(ok bool)) {
	t := i.target
	i.enqueueSteps(done, newImportStep(0, func(draft *groupstate.Draft) {
		t.endOffset, t.endByte = start.Offset, start.Byte
		draft.Commands = draft.Commands.Trim(t.logID, start)
	}))
}

// StoreKeys stores a page of keys that the source exported.
func (i Import) StoreKeys(page []byte, done func(ok bool)) {
	i.enqueueSteps(done, newImportStep(len(page), func(draft *groupstate.Draft) {
		draft.Commands = draft.Commands.ImportKeys(i.target.logID, page)
	}))
}

// StoreAppends stores consecutive appends, at least one, from the log's end offset.
func (i Import) StoreAppends(appends []record.Append, done func(ok bool)) {
	t := i.target
	var steps []*importStep
	for len(appends) > 0 {
		if small, cost := takeSmallAppends(appends); len(small) > 0 {
			steps = append(steps, newImportStep(cost, func(draft *groupstate.Draft) {
				t.advanceEnd(&small[len(small)-1])
				for index := range small {
					draft.AppendStored(t.logID, &small[index])
				}
			}))
			appends = appends[len(small):]
			continue
		}
		stored := &appends[0]
		appends = appends[1:]
		uploadID := t.leadership.next.allocateUploadID()
		for data := range slices.Chunk(stored.Body, fairlogv1.MaxChunkBytes) {
			steps = append(steps, newImportStep(len(data), func(draft *groupstate.Draft) {
				draft.StageChunk(uploadID, data)
			}))
		}
		publication := newImportStep(0, func(draft *groupstate.Draft) {
			t.advanceEnd(stored)
			draft.Commands = draft.Commands.Publish(t.logID, uploadID, stored)
		})
		publication.publishedUploadID = uploadID
		steps = append(steps, publication)
	}
	i.enqueueSteps(done, steps...)
}

// takeSmallAppends returns the first appends that make one step of about a chunk's size, and their cost without
// the fixed cost of that step.
func takeSmallAppends(appends []record.Append) (small []record.Append, cost int) {
	for index := range appends {
		stored := &appends[index]
		if stored.BodyBytes > fairlogv1.MaxChunkBytes || index > 0 && cost+stored.GetStoredSize() > fairlogv1.MaxChunkBytes {
			return appends[:index], cost
		}
		cost += stored.GetStoredSize() + min(index, 1)*fairlogv1.AppendCost
	}
	return appends, cost
}

// Activate ends the import from the detached log source.
func (i Import) Activate(path groupstate.CopyPath, source *groupstate.Log, done func(ok bool)) {
	t, leadership := i.target, i.target.leadership
	i.enqueueSteps(done, newImportStep(0, func(draft *groupstate.Draft) {
		if path == groupstate.Move {
			t.recordMove()
		}
		leadership.takeReading()
		leadership.clock.minCorrectableElapsed = leadership.clock.elapsed
		t.phase, t.clock = groupstate.Active, logClock{commitTime: source.LastTime, elapsed: leadership.clock.elapsed}
		draft.Commands = draft.Commands.EndImport(t.logID, path, source, t.set.metadata.GetFormatVersion())
	}))
}

// PrepareExport calls done with the confirmed state of record's log, which is nil if the log has been dropped.
// With seal it first ends the log, and refuses the tenant's requests from then on. survivingVersion is that of the
// tenant at the caller: a request from before a recovery says nothing about its target, which may be active since.
func (leadership *Leadership) PrepareExport(record *metadatapb.Tenant, seal bool, survivingVersion uint64, done func(*groupstate.Log, *fairlogv1.Failure)) {
	if failure := leadership.CheckCommitting(); failure != nil {
		done(nil, failure)
		return
	}
	if record.SurvivingVersion != 0 {
		if survivingVersion == record.SurvivingVersion {
			leadership.inactiveTargets[record.TargetLogId] = survivingVersion
		}
		done(nil, refuseAsUnverified(record.Id))
		return
	}
	t := leadership.getTenant(record, record.LogId)
	t.ensureLog()
	if seal && t.phase == groupstate.Active {
		if record.Move.GetSealForbiddenVersion() != 0 {
			done(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the move of tenant %q must be committed again before its seal", record.Name))
			return
		}
		t.close(t.refuseAsMoving())
		t.recordMove()
		t.phase = groupstate.Sealed
		leadership.next.draft.Commands = leadership.next.draft.Commands.Seal(t.logID)
	}
	leadership.ConfirmProposals(func(failure *fairlogv1.Failure) { done(leadership.state.Logs[t.logID], failure) })
}
