// Package knownissue marks the tests of open bugs as expected to fail.
//
// A marked test is named after the correct behavior. It fails as usual if its setup fails, and ends with a call
// of this package. slug names the bug's file, journal/bugs/SLUG.md.
package knownissue

import (
	"fmt"
	"testing"
)

// ExpectFailure skips the test if isReproduced. Otherwise it logs that and returns, because a race, a seed or an
// unrelated change can hide a bug. format and arguments describe the actual and the correct result.
func ExpectFailure(t testing.TB, slug string, isReproduced bool, format string, arguments ...any) {
	t.Helper()
	if t.Failed() {
		t.FailNow()
	}
	if isReproduced {
		t.Skipf("expected failure: %s (journal/bugs/%s.md)", fmt.Sprintf(format, arguments...), slug)
	}
	t.Logf("expected failure not reproduced: %s (journal/bugs/%s.md)", fmt.Sprintf(format, arguments...), slug)
}
