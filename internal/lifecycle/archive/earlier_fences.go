package archive

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// IncludeEarlierFences adds the fences that were archived before a recovery, unless the recovered log has uploaded all
// of its keys. Its appends can precede those, as on a full disk. A fence that would hide a later epoch's key stays omitted.
// hashSecret is that of the catalog.
func (h *History) IncludeEarlierFences(hashSecret []byte) error {
	parts, omittedSegments, err := h.findUnreplacedParts()
	if err != nil {
		return err
	}
	fenceTimes, firstEpoch := map[keyindex.Hash]int64{}, metadata.GetLogEpoch(h.tenant)
	for index, part := range slices.Concat(parts, omittedSegments) {
		firstTime := h.Log.GetExpiryHorizon()
		if index < len(parts) {
			firstTime = max(firstTime, h.getLostFenceTime(part.LogEpoch))
		}
		if part.LastKeyTime < firstTime {
			continue
		}
		firstEpoch = min(firstEpoch, part.LogEpoch)
		if err := h.chain.Archive.visitKeys(part, func(hash keyindex.Hash, value keyindex.Value) {
			if value.IsFence() && value.CommitTime >= firstTime {
				fenceTimes[hash] = max(fenceTimes[hash], value.CommitTime)
			}
		}); err != nil {
			return err
		}
	}
	if len(fenceTimes) == 0 {
		return nil
	}
	if err := h.removeConflictingFences(fenceTimes, firstEpoch, hashSecret); err != nil {
		return err
	}
	h.keptFenceTimes, h.omittedSegments = fenceTimes, omittedSegments
	for _, commitTime := range fenceTimes {
		h.Log.LastTime = max(h.Log.LastTime, commitTime)
	}
	return nil
}

// findUnreplacedParts returns, of the epochs whose keys no later epoch has uploaded again, the parts of h that can have
// lost fences, and the segments that the recovered chain omits.
func (h *History) findUnreplacedParts() (parts, omittedSegments []Part, err error) {
	var exportedEpoch uint64
	isReplaced := func(part Part) bool { return part.LogEpoch < exportedEpoch }
	if len(h.tenant.Epochs) == 0 || h.head.GetLogEpoch() == metadata.GetLogEpoch(h.tenant) && h.head.hasAllKeys() {
		return nil, nil, nil
	}
	isIncluded := map[string]bool{}
	for part, err := range h.iterateParts {
		if err != nil {
			return nil, nil, err
		}
		if isIncluded[part.ObjectName] = true; part.hasAllKeys() {
			exportedEpoch = max(exportedEpoch, part.LogEpoch)
		}
		if len(part.KeyBlocks) > 0 && h.getLostFenceTime(part.LogEpoch) != 0 {
			parts = append(parts, part)
		}
	}
	if parts = slices.DeleteFunc(parts, isReplaced); h.head.GetLogEpoch() <= exportedEpoch {
		return parts, nil, nil
	}
	names, err := h.chain.Archive.listDirectory(getTenantDirectory(h.tenant.Id))
	for _, name := range names {
		if isIncluded[name] || isBackup(name) {
			continue
		}
		switch omitted, err := h.chain.Archive.loadSegment(name); {
		case errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, ErrCorrupt): // No record or key of the chain depends on it.
		case err != nil:
			return nil, nil, err
		case omitted.LogEpoch < h.head.LogEpoch && !isReplaced(omitted.Part) && !omitted.IsDiscarded(h.tenant) &&
			omitted.LastKeyTime >= h.Log.GetExpiryHorizon():
			omittedSegments = append(omittedSegments, omitted.Part)
		}
	}
	return parts, omittedSegments, err
}

func (h *History) newKeyHasher(hashSecret []byte) *keyindex.TenantHasher {
	if hasher := metadata.NewKeyHasher(h.tenant); hasher != nil {
		return hasher
	}
	var secret [16]byte
	copy(secret[:], hashSecret)
	return &keyindex.TenantHasher{Hasher: keyindex.NewHasher(secret), TenantID: h.tenant.Id}
}

// removeConflictingFences removes from fenceTimes each fence that would hide a key of an epoch after firstEpoch.
func (h *History) removeConflictingFences(fenceTimes map[keyindex.Hash]int64, firstEpoch uint64, hashSecret []byte) error {
	hasher := h.newKeyHasher(hashSecret)
	removeFence := func(hash keyindex.Hash, value keyindex.Value) {
		if value.RecordCount > 0 && value.CommitTime <= fenceTimes[hash] {
			delete(fenceTimes, hash)
		}
	}
	firstOffset := metadata.GetEpochEndOffset(h.tenant, firstEpoch)
	for part, err := range h.iterateParts {
		if err == nil && part.LogEpoch > firstEpoch {
			err = h.chain.Archive.visitKeys(part, removeFence)
		}
		if err != nil {
			return err
		}
		for _, block := range part.ListAppendBlocks() {
			if block.End.GetOffset() <= firstOffset {
				continue
			}
			_, appends, err := h.chain.Archive.ReadAppends(block)
			if err != nil {
				return err
			}
			for _, stored := range appends {
				removeFence(hasher.MakeKey(stored.Key).Hash, keyindex.Value{CommitTime: stored.CommitTime, RecordCount: stored.RecordCount})
			}
		}
	}
	return nil
}

func (a *Archive) visitKeys(part Part, visit func(keyindex.Hash, keyindex.Value)) error {
	for _, block := range part.listBlocks(part.KeyBlocks) {
		page, err := a.ReadBlock(block)
		if err == nil {
			_, _, err = keyindex.FilterPage(page, func(hash keyindex.Hash, value keyindex.Value) bool {
				visit(hash, value)
				return false
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
