package importer

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

// startIdleImport stores one append and the marker, whose fence token the Importer does not receive, and then laterKeys.
func startIdleImport(t *testing.T, node *mocknode.Node, laterKeys ...string) *Importer {
	t.Helper()
	connection, err := client.New(t.Context(), client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	job := New(connection, Options{Tenant: mocknode.TenantName, ID: "test"})
	result, appendErr := connection.Append(t.Context(), job.newAppend(job.formatNextKey(), [][]byte{[]byte("a")}))
	job.recordProgress(result, false, 0)
	_, err = connection.ResolveKey(t.Context(), job.newKeyRequest(markerKey))
	if err := errors.Join(appendErr, err); err != nil {
		t.Fatal(err)
	}
	for _, key := range laterKeys {
		if _, err := connection.Append(t.Context(), job.newAppend(key, [][]byte{[]byte("x")})); err != nil {
			t.Fatal(err)
		}
	}
	return job
}

// checkOwnershipAfterExpiry expires the import's only key and laterKeys, and returns the result of checkOwnership.
func checkOwnershipAfterExpiry(t *testing.T, node *mocknode.Node, job *Importer, laterKeys ...string) error {
	for _, key := range append(laterKeys, job.last.key) {
		node.ExpireKey(key, time.Now())
	}
	return job.checkOwnership(t.Context(), job.last.key, [][]byte{[]byte("b")})
}

func TestIdleImportContinuesAfterTheResultOfItsRenewalIsLost(t *testing.T) {
	var isFailing atomic.Bool
	node := mocknode.Start(t, mocknode.Options{CheckRead: refuseRead, CheckResolve: func() *fairlogv1.Failure {
		if isFailing.Swap(false) {
			return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "injected failure")
		}
		return nil
	}})
	job := startIdleImport(t, node)
	if isFailing.Store(true); job.renewMarker(t.Context()) == nil {
		t.Fatal("renewMarker = nil, expected an error")
	}
	job.verifyOwnMarker(t.Context())
	if err := checkOwnershipAfterExpiry(t, node, job); err != nil {
		t.Errorf("checkOwnership = %v, expected nil", err)
	}
}

func TestOwnershipOfAnIdleImportThatReachedNoLeaderBeforeTheExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		laterKeys       []string
		expiredKeyCount int
		expected        error
	}{
		"no later append":             {},
		"append of another writer":    {laterKeys: []string{"other"}},
		"takeover":                    {[]string{"other", "import/test/1/1"}, 0, ErrSuperseded},
		"partly expired takeover":     {[]string{"other", "import/test/1/1", "import/test/1/2"}, 2, ErrSuperseded},
		"completely expired takeover": {[]string{"other", "import/test/1/1"}, 2, ErrOwnershipUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			node := mocknode.Start(t, mocknode.Options{RenewsAppendMarkers: test.expiredKeyCount < len(test.laterKeys)})
			job := startIdleImport(t, node, test.laterKeys...)
			if err := checkOwnershipAfterExpiry(t, node, job, test.laterKeys[:test.expiredKeyCount]...); !errors.Is(err, test.expected) {
				t.Errorf("checkOwnership = %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestIdleImportThatReachedNoLeaderContinuesWithATokenThatCannotRead(t *testing.T) {
	node := startNodeThatRefusesReads(t)
	if err := checkOwnershipAfterExpiry(t, node, startIdleImport(t, node)); err != nil {
		t.Errorf("checkOwnership = %v, expected nil", err)
	}
}

func TestIdleImportThatReachedNoLeaderContinuesBesideAnotherWriter(t *testing.T) {
	node := startNodeThatRefusesReads(t)
	err := checkOwnershipAfterExpiry(t, node, startIdleImport(t, node, "other"))
	knownissue.ExpectFailure(t, "idle-pipe-finds-its-own-marker", errors.Is(err, ErrOwnershipUnknown), "checkOwnership = %v, expected nil", err)
}

func TestOwnershipOfAnIdleImportWithFencesBesideAnotherWriter(t *testing.T) {
	const takeoverKey = "import/test/1/1"
	// Each step is "fence", "delayed fence", "takeover", or the expiry of the oldest key that remains.
	for name, test := range map[string]struct {
		steps    []string
		expected error
	}{
		"fences outlast the last key":    {steps: []string{"fence", "expiry", "fence", "expiry", "fence", "expiry"}},
		"last fence has expired":         {[]string{"fence", "expiry", "expiry"}, ErrOwnershipUnknown},
		"fence follows an expiry":        {[]string{"fence", "takeover", "expiry", "expiry", "expiry", "fence"}, ErrOwnershipUnknown},
		"delayed attempt fences again":   {[]string{"fence", "takeover", "delayed fence", "expiry", "expiry"}, ErrOwnershipUnknown},
		"takeover follows the fence":     {[]string{"fence", "expiry", "takeover"}, ErrSuperseded},
		"fence follows a takeover":       {[]string{"fence", "takeover", "fence", "expiry", "expiry", "expiry"}, ErrOwnershipUnknown},
		"first fence follows a takeover": {[]string{"takeover", "fence", "expiry", "expiry"}, ErrOwnershipUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNodeThatRefusesReads(t)
			job := startIdleImport(t, node, "other")
			node.ExpireKey(markerKey, time.Time{})
			keys := []string{job.last.key}
			for _, step := range test.steps {
				switch step {
				case "fence":
					if job.advanceIdleFence(t.Context()); job.last.idleFenceKey != "" && !slices.Contains(keys, job.last.idleFenceKey) {
						keys = append(keys, job.last.idleFenceKey)
					}
				case "delayed fence":
					request := job.newKeyRequest(job.last.idleFenceKey)
					request.FirstSentTime = time.Now()
					if _, err := job.client.ResolveKey(t.Context(), request); err != nil {
						t.Fatal(err)
					}
					keys = append(slices.DeleteFunc(keys, func(key string) bool { return key == request.Key }), request.Key)
				case "takeover":
					if _, err := job.client.Append(t.Context(), job.newAppend(takeoverKey, [][]byte{nil})); err != nil {
						t.Fatal(err)
					}
					keys = append(keys, takeoverKey)
				default:
					node.ExpireKey(keys[0], time.Now().Add(-time.Minute))
					keys = keys[1:]
				}
			}
			if err := job.checkOwnership(t.Context(), job.last.key, [][]byte{nil}); !errors.Is(err, test.expected) {
				t.Errorf("checkOwnership = %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestIdleImportEndsAfterATakeoverWhoseMarkersHaveExpired(t *testing.T) {
	node := mocknode.Start(t, mocknode.Options{})
	job := startIdleImport(t, node, "other", "import/test/1/1")
	job.options.IsNewID = true
	err := checkOwnershipAfterExpiry(t, node, job, "other", "import/test/1/1", markerKey)
	if !errors.Is(err, ErrOwnershipUnknown) {
		t.Errorf("checkOwnership = %v, expected %v", err, ErrOwnershipUnknown)
	}
}

func TestOwnershipOfAnIdleImportWithoutMarkers(t *testing.T) {
	for name, test := range map[string]struct {
		laterKeys   []string
		nodeOptions mocknode.Options
		isNewID     bool
		expected    error
	}{
		"no later append":                 {},
		"no later append, no read scope":  {nodeOptions: mocknode.Options{CheckRead: refuseRead}},
		"takeover":                        {laterKeys: []string{"import/test/1/1"}, expected: ErrSuperseded},
		"takeover, no read scope":         {[]string{"import/test/1/1"}, mocknode.Options{CheckRead: refuseRead}, false, ErrOwnershipUnknown},
		"takeover after another append":   {laterKeys: []string{"other", "import/test/1/1"}, expected: ErrOwnershipUnknown},
		"new ID, takeover":                {laterKeys: []string{"import/test/1/1"}, isNewID: true, expected: ErrSuperseded},
		"new ID, another writer's append": {laterKeys: []string{"other"}, isNewID: true, expected: ErrOwnershipUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			node := mocknode.Start(t, test.nodeOptions)
			job := startIdleImport(t, node, test.laterKeys...)
			job.options.IsNewID = test.isNewID
			node.ExpireKey(markerKey, time.Now())
			if err := checkOwnershipAfterExpiry(t, node, job, test.laterKeys...); !errors.Is(err, test.expected) {
				t.Errorf("checkOwnership = %v, expected %v", err, test.expected)
			}
		})
	}
}
