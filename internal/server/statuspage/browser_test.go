//go:build browser

package statuspage

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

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
	status := &fairlogv1.GetStatusResponse{ProblemDetails: []*fairlogv1.Problem{
		{Kind: "node_down", Severity: "warning", Message: "node 6 is down"},
		{Kind: "throttled", Severity: "info", Message: "tenant " + markupText + " is throttled"},
	}}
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
	status.Nodes[1].Report.Tenants = append(status.Nodes[1].Report.Tenants,
		&fairlogv1.TenantUsage{Tenant: "quiet", PointRate: 100, P99Ms: 89, MissedTarget: true})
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

// mockNode serves the page, with 3,000 tenants.
type mockNode struct {
	pollCount               atomic.Int64
	isUnavailable, isSilent atomic.Bool
}

func writeMessage(response http.ResponseWriter, message proto.Message) {
	fmt.Fprint(response, protojson.MarshalOptions{EmitUnpopulated: true}.Format(message))
}

func (n *mockNode) serveStatus(response http.ResponseWriter, request *http.Request) {
	switch {
	case request.Header.Get("Authorization") != "Bearer "+validToken:
		http.Error(response, `{"message": "invalid signature"}`, http.StatusUnauthorized)
	case n.isUnavailable.Load():
		http.Error(response, `{"message": "the node is stopping"}`, http.StatusServiceUnavailable)
	case n.isSilent.Load():
		<-request.Context().Done()
	default:
		writeMessage(response, newStatus(n.pollCount.Add(1)))
	}
}

func serveTenants(response http.ResponseWriter, request *http.Request) {
	firstIndex, _ := strconv.Atoi(request.FormValue("pageToken"))
	page := new(fairlogv1.ListTenantsResponse)
	for index := range 1000 {
		page.Tenants = append(page.Tenants, &fairlogv1.Tenant{Name: fmt.Sprint("Shop-", firstIndex+index)})
	}
	if firstIndex < 2000 {
		page.NextPageToken = strconv.Itoa(firstIndex + 1000)
	}
	writeMessage(response, page)
}

// serveUsage returns two rows: of the requested tenant, or of two tenants for a summary.
func serveUsage(response http.ResponseWriter, request *http.Request) {
	name := request.FormValue("tenant")
	to, _ := time.Parse(time.RFC3339, request.FormValue("to"))
	writeMessage(response, &fairlogv1.GetUsageHistoryResponse{MissingNodeIds: []uint32{6}, Rows: []*fairlogv1.UsageRow{
		{Tenant: cmp.Or(name, "flood"), StartTime: timestamppb.New(to.Add(-time.Minute)), PointCount: 9, P99Ms: 900},
		{Tenant: cmp.Or(name, markupText), StartTime: timestamppb.New(to), PointCount: 9, P99Ms: 89, WithinShare: true, MissedTarget: true},
	}})
}

func startMockNode(t *testing.T) (*mockNode, *rod.Page) {
	t.Parallel()
	node, mux := new(mockNode), http.NewServeMux()
	mux.Handle("/", Handler())
	mux.HandleFunc("/v1/status", node.serveStatus)
	mux.HandleFunc("/v1/tenants", serveTenants)
	mux.HandleFunc("/v1/usage", serveUsage)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return node, openPage(t, server.URL)
}

func submitToken(page *rod.Page, token string) {
	page.MustElement("#sign-in:not([hidden]) #token").MustInput(token)
	page.MustElement("#sign-in button").MustClick()
}

func TestSignInFormStaysUntilATokenIsAcceptedInBrowser(t *testing.T) {
	_, page := startMockNode(t)
	submitToken(page, "“"+validToken+"”")
	page.MustElementR("#error", `contains "“"`)
	submitToken(page, "invalid-token")
	page.MustElementR("#error", "refused: invalid signature")
	submitToken(page, validToken)
	page.MustElementR("#summary", "nodes up")
	page.MustReload().MustElementR("#summary", "nodes up")
	page.MustElement("#sign-out").MustClick()
	page.MustReload().MustElement("#sign-in:not([hidden])")
}

func TestSilentNodeLeavesNoStaleStatusInBrowser(t *testing.T) {
	node, page := startMockNode(t)
	submitToken(page, validToken)
	for index, fault := range []*atomic.Bool{&node.isUnavailable, &node.isSilent} {
		page.MustElementR("#summary", "nodes up")
		fault.Store(true)
		page.MustElementR("#summary", "Status unknown since")
		if text := page.MustElement("body").MustText(); regexp.MustCompile(`nodes up|zone a|node 6 is down|node 2: \d`).MatchString(text) {
			t.Errorf("visible text without a status = %q, expected nothing from the last status", text)
		}
		fault.Store(false)
		page.MustElement("#error[hidden]")
		path := page.MustEval(`() => document.querySelector("#commit-plot path").getAttribute("d")`).Str()
		if actual := strings.Count(path, "M"); actual < index+2 {
			t.Errorf("segment count of %q = %d, expected a gap for each of %d outages", path, actual, index+1)
		}
	}
}

func TestSearchLeadsToATenantsMinutesInBrowser(t *testing.T) {
	_, page := startMockNode(t)
	submitToken(page, validToken)
	page.MustElementR("#history tr:nth-child(2)", `bold.*within.*89.0 ms.*missed`)
	page.MustElementR("#history .warning", "node 6 led may be missing")
	page.MustElementR("#zones", "slow disk") // This line of the second status moves the links below it.
	page.MustElement("#search").MustInput("shop-299")
	page.MustElementR("#matches", "11 of 3000 tenants match")
	page.MustElementR("#matches a", "Shop-2991").MustClick()
	page.MustElementR("#history h3", "^Shop-2991, ")
	page.MustElement("#history-end").MustInputTime(time.Date(2027, 1, 8, 14, 2, 0, 0, time.Local))
	page.MustElementR("#history tr:nth-child(2)", `14:02.*within.*89.0 ms.*missed`)
	page.MustElement("#all-tenants").MustClick()
	page.MustElementR("#history h3", "^Worst tenants, ")
}

func TestPageShowsLiveStatusInBrowser(t *testing.T) {
	_, page := startMockNode(t)
	submitToken(page, validToken)
	page.MustElementR("#fsync-plot .legend", "node 3: 150 ms")
	page.MustElement("#fsync-plot path[d*=L]") // Two polls without a gap.
	for selector, expected := range map[string]string{
		"#summary":                       "5 of 6 nodes up",
		"#problems":                      markupText,
		"#zones":                         "zone " + markupText,
		"#zones .warning":                "slow disk",
		"#zones .failure":                "node 6",
		"#commit-plot":                   "node 2: 5.0 ms",
		"#windows":                       "240.0 kB of 500.0 kB, slow",
		"#worst-tenants tr:nth-child(2)": "quiet\t89.0 ms",
		"#leaders":                       "3 of 3",
		"#tenants .label":                markupText,
	} {
		// One script, because a poll between two calls would detach the element.
		if actual := page.MustEval(`selector => document.querySelector(selector).innerText`, selector).Str(); !strings.Contains(actual, expected) {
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
}
