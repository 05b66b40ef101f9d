//go:build browser

package statuspage

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"google.golang.org/protobuf/encoding/protojson"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

var (
	browserCommand = flag.String("browser", "chromium", "name or path of a Chromium executable")
	screenshotPath = flag.String("screenshot", "", "PNG file that receives a screenshot of the page")
)

const (
	validToken = "valid-token"
	markupText = `<img src="missing"><b>bold</b>`
)

// newStatus describes six nodes. Node 6 is down, and node 3's disk is slow from the second poll on.
func newStatus(pollCount int64) *fairlogv1.GetStatusResponse {
	status := &fairlogv1.GetStatusResponse{Problems: []string{"node 6 is down", "tenant " + markupText + " is throttled"}}
	for id := uint32(1); id <= 6; id++ {
		slow := id == 3 && pollCount > 1
		report := &fairlogv1.NodeReport{
			InShareP99Ms: 3 + float64(id),
			Disk:         &fairlogv1.DiskReport{FsyncP99Ms: float64(id) / 2, FreeBytes: 80e9, Slow: slow},
			Windows:      []*fairlogv1.WindowReport{{NodeId: id, WindowBytes: 500e3, OutstandingBytes: uint64(id) * 80e3, Slow: slow}},
			Tenants: []*fairlogv1.TenantUsage{
				{Tenant: fmt.Sprintf("payments-%d", id), PointRate: uint64(id) * 2e6, BulkRate: uint64(id%2) * 9e6, P99Ms: 4.2},
			},
		}
		if slow {
			report.Disk.FsyncP99Ms = 150
		}
		status.Nodes = append(status.Nodes, &fairlogv1.NodeStatus{Id: id, Zone: []string{"a", "b", markupText}[(id-1)/2], State: "up", Report: report})
		status.Groups = append(status.Groups, &fairlogv1.GroupStatus{Id: id, LeaderNodeId: 2 - id%2, ReplicaNodeIds: []uint32{2 - id%2, 4 - id%2, 6 - id%2}})
	}
	status.Nodes[0].Report.Tenants = append(status.Nodes[0].Report.Tenants, &fairlogv1.TenantUsage{Tenant: markupText, BulkRate: 40e6, Throttled: true})
	status.Nodes[5].State, status.Nodes[5].Report = "down", nil
	return status
}

func openPage(t *testing.T, url string) *rod.Page {
	t.Helper()
	browserPath, err := exec.LookPath(*browserCommand)
	if err != nil {
		t.Fatalf("find the browser: %v", err)
	}
	process := launcher.New().Bin(browserPath).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update")
	controlURL := process.MustLaunch()
	t.Cleanup(process.Cleanup)
	browser := rod.New().ControlURL(controlURL).MustConnect()
	t.Cleanup(browser.MustClose)
	return browser.MustPage(url).MustSetViewport(1280, 1100, 1, false).Timeout(time.Minute)
}

func TestPageShowsLiveStatusInBrowser(t *testing.T) {
	var pollCount atomic.Int64
	var unavailable atomic.Bool
	mux := http.NewServeMux()
	mux.Handle("/", Handler())
	mux.HandleFunc("/v1/status", func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") != "Bearer "+validToken:
			http.Error(response, `{"message": "invalid signature"}`, http.StatusUnauthorized)
		case unavailable.Load():
			http.Error(response, `{"message": "the node is stopping"}`, http.StatusServiceUnavailable)
		default:
			fmt.Fprint(response, protojson.MarshalOptions{EmitUnpopulated: true}.Format(newStatus(pollCount.Add(1))))
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)
	submitToken := func(token string) {
		page.MustElement("#sign-in:not([hidden]) #token").MustInput(token)
		page.MustElement("#sign-in button").MustClick()
	}

	submitToken("invalid-token")
	page.MustElementR("#error", "refused: invalid signature")
	submitToken(validToken)
	page.MustElementR("#fsync-plot .legend", "node 3: 150 ms")
	for selector, expected := range map[string]string{
		"#summary":        "5 of 6 nodes up",
		"#problems":       markupText,
		"#zones":          "zone " + markupText,
		"#zones .warning": "slow disk",
		"#zones .failure": "node 6",
		"#commit-plot":    "node 2: 5.0 ms",
		"#windows":        "240.0 kB of 500.0 kB, slow",
		"#leaders":        "3 of 3",
		"#tenants .label": markupText,
	} {
		if actual := page.MustElement(selector).MustText(); !strings.Contains(actual, expected) {
			t.Errorf("text of %s = %q, expected to contain %q", selector, actual, expected)
		}
	}
	if actual, expected := len(page.MustElements("#fsync-plot path[d*=L]")), 5; actual != expected {
		t.Errorf("fsync plot line count = %d, expected %d", actual, expected)
	}
	if actual := len(page.MustElements("img, b")); actual != 0 {
		t.Errorf("count of elements created from response text = %d, expected 0", actual)
	}
	if *screenshotPath != "" {
		page.MustScreenshot(*screenshotPath)
	}

	unavailable.Store(true)
	page.MustElementR("#error", "retrying: the node is stopping")
	unavailable.Store(false)
	page.MustElement("#error[hidden]")

	page.MustReload().MustElementR("#summary", "nodes up")
	page.MustElement("#sign-out").MustClick()
	page.MustReload().MustElement("#sign-in:not([hidden])")
}
