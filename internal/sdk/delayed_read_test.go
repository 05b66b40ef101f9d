package sdk

import (
	"encoding/base64"
	"testing"
)

func TestDelayedReadsAreSharedByNodeAndTokenSubject(t *testing.T) {
	encodeToken := func(claims string) string {
		return "header." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".signature"
	}
	first := getDelayedReads("node1", encodeToken(`{"jti":"a","sub":"tenant:1"}`))
	for _, test := range []struct {
		address, claims string
		expected        bool
	}{
		{"node1", `{"jti":"b","sub":"tenant:1"}`, true},
		{"node1", `{"jti":"a","sub":"tenant:2"}`, false},
		{"node2", `{"jti":"a","sub":"tenant:1"}`, false},
	} {
		if actual := getDelayedReads(test.address, encodeToken(test.claims)) == first; actual != test.expected {
			t.Errorf("%s at %s shares the entry = %t, expected %t", test.claims, test.address, actual, test.expected)
		}
	}
}
