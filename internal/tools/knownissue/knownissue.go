// Package knownissue marks the tests of open bugs as expected to fail.
//
// A marked test is named after the correct behavior. It fails as usual if its setup fails, and ends with a call
// of this package. slug names the bug's file, journal/bugs/SLUG.md.
package knownissue

import (
	"fmt"
	"testing"
)

// ExpectFailure ends the test of a deterministic bug. It skips the test if isReproduced, and otherwise fails it,
// so that a fix removes the mark. format and arguments describe the actual and the correct result.
func ExpectFailure(t testing.TB, slug string, isReproduced bool, format string, arguments ...any) {
	t.Helper()
	AllowFailure(t, slug, isReproduced, format, arguments...)
	t.Fatalf("the bug of journal/bugs/%s.md is not reproduced (%s): if it is fixed, replace this mark by an assertion, "+
		"and remove it from docs/known-issues.md", slug, fmt.Sprintf(format, arguments...))
}

// AllowFailure is ExpectFailure for a bug that depends on a race or a seed. It returns unless isReproduced.
func AllowFailure(t testing.TB, slug string, isReproduced bool, format string, arguments ...any) {
	t.Helper()
	if t.Failed() {
		t.FailNow()
	}
	if isReproduced {
		t.Skipf("expected failure: %s (journal/bugs/%s.md)", fmt.Sprintf(format, arguments...), slug)
	}
}
