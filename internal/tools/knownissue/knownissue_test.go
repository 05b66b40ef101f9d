package knownissue

import (
	"runtime"
	"testing"
)

// recorder is a test that records how it ends.
type recorder struct {
	testing.TB
	outcome string
}

func (r *recorder) Helper()               {}
func (r *recorder) Failed() bool          { return r.outcome == "failed" }
func (r *recorder) FailNow()              { r.endTest("failed") }
func (r *recorder) Fatalf(string, ...any) { r.endTest("failed") }
func (r *recorder) Skipf(string, ...any)  { r.endTest("skipped") }

func (r *recorder) endTest(outcome string) {
	r.outcome = outcome
	runtime.Goexit()
}

func TestOutcomeOfAMarkedTest(t *testing.T) {
	for name, test := range map[string]struct {
		mark                   func(testing.TB, string, bool, string, ...any)
		isReproduced           bool
		setupOutcome, expected string
	}{
		"reproduced":           {ExpectFailure, true, "passed", "skipped"},
		"fixed":                {ExpectFailure, false, "passed", "failed"},
		"failed setup":         {ExpectFailure, true, "failed", "failed"},
		"race, reproduced":     {AllowFailure, true, "passed", "skipped"},
		"race, not reproduced": {AllowFailure, false, "passed", "passed"},
		"race, failed setup":   {AllowFailure, true, "failed", "failed"},
	} {
		r, done := &recorder{outcome: test.setupOutcome}, make(chan struct{})
		go func() {
			defer close(done)
			test.mark(r, "slug", test.isReproduced, "symptom")
		}()
		if <-done; r.outcome != test.expected {
			t.Errorf("%s: outcome = %s, expected %s", name, r.outcome, test.expected)
		}
	}
}
