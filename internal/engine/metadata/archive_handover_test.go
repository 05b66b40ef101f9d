package metadata

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func newLocationAnnouncement(nodeID uint32, nonce uint64, url string) *metadatapb.Command {
	location := &metadatapb.ArchiveLocation{UrlHash: uint64(url[0]), Nonce: nonce, Url: url}
	request := &metadatapb.StartArchive{ArchiveId: "archive", NodeId: nodeID, ReplacedLocationNonce: nonce - 1, Location: location}
	return &metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: request}}
}

func TestFormatVersion3IgnoresTheFieldsOfAHandover(t *testing.T) {
	s := newStateOfVersion(t, FormatVersion3)
	loss := &metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: &fairlogv1.UpdateClusterRequest{OldBucketLost: true}}}
	applyAndReload(t, s, newLocationAnnouncement(1, 1, "a"), newLocationAnnouncement(2, 2, "a"), newLocationAnnouncement(2, 3, "b"), loss)
	if location := s.GetArchiveLocation(); location.Nonce != 3 || location.Url != "" || location.Previous != nil || location.AwaitsHandover {
		t.Errorf("location = {%v}, expected nonce 3 and no field of format version 4", location)
	}
	if failure := s.CheckCommandFields(loss); failure.GetReason() != fairlogv1.Reason_FAILED_PRECONDITION {
		t.Errorf("CheckCommandFields = %v, expected FAILED_PRECONDITION", failure)
	}
}

func TestHandoverWaitsForTheLastBucketThatCanHaveLogs(t *testing.T) {
	s := newStateOfVersion(t, FormatVersion4)
	for index, step := range []struct {
		nodeID           uint32
		url, expectedURL string
	}{
		{1, "wrong", ""},
		{2, "a", ""}, // The archive has been provisional.
		{1, "b", "a"},
		{1, "c", "a"},
		{1, "a", ""},
	} {
		applyAndReload(t, s, newLocationAnnouncement(step.nodeID, uint64(index+1), step.url))
		if location := s.GetArchiveLocation(); location.Previous.GetUrl() != step.expectedURL || location.AwaitsHandover != (step.expectedURL != "") {
			t.Errorf("location after step %d = {%v}, expected a wait for the URL %q", index, location, step.expectedURL)
		}
	}
}
