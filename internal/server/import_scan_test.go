package server

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestImportScanGivesAnAppendTokenOnlyTheKeyOfItsImport(t *testing.T) {
	f := startFixture(t)
	for _, key := range []string{"first", "import/daily/0/0", "import/daily/0/1", "import/daily/1/0/0", "import/daily/user/name"} {
		request := newAppend("alpha", key, "data")
		request.Headers = map[string]string{"name": "value"}
		must(f.leader.log.Append(f.admin, request))
	}
	appendContext := f.withToken(f.createToken("alpha", "append").Token)
	scanContext := grpcmetadata.AppendToOutgoingContext(appendContext, sdk.ImportIDHeader, "daily")
	trimContext := grpcmetadata.AppendToOutgoingContext(f.withToken(f.createToken("alpha", "trim").Token), sdk.ImportIDHeader, "daily")
	request := &fairlogv1.ReadRequest{Tenant: "alpha", MaxBytes: 1}
	expected := &fairlogv1.ReadResponse{Records: []*fairlogv1.Record{{}, {Offset: 2, IdempotencyKey: "import/daily/0/1"}, {Offset: 4}}}
	for _, node := range []*testNode{f.leader, f.follower} {
		actual := &fairlogv1.ReadResponse{Records: must(node.log.Read(scanContext, request)).Records}
		if !proto.Equal(actual, expected) {
			t.Errorf("records = %v, expected %v", actual, expected)
		}
		const denied = fairlogv1.Reason_PERMISSION_DENIED
		f.expectRefusal("Read without an import ID", getError(node.log.Read(appendContext, request)), denied)
		f.expectRefusal("scan with the scope trim", getError(node.log.Read(trimContext, request)), denied)
		f.expectRefusal("scan of another tenant", getError(node.log.Read(scanContext, &fairlogv1.ReadRequest{Tenant: "beta"})), denied)
	}
}

func TestImportScanFindsAKeyThatIsNotUTF8(t *testing.T) {
	f := startFixture(t)
	const expected = "import/m\xe4rz/0/0"
	request := newAppend("alpha", "", "data")
	request.BinaryIdempotencyKey = []byte(expected)
	must(f.leader.log.Append(f.admin, request))
	scanContext := grpcmetadata.AppendToOutgoingContext(f.admin, sdk.ImportIDHeader, "m\xe4rz")
	for _, node := range []*testNode{f.leader, f.follower} {
		records := must(node.log.Read(scanContext, &fairlogv1.ReadRequest{Tenant: "alpha"})).Records
		if len(records) != 1 || string(records[0].BinaryIdempotencyKey) != expected {
			t.Errorf("records = %v, expected one with binary_idempotency_key %q", records, expected)
		}
	}
}

func TestImportScanComparesOneKeyForEachAppend(t *testing.T) {
	records := slices.Concat(
		slices.Repeat([]*fairlogv1.Record{{IdempotencyKey: "import/daily/0/0"}}, 2),
		slices.Repeat([]*fairlogv1.Record{{AppendFirstOffset: 2, BinaryIdempotencyKey: bytes.Repeat([]byte{0xff}, fairlogv1.MaxKeyBytes)}}, 1000))
	var matchIndex int
	allocationCount := testing.AllocsPerRun(100, func() { matchIndex = findLastImportRecord(records, "daily") })
	if matchIndex != 1 || allocationCount >= 1000 {
		t.Errorf("matchIndex = %d and allocationCount = %v, expected 1 and less than one for each of 1000 records", matchIndex, allocationCount)
	}
}

func TestImportScanEndsAfterTheFirstSecondsOfTheLog(t *testing.T) {
	const pageCount = 4
	f := startFixture(t)
	for index := range pageCount {
		must(f.leader.log.Append(f.admin, newAppend("alpha", strings.Repeat("k", index+1), strings.Repeat("x", defaultReadBytes))))
	}
	f.runOnLoop(func() {
		log := f.cluster.logs[f.leader.metadata.GetTenantByName("alpha").Id]
		for index, age := range []time.Duration{0, sdk.MaxUnmarkedTime, sdk.MaxUnmarkedTime + 1, time.Hour} {
			log[index].CommitTime = log[0].CommitTime + int64(age)
		}
	})
	scanContext := grpcmetadata.AppendToOutgoingContext(f.withToken(f.createToken("alpha", "append").Token), sdk.ImportIDHeader, "daily")
	for _, node := range []*testNode{f.leader, f.follower} {
		for offset, expected := range []uint64{1, 2, pageCount, pageCount} {
			if actual := must(node.log.Read(scanContext, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: uint64(offset)})).NextOffset; actual != expected {
				t.Errorf("next_offset of the page at offset %d = %d, expected %d", offset, actual, expected)
			}
		}
	}
	f.waitUntilReleased()
}
