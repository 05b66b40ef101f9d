package main

import (
	"context"
	"errors"
	"flag"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

// maxParallelTestCount bounds the default of -parallel, which is two for each core because the tests mostly wait.
// A test runs several nodes, and all nodes sync to one disk.
const maxParallelTestCount = 6

// TestMain lets a test run its own executable as the fairlog command.
func TestMain(m *testing.M) {
	if os.Getenv("FAIRLOG_TEST_RUN_MAIN") == "1" {
		main()
	}
	// A child that did not inherit the variable would run all tests again, and so would its children.
	if err := errors.Join(
		os.Setenv("FAIRLOG_TEST_RUN_MAIN", "1"),
		os.Setenv("GORACE", "atexit_sleep_ms=0"),
		flag.Set("test.parallel", strconv.Itoa(min(2*runtime.GOMAXPROCS(0), maxParallelTestCount))),
	); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// commandRunner runs fairlog processes in a temporary directory, isolated from any local cluster.
type commandRunner struct {
	t           *testing.T
	directory   string
	environment []string
}

func newCommandRunner(t *testing.T, environment ...string) *commandRunner {
	directory := t.TempDir()
	return &commandRunner{t, directory, append(environment, "FAIRLOG_TEST_RUN_MAIN=1", "GORACE=atexit_sleep_ms=0", "HOME="+directory)}
}

func startMockCluster(t *testing.T, options mocknode.Options) (*mocknode.Node, *commandRunner) {
	node := mocknode.Start(t, options)
	return node, newCommandRunner(t, "FAIRLOG_ENDPOINTS="+node.Address, "FAIRLOG_TOKEN="+mocknode.Token)
}

// newProcess returns an unstarted process whose arguments are the words of commandLine.
func (r *commandRunner) newProcess(commandLine string) *exec.Cmd {
	executable, err := os.Executable()
	r.requireNoError(err)
	timeout := time.Minute
	if strings.HasPrefix(commandLine, "check ") || strings.HasPrefix(commandLine, "bench ") {
		timeout = 3 * time.Minute // They start a cluster and run a load, and then have their own timeouts of up to a minute.
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	r.t.Cleanup(cancel)
	process := exec.CommandContext(ctx, executable, strings.Fields(commandLine)...)
	process.Dir, process.Env = r.directory, r.environment
	return process
}

func (r *commandRunner) newContext() context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *commandRunner) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *commandRunner) writeFile(name, content string) {
	path := filepath.Join(r.directory, name)
	r.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
	r.requireNoError(os.WriteFile(path, []byte(content), 0o600))
}

// commandResult is that of one process.
type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// checkCommand runs commandLine, checks its exit code and that stdout or stderr has expectedText, and returns stdout.
// It repeats a command that has unexpectedly not connected in time, or whose change has met an election of the metadata group.
// It also repeats an expected change of keys that is committed, until every node has confirmed it.
func (r *commandRunner) checkCommand(commandLine, input string, expectedCode int, expectedText string) string {
	r.t.Helper()
	return r.checkRepeatedCommand(commandLine, input, expectedCode, expectedText, func(result commandResult) bool {
		isUnconfirmed := expectedCode == 0 && strings.Contains(result.stderr, "the change is committed, but not confirmed by nodes")
		return isUnconfirmed || connectTimeoutPattern.MatchString(result.stderr) || strings.Contains(result.stderr, metadataElectionText)
	})
}

// metadataElectionText is in the failure of a change that may have been committed.
const metadataElectionText = "lost the leadership of group 0 before the commit"

// repeatedChangePattern matches the refusals of a creation and of a deletion that have been committed already.
var repeatedChangePattern = regexp.MustCompile("ALREADY_EXISTS|TENANT_NOT_FOUND")

var connectTimeoutPattern = regexp.MustCompile(`connect to \S+: (TIMEOUT|UNAVAILABLE)`)

// checkNodeCommand is checkCommand for a command that fails unless every running node answers within a second, or its
// groups have leaders. It repeats an unexpected failure, and never a success.
func (r *commandRunner) checkNodeCommand(commandLine string, expectedCode int, expectedText string) string {
	r.t.Helper()
	return r.checkRepeatedCommand(commandLine, "", expectedCode, expectedText, func(result commandResult) bool { return result.exitCode != 0 })
}

// checkRepeatedCommand repeats commandLine for up to a minute while its result is unexpected and lacksPrecondition.
func (r *commandRunner) checkRepeatedCommand(commandLine, input string, expectedCode int, expectedText string, lacksPrecondition func(commandResult) bool) string {
	r.t.Helper()
	mayBeCommitted := false
	for ctx := r.newContext(); ; time.Sleep(100 * time.Millisecond) {
		var stdout, stderr strings.Builder
		process := r.newProcess(commandLine)
		process.Stdin, process.Stdout, process.Stderr = strings.NewReader(input), &stdout, &stderr
		err := process.Run()
		result := commandResult{process.ProcessState.ExitCode(), stdout.String(), stderr.String()}
		if result.exitCode == expectedCode && strings.Contains(result.stdout+result.stderr, expectedText) {
			return result.stdout
		}
		if mayBeCommitted && expectedCode == 0 && expectedText == "" && repeatedChangePattern.MatchString(result.stderr) {
			return result.stdout
		}
		mayBeCommitted = mayBeCommitted || strings.Contains(result.stderr, metadataElectionText)
		if !lacksPrecondition(result) || ctx.Err() != nil {
			r.t.Errorf("fairlog %s: error %v, stdout %q, stderr %q, expected exit code %d and %q", commandLine, err, &stdout, &stderr, expectedCode, expectedText)
			return result.stdout
		}
		r.t.Logf("repeating fairlog %s after %q", commandLine, &stderr)
	}
}

func (r *commandRunner) checkStdout(commandLine, expected string) {
	r.t.Helper()
	if actual := r.checkCommand(commandLine, "", 0, ""); actual != expected {
		r.t.Errorf("stdout of fairlog %s = %q, expected %q", commandLine, actual, expected)
	}
}

func TestInvalidCommandLinesExitWithUsageCode(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	for commandLine, expectedText := range map[string]string{
		"unknown":                                   `unknown command "unknown"`,
		"tenant unknown":                            `unknown command "unknown"`,
		"read":                                      "accepts 1 arg",
		"read payments --unknown":                   "unknown flag",
		"trim payments ten":                         `OFFSET is "ten"`,
		"node drain 4294967296":                     `NODE is "4294967296"`,
		"node add 4":                                "required flag",
		"tenant update payments":                    "at least one of the flags",
		"cluster update --point-capacity 100":       "give a unit",
		"tenant create a --weight 0":                "--weight is 0",
		"tenant create a --limit-rate fast":         "expected a size",
		"tenant create a --retention-bytes 1,5GB":   "expected a size",
		"tenant create a --retention-bytes 0.5":     "expected a size",
		"tenant create a --retention-age 9999999d":  "expected a duration",
		"token create --tenant=":                    "--all-tenants is required",
		"token create --all-tenants --scopes write": "write",
		"append payments --key=":                    "--key is empty",
		"append payments --import-id=":              "expected 1 to 200",
		"append payments --header name":             "expected NAME=VALUE",
		"append payments --key k --import-id i":     "none of the others",
		"status --endpoints http://127.0.0.1":       "expected a gRPC address",
		"status --endpoints=":                       "--endpoints is empty",
		"status --cluster-file=":                    "--cluster-file is empty",
		"status --token=":                           "--token is empty",
	} {
		runner.checkCommand(commandLine, "", exitUsage, expectedText)
	}
}

func TestPlaintextConnectionToATLSPortNamesTheCAFile(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	commandLine := "status --token t --timeout 500ms --endpoints " + server.Listener.Addr().String()
	newCommandRunner(t).checkCommand(commandLine, "", exitFailure, "set FAIRLOG_CA_FILE")
}

func TestConnectionSettingsFollowTheirPrecedence(t *testing.T) {
	t.Parallel()
	node, configured := startMockCluster(t, mocknode.Options{})
	configured.checkCommand("read payments", "", 0, "")
	configured.checkCommand("read payments --token other", "", exitFailure, "UNAUTHENTICATED")
	configured.writeFile("ca.pem", "not a certificate")
	configured.checkCommand("read payments --ca-file ca.pem", "", exitFailure, "no PEM certificate")

	local := newCommandRunner(t)
	local.checkCommand("read payments", "", exitFailure, "fairlog dev")
	local.writeFile("fairlog-data/cluster.json", `{"admin_token": "`+mocknode.Token+`", "nodes": [{"grpc_address": "`+node.Address+`"}]}`)
	local.checkCommand("read payments", "", 0, "")
	local.checkCommand("read payments --cluster-file absent.json", "", exitFailure, "absent.json")
	local.checkCommand("read payments --endpoints "+node.Address, "", exitUsage, "no token")
}
