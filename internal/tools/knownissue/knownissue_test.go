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

func (r *recorder) Helper()              {}
func (r *recorder) Failed() bool         { return r.outcome == "failed" }
func (r *recorder) FailNow()             { r.endTest("failed") }
func (r *recorder) Logf(string, ...any)  {}
func (r *recorder) Skipf(string, ...any) { r.endTest("skipped") }

func (r *recorder) endTest(outcome string) {
	r.outcome = outcome
	runtime.Goexit()
}

func TestOutcomeOfAMarkedTest(t *testing.T) {
	for name, test := range map[string]struct {
		isReproduced           bool
		setupOutcome, expected string
	}{
		"reproduced":     {true, "passed", "skipped"},
		"not reproduced": {false, "passed", "passed"},
		"failed setup":   {true, "failed", "failed"},
	} {
		r, done := &recorder{outcome: test.setupOutcome}, make(chan struct{})
		go func() {
			defer close(done)
			ExpectFailure(r, "slug", test.isReproduced, "symptom")
		}()
		if <-done; r.outcome != test.expected {
			t.Errorf("%s: outcome = %s, expected %s", name, r.outcome, test.expected)
		}
	}
}
