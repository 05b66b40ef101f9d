package leader_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// setStreamRecords gives an append recordCount records of recordBytes in the stream "s".
func setStreamRecords(recordCount, recordBytes int) func(*nodeapi.Append) {
	return func(request *nodeapi.Append) {
		request.Records = slices.Repeat([][]byte{make([]byte, recordBytes)}, recordCount)
		digest, bodyBytes := record.DigestRecords(request.Records)
		request.RecordCount, request.BodyBytes, request.Digest = uint32(recordCount), uint32(bodyBytes), digest
		request.Streams, _ = nodeapi.NewAppendStreams(recordCount, slices.Repeat([]string{"s"}, recordCount), nil)
	}
}

func commitAppend(f *leadertest.Fixture, tenant, key string, changes ...func(*nodeapi.Append)) *attempt {
	a := submitAppend(f, tenant, key, changes...)
	f.Commit()
	f.Loop.Advance(10 * time.Millisecond)
	f.Commit()
	return a
}

func flushKeys(t *testing.T, f *leadertest.Fixture) {
	t.Helper()
	isFlushed := false
	f.GetKeys().Flush(func(_ []byte, err error) { isFlushed = err == nil })
	if f.Loop.Advance(time.Second); !isFlushed {
		t.Fatal("the key index has not been flushed")
	}
}

func TestStreamIndexIsLimitedByTheQuota(t *testing.T) {
	const quotaBytes = 100_000
	f := leadertest.New(t, "a")
	update := &fairlogv1.UpdateTenantRequest{Name: "a", StorageQuota: new(uint64(quotaBytes))}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}})
	for index := range 3 { // Each takes 35,000 bytes of the index, and about 2,000 of the log.
		expectOutcome(t, "stored", commitAppend(f, "a", strconv.Itoa(index), setStreamRecords(1000, 0)))
		flushKeys(t, f)
	}
	expectOutcome(t, "QUOTA_EXCEEDED", commitAppend(f, "a", "3", setStreamRecords(1000, 0)))
	expectOutcome(t, "stored", commitAppend(f, "a", "without streams"))
}

func TestConcurrentStreamReadsCopyABoundedSizeInOneRound(t *testing.T) {
	const readCount, recordBytes = 64, 32 << 10
	f := leadertest.New(t, "a")
	expectOutcome(t, "stored", commitAppend(f, "a", "key", setStreamRecords(1, recordBytes)))
	finishedCount, roundCount, maxRoundCount := 0, 0, 0
	f.Loop.SetBatchHook(func() {
		maxRoundCount, roundCount = max(maxRoundCount, roundCount), 0
		f.Set.RunRound(f.Loop.Now())
	})
	request := nodeapi.ReadRequest{TenantID: f.Metadata.GetTenantByName("a").Id, MaxBytes: 1 << 20, Stream: &nodeapi.StreamRead{Name: []byte("s")}}
	for range readCount {
		f.Loop.Post(func() {
			f.Set.Read(request, func(result nodeapi.ReadResult, _ *fairlogv1.Failure) {
				finishedCount, roundCount = finishedCount+len(result.Appends), roundCount+1
			})
		})
	}
	if f.Commit(); finishedCount != readCount || maxRoundCount*recordBytes > 256<<10 {
		t.Errorf("%d reads have finished, up to %d in one round; expected %d, and at most 256 KiB in a round", finishedCount, maxRoundCount, readCount)
	}
}

func TestOnlyLookupsThatStoreNothingWaitForTheDiskBudget(t *testing.T) {
	const keyCount, operationRate = 1500, 200
	f := leadertest.New(t, "a", "b")
	for index := range keyCount {
		expectOutcome(t, "stored", commitAppend(f, "a", strconv.Itoa(index)), commitAppend(f, "b", strconv.Itoa(index)))
	}
	flushKeys(t, f)
	f.GetIOScheduler().SetLimits(ioscheduler.Limits{OperationsPerSecond: operationRate})
	// countRetries returns how many retries of stored keys end without a wait.
	countRetries := func(tenant string) (duplicateCount int) {
		for index := range keyCount {
			a := submitAppend(f, tenant, strconv.Itoa(index))
			if f.Commit(); a.describeOutcome() != "duplicate" {
				break
			}
			duplicateCount++
		}
		return duplicateCount
	}
	if actual := countRetries("a"); actual < 1000 || actual > 1100 {
		t.Errorf("%d retries have ended without a wait, expected the burst of about 1000", actual)
	}
	for index := range keyCount { // Each looks up its predecessor on disk.
		a := submitAppend(f, "b", fmt.Sprint("new ", index), setAfterKey(strconv.Itoa(index)))
		f.Commit()
		expectOutcome(t, "stored", a)
	}
	isAnswered := false
	f.Loop.Post(func() {
		query := nodeapi.KeyQuery{TenantID: f.Metadata.GetTenantByName("b").Id, Key: []byte("0")}
		f.Set.QueryKey(query, func(response *fairlogv1.KeyResponse, _ *fairlogv1.Failure) {
			isAnswered = response.GetState() == fairlogv1.KeyResponse_STORED
		})
	})
	if f.Commit(); isAnswered {
		t.Error("LookupKey has not waited for the exhausted budget")
	}
	if f.Loop.Advance(time.Second); !isAnswered {
		t.Error("LookupKey has no answer after 1 s")
	}
}

func TestThrottledLookupsDoNotSustainThePacing(t *testing.T) {
	const keyCount, operationRate, retryRate = 5000, 10, 500
	f := leadertest.New(t, "a")
	for index := range keyCount {
		expectOutcome(t, "stored", commitAppend(f, "a", strconv.Itoa(index)))
	}
	flushKeys(t, f)
	f.GetIOScheduler().SetLimits(ioscheduler.Limits{OperationsPerSecond: operationRate})
	var retries []*attempt
	for index := range keyCount {
		retries = append(retries, submitAppend(f, "a", strconv.Itoa(index)))
		f.Commit()
		f.Loop.Advance(time.Second / retryRate)
	}
	duplicateCount := 0
	for _, retry := range retries[keyCount-5*retryRate:] { // The burst has ended.
		if retry.describeOutcome() == "duplicate" {
			duplicateCount++
		}
	}
	if duplicateCount < 400 {
		t.Errorf("%d retries have been answered in the last 5 s, expected about 100 a second", duplicateCount)
	}
}

func TestConsumersBeyondTheMemoryOfTheGroupAreRefused(t *testing.T) {
	f := leadertest.New(t, "b", "a")
	f.MaxConsumerBytes = 400 // Two consumers with names of 128 bytes.
	makeChange := func(name string) nodeapi.ConsumerChange {
		return nodeapi.ConsumerChange{Name: strings.Repeat(name, 128)}
	}
	var attempts []*changeAttempt
	for _, name := range []string{"1", "2", "3"} {
		attempts = append(attempts, submitChange(f, makeChange(name)))
	}
	f.Commit()
	attempts[1].expectOutcome(t, "generation 1")
	attempts[2].expectOutcome(t, "QUOTA_EXCEEDED")

	update, deletion := makeChange("1"), makeChange("2")
	update.ExpectedGeneration, deletion.IsDeletion = 1, true
	commitChange(f, update).expectOutcome(t, "generation 2")
	commitChange(f, deletion)
	f.Loop.Advance(time.Second)
	commitChange(f, makeChange("3")).expectOutcome(t, "generation 2")

	first, isStored := makeChange("1"), false
	first.TenantID = f.Metadata.GetTenantByName("b").Id
	f.Loop.Post(func() {
		f.Set.ChangeConsumer(first, func(_ *fairlogv1.Consumer, failure *fairlogv1.Failure) { isStored = failure == nil })
	})
	if f.Commit(); !isStored {
		t.Error("the first consumer of another tenant is refused")
	}
}
