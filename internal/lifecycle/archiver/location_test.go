package archiver

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestUnfinishedRestoreNeedsTheEarlierBucket(t *testing.T) {
	const tenantID = 5
	s := NewService(Config{Metadata: metadata.NewState()})
	s.config.Metadata.Restore(&metadatapb.Cluster{
		ArchiveLocation: &metadatapb.ArchiveLocation{Nonce: locationNonceMask, NextId: tenantID + 1},
		Groups:          []*metadatapb.Group{{Id: 0}, {Id: 1}},
		Tenants: []*metadatapb.Tenant{
			{Id: tenantID, LogId: tenantID, GroupId: 1, Name: "payments", Origin: &metadatapb.Origin{Restoring: true}},
		},
	})
	state := &groupstate.State{Logs: map[uint64]*groupstate.Log{tenantID: {
		TenantID: tenantID, Phase: groupstate.Importing, Archive: &groupstate.Archive{Uploaded: groupstate.Progress{KeyTime: 1}},
	}}}
	lag, _ := s.measureLogs(state, nil, 0)
	if hasLog := s.HasLogAtEarlierLocation(state); !hasLog || lag == 0 {
		t.Errorf("HasLogAtEarlierLocation = %t and lag = %v, expected true and a lag", hasLog, lag)
	}
}
