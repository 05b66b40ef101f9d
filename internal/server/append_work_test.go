package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestOnlyDistinctStreamNamesCostASearch(t *testing.T) {
	var names []string
	expectedVersions := map[string]uint64{}
	for index := range fairlogv1.MaxAppendStreamCount {
		names = append(names, fmt.Sprint("account-", index))
		expectedVersions[names[index]] = 0
	}
	for name, test := range map[string]struct {
		request           *fairlogv1.AppendRequest
		expectedNameCount int
	}{
		"one stream":          {&fairlogv1.AppendRequest{Streams: slices.Repeat(names[:1], 100)}, 1},
		"interleaved streams": {&fairlogv1.AppendRequest{Streams: slices.Repeat(names, 10)}, len(names)},
		"checked streams":     {&fairlogv1.AppendRequest{ExpectedVersions: expectedVersions}, len(names)},
	} {
		elementCount := len(test.request.Streams) + len(test.request.ExpectedVersions)
		expected := time.Duration(elementCount)*(tenantlimit.FieldWork+tenantlimit.StreamWork) + time.Duration(test.expectedNameCount)*tenantlimit.StreamNameWork
		summary, _ := scanAppend(codec.MustMarshal(test.request))
		if actual := summary.estimateWork(); actual != expected {
			t.Errorf("%s: work = %v, expected %v", name, actual, expected)
		}
	}
}
