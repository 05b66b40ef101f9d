package localcluster

import (
	"strings"
	"testing"
)

func TestLaterArgumentOverridesAFlag(t *testing.T) {
	arguments := strings.Fields("--admission fair --join a:1 --insecure --log-level=info --admission=none --join b:1 --log-level debug")
	const expected = "--join a:1 --insecure --admission=none --join b:1 --log-level debug"
	if actual := strings.Join(removeOverriddenFlags(arguments), " "); actual != expected {
		t.Errorf("arguments = %q, expected %q", actual, expected)
	}
}
