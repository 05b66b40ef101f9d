// Package fairlogv1 is the public protobuf API of fairlog, with its limits and cost model.
package fairlogv1

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// NewRefusal returns a Failure with the outcome NOT_STORED.
func NewRefusal(reason Reason, format string, arguments ...any) *Failure {
	return &Failure{Outcome: Outcome_NOT_STORED, Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// NewUnknown returns a Failure with the outcome UNKNOWN.
func NewUnknown(reason Reason, format string, arguments ...any) *Failure {
	return &Failure{Outcome: Outcome_UNKNOWN, Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// WithRetryAfter sets the retry hint and returns f.
func (f *Failure) WithRetryAfter(delay time.Duration) *Failure {
	f.RetryAfter = durationpb.New(delay)
	return f
}
