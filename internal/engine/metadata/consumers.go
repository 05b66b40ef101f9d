package metadata

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// CheckConsumerFormat returns the refusal of consumers in a cluster with formatVersion, or nil.
func CheckConsumerFormat(formatVersion uint32) *fairlogv1.Failure {
	return checkLogFormat("consumers", FormatVersion5, formatVersion)
}

// RefuseAsMissingConsumer returns the refusal of a request for a consumer that does not exist.
func RefuseAsMissingConsumer(tenant, name string) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "tenant %q has no consumer %q", tenant, name)
}
