package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// measureImportsAndFloods gives each group a flood and 1 or 4 importers. It returns the bytes that each stores in 2 s, after warmUp.
func (s *script) measureImportsAndFloods(warmUp time.Duration) (importBytes, floodBytes []int) {
	s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000}) // It keeps the floods' shares small.
	var imports, floods []*load
	for groupID := uint32(1); groupID <= uint32(s.settings.groupCount); groupID++ {
		floods = append(floods, s.startGroupWriters(groupID, 8, 1, 16_000))
		for range 1 + 3*(groupID%2) {
			imports = append(imports, s.startGroupWriters(groupID, 2, 2, 40<<10))
		}
	}
	s.advance(warmUp)
	for _, l := range slices.Concat(imports, floods) {
		l.storedBytes = 0
	}
	s.advance(2 * time.Second)
	s.settings.diskBandwidth = 1e9
	importSum, floodSum := 0, 0
	for _, l := range imports {
		importBytes, importSum = append(importBytes, l.storedBytes), importSum+l.storedBytes
	}
	for _, l := range floods {
		floodBytes, floodSum = append(floodBytes, l.storedBytes), floodSum+l.storedBytes
	}
	s.assertTrue(5*importSum > importSum+floodSum, "the imports stored %d bytes and the floods %d, expected a fifth of the sum", importSum, floodSum)
	return importBytes, floodBytes
}

func isWithinFactor(byteCounts []int, factor int) bool {
	return factor*slices.Min(byteCounts) >= slices.Max(byteCounts)
}

// No limit of the disk is known, so the windows divide it.
func TestImportsAndFloodsInManyShardsShareByWeight(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a saturated disk")
	}
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth, sizes.storage.SegmentBytes = 1, 8, []int{9}, 40e6, 8<<20
	runBareScript(t, sizes, func(s *script) {
		importBytes, floodBytes := s.measureImportsAndFloods(3 * time.Second)
		s.assertTrue(isWithinFactor(importBytes, 2), "the imports stored %d bytes, expected within a factor of 2", importBytes)
		s.assertTrue(isWithinFactor(floodBytes, 3), "the floods stored %d bytes, expected within a factor of 3", floodBytes)
	})
}

func TestImportResumesAfterOneWithTheHighestWeightInAnotherShard(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a saturated disk")
	}
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth, sizes.storage.SegmentBytes = 1, 3, []int{4}, 20e6, 8<<20
	runBareScript(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000}) // It keeps the flood's share small.
		s.startGroupWriters(1, 16, 1, 16_000)
		light := s.startGroupWriters(2, 2, 2, 40<<10)
		s.advance(2 * time.Second)
		heavy := s.startWeightedWriters(3, 10_000, 4, 2, 40<<10)
		s.advance(time.Second)
		heavy.isStopped = true
		s.advance(2 * time.Second)
		light.storedBytes = 0
		s.advance(time.Second)
		s.assertTrue(light.storedBytes > 2e6, "the import stored %d bytes in the third second after the other, expected a tenth of the disk", light.storedBytes)
		s.settings.diskBandwidth = 1e9
	})
}

func TestImportsOfThreeLeadersShareByWeight(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth, sizes.storage.SegmentBytes = 12, []int{9}, 30e6, 8<<20
	var importBytes []int
	runScriptWith(t, sizes, func(s *script) { importBytes, _ = s.measureImportsAndFloods(2 * time.Second) })
	knownissue.ExpectFailure(t, "imports-of-different-leaders-converge-slowly", !isWithinFactor(importBytes, 2),
		"the imports stored %d bytes, expected within a factor of 2", importBytes)
}

// Each shard has an unfinished upload, and nothing else is written.
func TestStagedChunksOfManyShardsDoNotCopyEachOtherWithoutEnd(t *testing.T) {
	const groupCount, stagedChunkCount = 8, 15
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = groupCount, []int{groupCount + 1}
	runScriptWith(t, sizes, func(s *script) {
		for groupID := uint32(1); groupID <= groupCount; groupID++ {
			importer := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
			for _, m := range s.listMachines() { // The followers refuse it.
				s.submit(routeTo(m), s.newWrite(importer, stagedChunkCount+1, 64<<10), attemptOptions{stallAtBytes: stagedChunkCount << 16})
			}
		}
		s.advance(2 * time.Second)
		stagedBytes := uint64(s.a.countStagedBytes())
		s.assertTrue(stagedBytes > 4*sizes.storage.SegmentBytes, "%d bytes are staged, expected over 4 segments", stagedBytes)
		actual := s.a.process.store.WAL.GetEndPosition()
		s.assertTrue(actual < 2*stagedBytes, "%d bytes were written to the WAL, expected under twice the %d that are staged", actual, stagedBytes)
	})
}
