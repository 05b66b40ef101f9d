package metadata

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// CheckStreamFormat returns the refusal of streams in a cluster with formatVersion, or nil.
func CheckStreamFormat(formatVersion uint32) *fairlogv1.Failure {
	return checkLogFormat("streams", FormatVersion4, formatVersion)
}

// CheckRestoredLogFormat returns the refusal of a log that needs FormatVersion5 in a cluster with formatVersion, or nil.
func CheckRestoredLogFormat(formatVersion uint32) *fairlogv1.Failure {
	return checkLogFormat("this log's consumers or streams", FormatVersion5, formatVersion)
}

func checkLogFormat(features string, requiredVersion, formatVersion uint32) *fairlogv1.Failure {
	if formatVersion >= requiredVersion {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
		"%s need format version %d, and the cluster has version %d: upgrade every node first", features, requiredVersion, formatVersion)
}
