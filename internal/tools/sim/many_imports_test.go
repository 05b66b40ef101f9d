package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// countStagedBytes returns the size of the chunks of unfinished uploads on m.
func (m *machine) countStagedBytes() (sizeBytes int) {
	for groupID := range uint32(m.simulation.settings.groupCount) {
		for _, chunk := range m.process.engine.GetGroupState(groupID + 1).ListStagedChunks() {
			sizeBytes += int(chunk.Length)
		}
	}
	return sizeBytes
}

func TestManyImportsOnSlowDisksEndBetweenChangesOfLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const importerCount, importBytes, duration = 100, 64 * 60_000, 30 * time.Second
	// The disks write each byte twice, so they can store 39 imports. The staged bytes take them 3 s.
	const minStoredCount, maxStagedBytes = 18, 30_000_000
	sizes := makeScriptSettings()
	sizes.diskBandwidth, sizes.storage.SegmentBytes = 10e6, 8<<20
	runScriptWith(t, sizes, func(s *script) {
		var importers []*tenant
		for range importerCount {
			importers = append(importers, s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: 1 << 20}))
		}
		imports, peakStagedBytes := &load{}, 0
		s.workload.isRunning = true
		for _, importer := range importers {
			s.sendLoadWrite(imports, s.newWrite(importer, 64, 60_000), func() {})
		}
		for second := range duration / time.Second {
			s.advance(time.Second)
			peakStagedBytes = max(peakStagedBytes, s.a.countStagedBytes())
			if second == 5 {
				startTime := s.now
				s.store(s.newWrite(s.tenant, 2, 60_000))
				s.assertTrue(s.now-startTime < time.Second, "a small bulk append took %v, expected under 1s", s.now-startTime)
			}
			if second%10 == 9 {
				s.moveLeader(map[bool]*machine{true: s.b, false: s.a}[s.waitForLeader() == s.a])
			}
		}
		storedCount := imports.storedBytes / importBytes
		s.assertTrue(storedCount >= minStoredCount && peakStagedBytes <= maxStagedBytes,
			"%d imports were stored and up to %d bytes were staged, expected at least %d and at most %d", storedCount, peakStagedBytes, minStoredCount, maxStagedBytes)
		s.settings.diskBandwidth = 1e9
	})
}

// The first two have the grants, and send no chunk.
func TestUploadsThatSendNothingDeferNoOther(t *testing.T) {
	runScript(t, func(s *script) {
		for range 2 {
			idle := s.addTenant(&fairlogv1.CreateTenantRequest{})
			s.after(time.Second-s.now%time.Second, func() {
				s.submit(routeTo(s.a), s.newWrite(idle, 32, 60_000), attemptOptions{stallAtBytes: 1})
			})
		}
		s.advance(time.Second - s.now%time.Second + 10*time.Millisecond)
		startTime := s.now
		s.store(s.newWrite(s.tenant, 32, 60_000))
		s.assertTrue(s.now-startTime < 500*time.Millisecond, "the upload took %v, expected under 500ms", s.now-startTime)
	})
}

func TestUploadIsNotDeferredBehindThoseThatWouldEndLater(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.diskBandwidth, sizes.storage.SegmentBytes = 10e6, 8<<20
	runScriptWith(t, sizes, func(s *script) {
		heavy := s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 100, RetentionBytes: 1 << 20})
		s.workload.isRunning = true
		for range 6 {
			s.sendLoadWrite(&load{}, s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: 1 << 20}), 250, 60_000), func() {})
		}
		s.advance(time.Second)
		startTime := s.now
		for range 3 {
			s.store(s.newWrite(heavy, 32, 60_000))
		}
		// The disks take 1.2 s for their 5.8 MB, and 3 s for one upload of another tenant.
		s.assertTrue(s.now-startTime < 3*time.Second, "the uploads with weight 100 took %v, expected under 3s", s.now-startTime)
		s.settings.diskBandwidth = 1e9
	})
}
