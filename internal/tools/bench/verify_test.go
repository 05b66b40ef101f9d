package bench

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

const (
	verifiedTenant   = "p1-writers-1"
	verifiedWorkload = `
duration: 10s
cluster: {retention_age: %v}
populations:
  - {name: writers, tenants: 1, rate: 30, record_bytes: {median: 100, sigma: 0.5}, records_per_append: 2}
  - {name: ordered, same_tenants_as: writers, rate: 10, record_bytes: 50, records_per_append: 2, keys: ordered}
`
)

// answerOnce replaces the answer to the 100th append.
func answerOnce(f *fakeLog, answer func(client.AppendRequest) (client.AppendResult, error)) {
	f.answer = func(callNumber int, request client.AppendRequest) (client.AppendResult, bool, error) {
		if callNumber != 100 {
			return client.AppendResult{}, false, nil
		}
		result, err := answer(request)
		return result, true, err
	}
}

func TestVerificationDetectsEachViolation(t *testing.T) {
	storeAndRefuse := func(f *fakeLog) {
		answerOnce(f, func(r client.AppendRequest) (client.AppendResult, error) { return f.storeAppend(r), errThrottled })
	}
	trimOldAppends := func(f *fakeLog) { f.startOffsets[verifiedTenant] = 300 }
	for name, test := range map[string]struct {
		retentionAge    time.Duration
		before, after   func(*fakeLog) // The load.
		expectedFailure string
	}{
		"correct":         {},
		"correct trimmed": {retentionAge: 3 * time.Second, after: trimOldAppends},
		"correct trimmed during the read": {retentionAge: 3 * time.Second, after: func(f *fakeLog) {
			f.beforeRead = func() { f.startOffsets[verifiedTenant] = min(300, f.startOffsets[verifiedTenant]+40) }
		}},
		"lost tail": {expectedFailure: "stored appends are lost", after: func(f *fakeLog) {
			f.records[verifiedTenant] = f.records[verifiedTenant][:100]
		}},
		"flipped bit": {expectedFailure: "offset 51 has other content", after: func(f *fakeLog) { f.records[verifiedTenant][51].Data[3] ^= 1 }},
		"truncated record": {expectedFailure: "and 5 bytes", after: func(f *fakeLog) {
			f.records[verifiedTenant][51].Data = f.records[verifiedTenant][51].Data[:5]
		}},
		"split append": {expectedFailure: "contradicts the preceding records", after: func(f *fakeLog) {
			f.records[verifiedTenant][51].AppendFirstOffset = 51
		}},
		"exchanged appends": {expectedFailure: "at offset 50 does not read back", after: func(f *fakeLog) {
			for _, offset := range []int{50, 51} {
				a, b := &f.records[verifiedTenant][offset], &f.records[verifiedTenant][offset+2]
				a.Key, a.Data, b.Key, b.Data = b.Key, b.Data, a.Key, a.Data
			}
		}},
		"overlap": {expectedFailure: "overlaps another", before: func(f *fakeLog) {
			answerOnce(f, func(client.AppendRequest) (client.AppendResult, error) {
				return client.AppendResult{FirstOffset: 10, RecordCount: 2}, nil
			})
		}},
		"offset never sent": {expectedFailure: "records were sent", before: func(f *fakeLog) {
			answerOnce(f, func(client.AppendRequest) (client.AppendResult, error) {
				return client.AppendResult{FirstOffset: 1 << 40, RecordCount: 2}, nil
			})
		}},
		"wrong record count": {expectedFailure: "acknowledged with 1 records", before: func(f *fakeLog) {
			answerOnce(f, func(client.AppendRequest) (client.AppendResult, error) {
				return client.AppendResult{RecordCount: 1}, nil
			})
		}},
		"merged keys": {expectedFailure: "whose key is unique", before: func(f *fakeLog) {
			answerOnce(f, func(client.AppendRequest) (client.AppendResult, error) {
				return client.AppendResult{}, client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_KEY_CONFLICT, "conflict"))
			})
		}},
		"stored twice": {expectedFailure: "is a copy of append", before: func(f *fakeLog) {
			answerOnce(f, func(r client.AppendRequest) (client.AppendResult, error) {
				f.storeAppend(r)
				return f.storeAppend(r), nil
			})
		}},
		"refused but stored": {expectedFailure: "which was refused", before: storeAndRefuse},
		"refused but stored and trimmed": {
			expectedFailure: "holds no append that was acknowledged", retentionAge: 3 * time.Second, before: storeAndRefuse, after: trimOldAppends,
		},
		"foreign append at the end": {expectedFailure: "never sent to this tenant", after: func(f *fakeLog) {
			f.storeAppend(client.AppendRequest{Tenant: verifiedTenant, Key: "foreign", Records: [][]byte{{1}}})
		}},
		"stored but resolved as not stored": {expectedFailure: "which was resolved as not stored", after: func(f *fakeLog) { clear(f.keys) }},
		"absent but resolved as stored": {expectedFailure: "overlaps another", before: func(f *fakeLog) {
			answerOnce(f, func(r client.AppendRequest) (client.AppendResult, error) {
				f.keys[r.Key] = client.KeyResult{State: client.KeyStored, RecordCount: 2}
				return client.AppendResult{}, errTimeout
			})
		}},
		"unknown expired": {expectedFailure: "resolves as", before: func(f *fakeLog) {
			answerOnce(f, func(r client.AppendRequest) (client.AppendResult, error) {
				f.keys[r.Key] = client.KeyResult{State: client.KeyExpired}
				return client.AppendResult{}, errTimeout
			})
		}},
		"trimmed key forgotten": {expectedFailure: "at the trimmed offset 0 resolves as", retentionAge: 3 * time.Second, after: func(f *fakeLog) {
			trimOldAppends(f)
			delete(f.keys, f.records[verifiedTenant][0].Key)
		}},
		"trimmed without retention": {expectedFailure: "retention_age 0s does not permit", after: trimOldAppends},
		"trimmed early":             {expectedFailure: "retention_age 1m0s does not permit", retentionAge: time.Minute, after: trimOldAppends},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := newFakeLog()
				if test.before != nil {
					test.before(log)
				}
				g := newTestGenerator(t, fmt.Sprintf(verifiedWorkload, test.retentionAge), 0, 1, log)
				g.generateLoad(t.Context())
				if test.after != nil {
					test.after(log)
				}
				if err := g.verify(t.Context(), log); err != nil {
					t.Fatal(err)
				}
				checkFailures(t, g, test.expectedFailure)
				counts := g.measurement.Verification
				if test.expectedFailure == "" && (int(counts.ReadBackCount+counts.TrimmedCount) != len(log.keys) ||
					counts.TrimmedCount > 150 || (counts.TrimmedKeyCount > 0) != (test.retentionAge > 0) ||
					counts.RefusedCount == 0 || counts.UnknownStoredCount == 0 || counts.UnknownAbsentCount == 0) {
					t.Errorf("counts = %+v, expected each of %d stored appends once, and each outcome", counts, len(log.keys))
				}
			})
		})
	}
}

// checkFailures expects a failure that contains expected, or none if that is empty.
func checkFailures(t *testing.T, g *generator, expected string) {
	t.Helper()
	if actual := strings.Join(g.failures.getMessages(), "\n"); !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
		t.Errorf("failures = %q, expected %q", actual, expected)
	}
}

// staleLog omits the newest append from every read.
type staleLog struct{ *fakeLog }

func (s staleLog) Read(ctx context.Context, request client.ReadRequest) (client.ReadResult, error) {
	page, err := s.fakeLog.Read(ctx, request)
	if len(page.Records) > 0 && page.NextOffset == page.EndOffset {
		page.Records, page.NextOffset, page.EndOffset = page.Records[:len(page.Records)-1], page.NextOffset-1, page.EndOffset-1
	}
	return page, err
}

func TestReadersDetectStaleReads(t *testing.T) {
	const source = `
duration: 2s
populations:
  - {name: writers, tenants: 3, rate: 100, record_bytes: 10}
  - {name: latest, same_tenants_as: writers, tenants: 2, class: read, rate: 100, read: {from: last_ack}}
  - {name: history, same_tenants_as: latest, class: read, rate: 100, read: {from: start}}
`
	for expectedFailure, log := range map[string]logClient{"": newFakeLog(), "which was acknowledged before it": staleLog{newFakeLog()}} {
		synctest.Test(t, func(t *testing.T) {
			g := newTestGenerator(t, source, 0, 1, log)
			g.generateLoad(t.Context())
			g.finishMeasurement()
			checkFailures(t, g, expectedFailure)
			if latest, history := g.measurement.Populations[1].Goodput, g.measurement.Populations[2].Goodput; history.Bytes <= latest.Bytes {
				t.Errorf("bytes read from start = %d, expected more than the %d from last_ack", history.Bytes, latest.Bytes)
			}
		})
	}
}

// forgetfulLog finds no key.
type forgetfulLog struct{ *fakeLog }

func (forgetfulLog) LookupKey(context.Context, client.KeyRequest) (client.KeyResult, error) {
	return client.KeyResult{State: client.KeyNotFound}, nil
}

func TestLookupsDetectALostKey(t *testing.T) {
	const source = `
duration: 1s
populations:
  - {name: writers, tenants: 3, rate: 100, record_bytes: 10}
  - {name: lookups, same_tenants_as: writers, class: read, rate: 100, read: {from: last_key}}
`
	for expectedFailure, log := range map[string]logClient{"": newFakeLog(), "a lookup of key": forgetfulLog{newFakeLog()}} {
		synctest.Test(t, func(t *testing.T) {
			g := newTestGenerator(t, source, 0, 1, log)
			g.generateLoad(t.Context())
			g.finishMeasurement()
			checkFailures(t, g, expectedFailure)
		})
	}
}

func TestOutstandingBytesMustReturnToZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, leakedBytes := range []uint64{0, 4096} {
			var callCount uint64
			err := waitUntilGroupsIdle(t.Context(), func(context.Context) (*fairlogv1.GetStatusResponse, error) {
				callCount++
				return &fairlogv1.GetStatusResponse{Groups: []*fairlogv1.GroupStatus{
					{Id: 1, LeaderNodeId: 1, OutstandingBytes: callCount % 2},
					{Id: 2, LeaderNodeId: 1, OutstandingBytes: (callCount+1)%2 + leakedBytes},
				}}, nil
			}, idleTimeout)
			if (err != nil) != (leakedBytes > 0) {
				t.Errorf("error with %d leaked bytes = %v", leakedBytes, err)
			}
		}
	})
}
