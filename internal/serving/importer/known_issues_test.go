package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

// The marker of a killed process precedes its last append, so it expires first.
func TestKilledImportIsNotStoredAgainWithATokenThatCannotRead(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{CheckRead: func(*fairlogv1.ReadRequest) *fairlogv1.Failure {
		return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "the token lacks the scope read")
	}})
	importEachLine(t, node, "a", "b")
	if _, err := node.Trim(t.Context(), &fairlogv1.TrimRequest{Offset: 1}); err != nil {
		t.Fatal(err)
	}
	node.ExpireKey("import/test/0/0", time.Now())
	node.ExpireKey(markerKey, time.Now())
	if _, err := runImport(t.Context(), node, strings.NewReader("a\nb\n"), false); err != nil && !errors.Is(err, ErrProgressExpired) {
		t.Fatal(err)
	}
	records := node.GetRecords()
	knownissue.ExpectFailure(t, "import-resume-expired-key", len(records) > 2, "records = %q, expected a and b once", records)
}
