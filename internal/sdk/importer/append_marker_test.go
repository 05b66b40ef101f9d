package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestKilledImportIsFoundLongAfterItsLastMarker(t *testing.T) {
	if actual := resumeKilledImport(t, mocknode.Options{RenewsAppendMarkers: true}); actual != 0 {
		t.Errorf("duplicateCount = %d, expected 0", actual)
	}
}

func TestKilledImportFromBeforeFormatVersion3IsFoundLongAfterItsLastMarker(t *testing.T) {
	actual := resumeKilledImport(t, mocknode.Options{})
	knownissue.ExpectFailure(t, "import-resume-expired-key", actual > 0, "duplicateCount = %d, expected 0", actual)
}

// resumeKilledImport resumes a process whose renewals failed while its second append was pending, and that was then killed.
func resumeKilledImport(t *testing.T, options mocknode.Options) (duplicateCount int) {
	node := mocknode.Start(t, options)
	connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	keys := []string{"import/test/0/0", "other-1", "other-2", "import/test/0/1"}
	for index, key := range keys {
		_, appendErr := connection.Append(t.Context(), client.AppendRequest{Tenant: mocknode.TenantName, Key: key, Records: [][]byte{[]byte("x")}})
		page, err := node.Read(t.Context(), &fairlogv1.ReadRequest{Offset: uint64(index)})
		if err := errors.Join(appendErr, err); err != nil {
			t.Fatal(err)
		}
		page.Records[0].CommitTime = timestamppb.New(time.Now().Add(time.Duration(index) * time.Minute))
	}
	expireFirstAppend(t, node)
	if _, err := runImport(t.Context(), node, strings.NewReader("x\nx\n"), false); err != nil && !errors.Is(err, ErrProgressExpired) {
		t.Fatal(err)
	}
	return len(node.GetRecords()) - len(keys)
}
