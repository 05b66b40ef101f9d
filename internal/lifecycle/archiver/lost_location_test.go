package archiver

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestNodeAnnouncesItsURLAgainAfterARecoveryHasLostItsLocation(t *testing.T) {
	for nextID, expected := range map[uint64]bool{0: true, 10: true, 11: false} {
		state := metadata.NewState()
		s := NewService(Config{Options: Options{URL: "own"}, Metadata: state})
		setLocation := func(url string, nextID uint64) {
			urlHash := xxhash.Sum64String(url)
			state.Restore(&metadatapb.Cluster{
				FormatVersion: metadata.FormatVersion3, ArchiveLocation: &metadatapb.ArchiveLocation{UrlHash: urlHash, Nonce: urlHash, NextId: nextID},
			})
		}
		if setLocation("own", 10); s.needsLocation() {
			t.Fatal("needsLocation = true at the node's own location, expected false")
		}
		if setLocation("other", nextID); s.needsLocation() != expected {
			t.Errorf("needsLocation = %t at next_id %d, expected %t", !expected, nextID, expected)
		}
	}
}
