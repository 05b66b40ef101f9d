package metadata

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// CheckStreamFormat returns the refusal of streams in a cluster with formatVersion, or nil.
func CheckStreamFormat(formatVersion uint32) *fairlogv1.Failure {
	return checkLogFormat("streams", formatVersion)
}

func checkLogFormat(features string, formatVersion uint32) *fairlogv1.Failure {
	if formatVersion >= FormatVersion4 {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
		"%s need format version %d, and the cluster has version %d: upgrade every node first", features, FormatVersion4, formatVersion)
}
