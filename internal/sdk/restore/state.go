package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// unrestorableError reports a tenant of which the archive has no complete state.
type unrestorableError struct{ error }

func newUnrestorableError(format string, arguments ...any) error {
	return unrestorableError{fmt.Errorf(format, arguments...)}
}

var errDeleted = unrestorableError{errors.New("it has been deleted in the archived cluster")}

var errUnverifiedCopy = unrestorableError{errors.New("the archived cluster has not verified it since a change of --archive-url, " +
	"so the earlier bucket can have more of it: copy the objects that this bucket lacks, and then add --accept-unverified-copy")}

// archivedState is one state of a tenant in the archive.
type archivedState struct {
	entry   *metadatapb.Tenant
	history *archive.History
	catalog *indexedCatalog // Was the newest after history had been found.
}

func (s *Source) findHistory(entry *metadatapb.Tenant) (*archive.History, error) {
	parts, err := s.packs.listParts(entry)
	if err != nil {
		return nil, err
	}
	retrying := s.archive.WithRetries(archive.ScanAttemptCount)
	find := retrying.FindHistory
	if s.skipsGaps {
		find = retrying.FindHistoryAboveGaps
	}
	history, err := find(entry, parts)
	if err != nil {
		return nil, err
	}
	hashSecret := s.getCatalog().HashSecret
	if err := history.IncludeEarlierFences(hashSecret); err != nil {
		return history, err
	}
	return history, history.AddStreamFloors(hashSecret)
}

// findState returns the selected state of tenant. The catalog is read after the history, so that the settings are at
// least as new as the records, and no erasure has shortened the history.
func (s *Source) findState(tenant *archivedTenant) (state archivedState, err error) {
	switch {
	case s.recoveryCount > 0:
		state, err = s.findStateBeforeRecovery(tenant)
	case tenant.current == nil:
		err = newUnrestorableError("a recovery has lost it, so it needs --before-recovery")
	default:
		state.entry = tenant.current
		state.history, err = s.findHistory(state.entry)
	}
	var refreshErr error
	if state.catalog, refreshErr = s.refreshCatalog(); refreshErr != nil {
		return state, refreshErr
	}
	if tenant.current != nil && state.entry.GetId() == tenant.current.Id {
		switch newest := state.catalog.tenantsByID[state.entry.Id]; {
		case newest == nil:
			return state, errDeleted
		case metadata.GetLogEpoch(newest) != metadata.GetLogEpoch(tenant.current):
			return state, newUnrestorableError("its log epoch has changed in the archived cluster during the restore; repeat the restore")
		case err == nil:
			epochs := state.entry.Epochs
			state.entry = newest.CloneVT()
			state.entry.Epochs = epochs
		}
	}
	if err != nil {
		return state, err
	}
	return state, s.checkComplete(state)
}

// findStateBeforeRecovery counts the recoveries that have discarded archived records of tenant, or all of it. If there
// is none, it selects the state before the last recovery.
func (s *Source) findStateBeforeRecovery(tenant *archivedTenant) (archivedState, error) {
	var discarded, kept []archivedState // Newest first.
	for index, epoch := range slices.Backward(tenant.current.GetEpochs()) {
		if epoch.Id <= tenant.current.Origin.GetLogEpoch() {
			break
		}
		entry := tenant.current.CloneVT()
		entry.Epochs = entry.Epochs[:index]
		history, err := s.findHistory(entry)
		if err != nil {
			return archivedState{}, err
		}
		if history.Log.EndOffset <= epoch.StartOffset {
			kept = append(kept, archivedState{entry: entry, history: history})
		} else if discarded = append(discarded, archivedState{entry: entry, history: history}); len(discarded) == s.recoveryCount {
			return discarded[len(discarded)-1], nil
		}
	}
	switch lostIndex := s.recoveryCount - len(discarded) - 1; {
	case lostIndex < len(tenant.lost):
		history, err := s.findHistory(tenant.lost[lostIndex])
		return archivedState{entry: tenant.lost[lostIndex], history: history}, err
	case len(kept)+len(discarded)+len(tenant.lost) == 0:
		return archivedState{}, newUnrestorableError("it has not been through a recovery")
	case s.recoveryCount == 1:
		return kept[0], nil
	}
	return archivedState{}, newUnrestorableError("%d recoveries have discarded archived records of it, expected at least %d",
		len(discarded)+len(tenant.lost), s.recoveryCount)
}

// checkComplete refuses a history that is known to lack more than the changes that the archive's lag explains.
func (s *Source) checkComplete(state archivedState) error {
	evidence := state.catalog.copyEvidence
	if s.hasOutdatedSelection || evidence.HasOutdatedCatalog || !evidence.CoversHistory(state.history, s.recoveryCount == 0) {
		return errUnverifiedCopy
	}
	entry, endOffset := state.entry, state.history.Log.EndOffset
	if expected := s.packs.heads[entry.Id].GetEndOffset(); endOffset < expected {
		return fmt.Errorf("its objects end at offset %d, but an earlier listing reached offset %d", endOffset, expected)
	}
	if err := state.history.CheckEnds(s.packs.ends[entry.Id]); err != nil {
		return newUnrestorableError("%w, which the archived cluster had uploaded: copy them, or add --accept-unverified-copy for the earlier state", err)
	}
	if err := s.checkEpochUploaded(state); err != nil {
		return err
	}
	if hasRestoredLog, err := state.history.HasRestoredLog(); err != nil {
		return err
	} else if !hasRestoredLog {
		return newUnrestorableError("its restore from archive %s had not finished or was not yet archived, so use that archive",
			entry.Origin.ArchiveId)
	}
	// A recovery of the metadata can undo a deletion, but not its erasure.
	isShort := len(entry.Epochs) > 0 && endOffset < entry.Epochs[len(entry.Epochs)-1].StartOffset
	if isShort || s.recoveryCount > 0 {
		epoch := metadata.GetLogEpoch(entry)
		if isShort || !metadata.ListsEpoch(state.catalog.tenantsByID[entry.Id], epoch) { // The epochs of a lost history have no order with the mark.
			epoch = metadata.FirstLogEpoch
		}
		if isErased, err := s.archive.IsEpochErased(entry.Id, epoch); err != nil {
			return err
		} else if isErased {
			return errDeleted
		}
	}
	return nil
}

// checkEpochUploaded refuses the current state of a tenant that a recovery has listed from offset 0, until its log is archived again.
func (s *Source) checkEpochUploaded(state archivedState) error {
	if s.recoveryCount > 0 || len(state.entry.Epochs) == 0 {
		return nil
	}
	parts, err := s.packs.listParts(state.entry)
	if err != nil {
		return err
	}
	expected, err := state.history.FindUnreplacedEnd(parts)
	if actual := state.history.Log.EndOffset; err == nil && actual < expected {
		return newUnrestorableError("the archived cluster has uploaded it up to offset %d since its recovery, and up to offset %d before: "+
			"repeat the restore once the archive's lag is 0, or add --before-recovery", actual, expected)
	}
	return err
}

// encodeEntry returns the entry of state, with the origin that the restored tenant gets.
func (s *Source) encodeEntry(state archivedState) ([]byte, error) {
	entry, log := state.entry.CloneVT(), &state.history.Log
	entry.Origin = &metadatapb.Origin{
		ArchiveId: s.ID, TenantId: entry.Id, HashSecret: state.catalog.HashSecret, HashTenantId: entry.Id,
		Log:          &metadatapb.LogState{StartOffset: log.Start.Offset, EndOffset: log.EndOffset, LastTime: log.LastTime},
		SkipsObjects: state.history.Loss != nil,
	}
	for _, epoch := range entry.Epochs { // It is valid only in the archived cluster, where a move can set it.
		epoch.MetadataVersion = 0
	}
	if earlier := state.entry.Origin; earlier != nil {
		entry.Origin.HashSecret, entry.Origin.HashTenantId = earlier.HashSecret, earlier.HashTenantId
	}
	return entry.MarshalVT()
}
