package metadata

import (
	"cmp"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// requireHandover makes location, which replaces the cluster's, wait for the last one that nodes can have used.
// It does nothing if that has the same URL, or if no bucket has a log that belongs to a location.
func (s *State) requireHandover(location *metadatapb.ArchiveLocation) {
	used := s.archiveLocation
	if used.GetAwaitsHandover() {
		used = used.Previous
	}
	if used.GetNonce() != 0 && used.UrlHash != location.UrlHash && !s.isArchiveProvisional {
		location.Previous = &metadatapb.ArchiveLocation{UrlHash: used.UrlHash, Nonce: used.Nonce, Url: used.Url}
		location.AwaitsHandover = true
	}
}

func (s *State) updateArchiveLocation(request *metadatapb.UpdateArchiveLocation) *fairlogv1.Failure {
	if failure := s.CheckFormatVersion(FormatVersion4, "a handover of the archive"); failure != nil {
		return failure
	}
	if s.archiveLocation == nil || s.archiveLocation.Nonce != request.Nonce {
		return newPreconditionFailure("the archive's location is %016x, expected %016x", s.archiveLocation.GetNonce(), request.Nonce)
	}
	location := s.archiveLocation.CloneVT()
	location.Url, location.AwaitsHandover = cmp.Or(location.Url, request.Url), location.AwaitsHandover && !request.HasHandover
	location.IsHandoverWaived = location.IsHandoverWaived && !request.HasHandover
	s.archiveLocation = location
	return nil
}

// waiveHandover applies UpdateClusterRequest.old_bucket_lost.
func (s *State) waiveHandover() *fairlogv1.Failure {
	if !s.archiveLocation.GetAwaitsHandover() {
		return newPreconditionFailure("old_bucket_lost is set, but no move of the archive waits for its old bucket: " +
			"it has finished, or no node has found a copy of the archive at a new --archive-url")
	}
	location := s.archiveLocation.CloneVT()
	location.AwaitsHandover, location.IsHandoverWaived = false, s.HasFormatVersion(FormatVersion5)
	s.archiveLocation = location
	return nil
}
