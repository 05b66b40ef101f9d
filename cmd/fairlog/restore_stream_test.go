package main

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// startRestoreOfOneTenant returns a cluster with an unfinished restore, and a function that makes one RestoreLog call.
func startRestoreOfOneTenant(t *testing.T, epochs ...*metadatapb.LogEpoch) (*processCluster, func(...*fairlogv1.RestoreLogRequest) error) {
	type request = fairlogv1.RestoreLogRequest
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	service, err := c.GetClusterService(1)
	c.requireNoError(err)
	origin := &metadatapb.Origin{ArchiveId: "a", TenantId: 50, HashSecret: make([]byte, 16)}
	entry, err := (&metadatapb.Tenant{Name: "payments", Origin: origin, Epochs: epochs}).MarshalVT()
	c.requireNoError(err)
	tenant, err := service.RestoreTenant(c.newContext(), &fairlogv1.RestoreTenantRequest{Tenant: entry, NextId: 100})
	c.requireNoError(err)
	return c, func(requests ...*request) error {
		stream, err := service.RestoreLog(c.newContext())
		c.requireNoError(err)
		for _, next := range slices.Insert(requests, 0, &request{TenantId: tenant.TenantId}) {
			_ = stream.Send(next) // Recv returns the cause.
		}
		_, err = stream.Recv()
		c.requireNoError(err)
		_, err = stream.Recv()
		return err
	}
}

// encodeRestoredAppend returns an append of one record that claims recordCount. A later offset has a later byte position.
func encodeRestoredAppend(offset uint64, recordCount uint32) []byte {
	return encodeRestoredAppendAt(offset, min(offset, 100)*1000, recordCount)
}

func encodeRestoredAppendAt(offset, firstByte uint64, recordCount uint32) []byte {
	records := [][]byte{[]byte("payment")}
	digest, bodyBytes := record.DigestRecords(records)
	stored := record.Append{
		CommitTime: 1, Digest: digest, FirstOffset: offset, FirstByte: firstByte, RecordCount: recordCount,
		BodyBytes: uint32(bodyBytes), Key: fmt.Append(nil, "key-", offset),
	}
	return record.EncodeBody(stored.EncodeEnvelope(nil), records)
}

func TestRestoreLogAcceptsGapsBetweenAppends(t *testing.T) {
	t.Parallel()
	c, sendRequests := startRestoreOfOneTenant(t)
	log := groupstate.Log{Start: logstore.Boundary{Offset: 9, Byte: 9000}, EndOffset: 10, LastTime: 1}
	appends := slices.Concat(encodeRestoredAppend(0, 1), encodeRestoredAppend(5, 1), encodeRestoredAppend(9, 1))
	c.requireNoError(sendRequests(&fairlogv1.RestoreLogRequest{Appends: appends}, &fairlogv1.RestoreLogRequest{Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion)}))
	c.checkStdout("read payments", "payment\n")
}

// A recovery by release 77f9a9b continued a log at byte 0 if its survivor had skipped all records.
func TestRestoreLogAcceptsARecoveredLogThatContinuesAtByte0(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		earlier                   []byte
		epochOffset, trimmedCount uint64
	}{
		"without earlier appends":  {nil, 5, 0},
		"after a gap":              {encodeRestoredAppend(3, 1), 5, 1},
		"after adjacent appends":   {encodeRestoredAppend(3, 1), 4, 0},
		"with all appends trimmed": {encodeRestoredAppend(3, 1), 4, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, sendRequests := startRestoreOfOneTenant(t, &metadatapb.LogEpoch{Id: 60, StartOffset: test.epochOffset})
			var appends []byte
			boundaries := []logstore.Boundary{{Offset: test.epochOffset}}
			for index := range uint64(3) {
				appends = append(appends, encodeRestoredAppendAt(test.epochOffset+index, uint64(len(appends)), 1)...)
				boundaries = append(boundaries, logstore.Boundary{Offset: test.epochOffset + index + 1, Byte: uint64(len(appends))})
			}
			log := groupstate.Log{Start: boundaries[test.trimmedCount], EndOffset: test.epochOffset + 3, LastTime: 1}
			c.requireNoError(sendRequests(&fairlogv1.RestoreLogRequest{Appends: slices.Concat(test.earlier, appends)},
				&fairlogv1.RestoreLogRequest{Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion)}))
			c.checkStdout("read payments", strings.Repeat("payment\n", 3-int(test.trimmedCount)))
			recordCount, expected := 3-test.trimmedCount, uint64(len(appends))-log.Start.Byte
			c.waitUntil(c.newContext(), "the size of the retained appends", func() bool { // A byte position can take one more byte.
				actual := c.fetchTenant("payments").GetUsage().GetStoredBytes()
				return actual >= expected && actual <= expected+recordCount
			})
		})
	}
}

func TestRestoreLogRefusesRequestsThatWouldDamageALog(t *testing.T) {
	t.Parallel()
	type request = fairlogv1.RestoreLogRequest
	c, sendRequests := startRestoreOfOneTenant(t)
	valid, log := encodeRestoredAppend(0, 1), (&groupstate.Log{EndOffset: 1, LastTime: 1}).EncodeWithoutAges(groupstate.DescriptorFormatVersion)
	for description, requests := range map[string][]*request{
		"wrong record count":       {{Appends: encodeRestoredAppend(0, 2)}},
		"repeated offset":          {{Appends: bytes.Repeat(valid, 2)}},
		"no envelope":              {{Appends: make([]byte, 100_000)}},
		"truncated append":         {{Appends: valid[:len(valid)-1]}, {Log: log}},
		"malformed key page":       {{KeyPage: []byte("page")}},
		"commands after ages":      {{Log: new(groupstate.Log).EncodeWithoutAges(3), Ages: []byte{0, 0, 99}}},
		"ages beside a descriptor": {{Log: log, Ages: []byte{0, 0}}},
		"truncated descriptor":     {{Log: log[:len(log)-1]}},
		"offset that overflows": {{Log: (&groupstate.Log{
			Start: logstore.Boundary{Offset: math.MaxUint64, Byte: 100}, EndOffset: math.MaxUint64,
		}).EncodeWithoutAges(groupstate.DescriptorFormatVersion)}},
		"append offset that overflows": {{Appends: encodeRestoredAppend(math.MaxUint64, 1)}, {Log: log}},
	} {
		c.checkReason(description, sendRequests(requests...), fairlogv1.Reason_INVALID_ARGUMENT)
	}
	c.checkReason("missing append", sendRequests(&request{Log: log}), fairlogv1.Reason_FAILED_PRECONDITION)
	c.checkReason("second copy", sendRequests(&request{Appends: valid[:5]}, &request{Appends: valid[5:]},
		&request{Appends: valid}, &request{Log: log}), // The next request reports the failure of appends.
		fairlogv1.Reason_FAILED_PRECONDITION)
	c.requireNoError(sendRequests(&request{Log: log}))
	c.checkStdout("read payments", "payment\n")
}
