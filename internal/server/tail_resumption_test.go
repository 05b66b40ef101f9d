package server

import (
	"fmt"
	"strings"
	"testing"

	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestResumedTailStartsWithAFullPage(t *testing.T) {
	const recordCount = 10
	f := startFixture(t)
	for index := range recordCount {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint(index), strings.Repeat("x", smallResponseBytes))))
	}
	for value, expected := range map[string]int{"0": 1, "1": recordCount} {
		ctx := grpcmetadata.AppendToOutgoingContext(f.admin, sdk.ResumedTailHeader, value)
		if actual := len(must(openTail(ctx, f.leader.log, "alpha").Recv()).Records); actual != expected {
			t.Errorf("records in the first page with %s: %s = %d, expected %d", sdk.ResumedTailHeader, value, actual, expected)
		}
	}
}
