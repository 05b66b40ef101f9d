package archive

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const packsDirectory = "packs/"

// Part is a part of a segment or a pack.
type Part struct {
	*archivepb.Part
	ObjectName string
}

// DecodeLog returns the part's log, detached, with the end offset that the part reaches.
func (p Part) DecodeLog() *groupstate.Log {
	log, _ := groupstate.DecodeLog(p.GetLog(), p.GetAges()) // The zero Part has an empty log.
	log.EndOffset = p.GetEndOffset()
	return log
}

// GetProgress returns what a chain that ends with p is known to hold.
func (p Part) GetProgress() groupstate.Progress {
	if p.GetLacksKeys() {
		return groupstate.Progress{}
	}
	log := p.DecodeLog()
	if log.Phase == groupstate.Importing { // Its keys are exported after the import.
		log.LastTime = 0
	}
	return groupstate.Progress{
		End: logstore.Boundary{Offset: log.EndOffset}, KeyTime: log.LastTime, StartOffset: log.Start.Offset, KeyHorizon: log.GetExpiryHorizon(),
	}
}

// Covers reports whether a chain that ends with p, which may be the zero value, has all of other.
func (p Part) Covers(other Part) bool {
	return p.GetLogEpoch() >= other.LogEpoch && p.GetProgress().Covers(other.DecodeLog())
}

// hasUnfinishedTrim reports whether p starts the log above appends that were never uploaded, and lacks some of their keys.
// A log with that start would store their retries again.
func (p Part) hasUnfinishedTrim() bool {
	return p.LacksKeys && p.DecodeLog().Start.Offset > p.EndOffset
}

// hasAllKeys reports whether p and the parts before it have every key of its log.
func (p Part) hasAllKeys() bool { return !p.LacksKeys && p.DecodeLog().Phase != groupstate.Importing }

// IsDiscarded reports whether a recovery of tenant has discarded records that p describes, or p is of a later epoch.
func (p Part) IsDiscarded(tenant *metadatapb.Tenant) bool {
	endOffset := max(p.EndOffset, p.DecodeLog().Start.Offset)
	return p.LogEpoch > metadata.GetLogEpoch(tenant) || endOffset > metadata.GetEpochEndOffset(tenant, p.LogEpoch)
}

func (p Part) listBlocks(blocks []*archivepb.Block) []Block {
	located := make([]Block, len(blocks))
	for index, block := range blocks {
		located[index] = Block{Block: block, ObjectName: p.ObjectName}
	}
	return located
}

// ListAppendBlocks returns the blocks with appends.
func (p Part) ListAppendBlocks() []Block { return p.listBlocks(p.AppendBlocks) }

// compareParts orders the parts of one log from the oldest state to the newest.
func compareParts(a, b Part) int {
	first, second := a.DecodeLog(), b.DecodeLog()
	return cmp.Or(cmp.Compare(first.EndOffset, second.EndOffset), cmp.Compare(a.GetProgress().KeyTime, b.GetProgress().KeyTime),
		cmp.Compare(first.Start.Offset, second.Start.Offset), cmp.Compare(first.KeyHorizon, second.KeyHorizon),
		cmp.Compare(first.ExpiryLimit, second.ExpiryLimit))
}

func getPackDirectory(groupID uint32) string { return fmt.Sprintf("%s%d/", packsDirectory, groupID) }

// GetPackName returns the name of a pack that the leader of a group uploads in term.
func GetPackName(groupID uint32, term, nonce uint64) string {
	return fmt.Sprintf("%s%d-%016x", getPackDirectory(groupID), term, nonce)
}

// HasMoved reports whether the packs of another group can have a part of tenant, which may be nil. A tenant that has never
// moved has the log ID that was allocated after its own.
func HasMoved(tenant *metadatapb.Tenant) bool {
	return tenant.GetLogId() != tenant.GetId()+1 || tenant.GetTargetGroupId() != 0
}

// MayBeInPack reports whether the pack with name can have a part of tenant.
func MayBeInPack(tenant *metadatapb.Tenant, name string) bool {
	return HasMoved(tenant) || strings.HasPrefix(name, getPackDirectory(tenant.GroupId))
}

// listDirectory returns the names of a directory's entries within the archive.
func (a *Archive) listDirectory(directory string) ([]string, error) {
	names, err := objectstore.ListAll(a.bucket, a.root+directory)
	for index, name := range names {
		names[index] = directory + name
	}
	return names, err
}

// ListPacks returns the names of a group's packs.
func (a *Archive) ListPacks(groupID uint32) ([]string, error) {
	return a.listDirectory(getPackDirectory(groupID))
}

// ListAllPacks returns the names of the packs of every group.
func (a *Archive) ListAllPacks() (all []string, err error) {
	directories, err := a.listDirectory(packsDirectory)
	for _, directory := range directories {
		names, err := a.listDirectory(directory)
		if err != nil {
			return nil, err
		}
		all = append(all, names...)
	}
	return all, err
}

// DeleteObjects removes objects of the archive.
func (a *Archive) DeleteObjects(names []string) error {
	for page := range slices.Chunk(slices.Clone(names), objectstore.MaxPageSize) {
		for index, name := range page {
			page[index] = a.root + name
		}
		if err := a.bucket.Delete(page...); err != nil {
			return err
		}
	}
	return nil
}
