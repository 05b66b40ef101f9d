package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func (r *commandRunner) findFreeAddresses(count int) []any {
	basePort, err := localcluster.FindFreePorts(count, nil)
	r.requireNoError(err)
	var addresses []any
	for index := range count {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
	}
	return addresses
}

// startNode returns once the node has logged its start.
func (r *commandRunner) startNode(commandLine string) *exec.Cmd {
	process := r.newProcess(commandLine)
	stderr, err := process.StderrPipe()
	r.requireNoError(err)
	r.requireNoError(process.Start())
	r.t.Cleanup(func() { _ = process.Wait() })
	var output strings.Builder
	for lines := bufio.NewScanner(stderr); !strings.Contains(output.String(), "node started"); {
		if !lines.Scan() {
			r.t.Fatalf("fairlog %s ended with the output %q", commandLine, &output)
		}
		output.WriteString(lines.Text() + "\n")
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()
	return process
}

func TestServeWithTLSKeepsRecordsAcrossGracefulRestart(t *testing.T) {
	t.Parallel()
	// The variable overrides the file's data_dir, and the flag overrides the variable's node ID.
	runner := newCommandRunner(t, "FAIRLOG_CONFIG=node.yaml", "FAIRLOG_DATA_DIR=data", "FAIRLOG_NODE_ID=2")
	addresses := runner.findFreeAddresses(3)
	runner.writeFile("spec.yaml", fmt.Sprintf("groups: 1\nnodes:\n- {id: 1, zone: a, grpc_address: %q, http_address: %q, peer_address: %q}", addresses...))
	runner.writeFile("node.yaml", fmt.Sprintf("grpc_address: %s\nhttp_address: %s\npeer_address: %s\njoin: [%[3]q]\n", addresses...)+
		"data_dir: unused\ncluster_key_file: cluster.key\ntls_dir: tls\nruntime_dir: runtime\n")
	runner.checkCommand("key create cluster.key", "", 0, "Wrote cluster.key")
	runner.checkCommand("key create cluster.key", "", exitFailure, "file exists")
	runner.checkCommand("key create other.key", "", 0, "")
	runner.checkCommand("certs create tls", "", 0, "authority/ca.crt")
	if _, err := os.Stat(filepath.Join(runner.directory, "tls", "ca.key")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat of ca.key in the node's directory: error = %v, expected os.ErrNotExist", err)
	}
	const initialize = "init --spec spec.yaml --data-dir data --cluster-key-file cluster.key --node-id "
	runner.checkCommand(initialize+"2", "", exitFailure, "no node with id 2")
	runner.checkCommand(initialize+"1", "", 0, "Initialized node 1")
	runner.checkCommand(initialize+"1", "", exitFailure, "empty")
	token := runner.checkCommand("token create --all-tenants --scopes admin --cluster-key-file cluster.key", "", 0, "")
	connection := fmt.Sprintf(" --endpoints %s --ca-file tls/ca.crt --token %s", addresses[0], token)

	node := runner.startNode("serve --node-id 1 --shutdown-delay 0s")
	runner.checkCommand("serve --node-id 1", "", exitFailure, "is in use")
	runner.checkCommand("tenant create payments"+connection, "", 0, "payments")
	runner.checkCommand("append payments"+connection, "first payment\n", 0, "")
	runner.requireNoError(node.Process.Signal(syscall.SIGTERM))
	runner.requireNoError(node.Wait())

	runner.checkCommand("serve --node-id 1 --cluster-key-file other.key", "", exitFailure, "cluster")
	runner.startNode("serve --node-id 1 --runtime-dir after-reboot")
	runner.waitForOutput("status"+connection, "run 'fairlog node confirm-disk 1'")
	runner.checkNodeCommand("node confirm-disk 1"+connection, 0, "confirmed the disk of node 1")
	runner.checkCommand("read payments"+connection, "", 0, "first payment")
	addition := fmt.Sprintf("node add 2 --zone b --grpc-address %s --http-address %s --peer-address %s", runner.findFreeAddresses(3)...)
	runner.checkCommand(addition+connection, "", exitFailure, "restart it with the new node's peer address in --join")
}

func TestServeNamesInvalidSettings(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "FAIRLOG_NODE_ID=1", "FAIRLOG_DATA_DIR=data", "FAIRLOG_CLUSTER_KEY_FILE=missing.key")
	runner.writeFile("unknown.yaml", "insecure: false\ndata_directory: data\n")
	runner.writeFile("value.yaml", "max_calls: many\n")
	runner.writeFile("list.yaml", "tls_dir: [a, b]\n")
	for arguments, expectedText := range map[string]string{
		"--grpc-address 0.0.0.0:0":   "not a loopback address",
		"--peer-address :0":          "not a loopback address",
		"--http-address 7401":        "expected HOST:PORT",
		"--http-address [::1]:99999": "invalid port",
		"--join localhost:99999":     "invalid port",
		"--disk-bandwidth 125":       "expected at least 1MB, such as 125MiB",
		"--disk-iops 3":              "expected at least 100",
		"--shutdown-delay -1s":       "expected 0 or more",
		"--scrub-period 0s":          "expected at least 1s",
		"--node-id 65536":            "--node-id is 65536",
		"--admission strict":         `"strict"`,
		"--log-level verbose":        `--log-level is "verbose"`,
		"--model-fsync-latency 1ms":  "require --enable-fault-injection",
		"--insecure --tls-dir tls":   "exclude each other",
		"--config unknown.yaml":      `line 2: unknown key "data_directory"`,
		"--config value.yaml":        `"many"`,
		"--config list.yaml":         "must be a single value",
		"--config missing.yaml":      "missing.yaml",
	} {
		runner.checkCommand("serve "+arguments, "", exitUsage, expectedText)
	}
	// The missing key file stops the node after its settings are accepted, and before it listens.
	runner.checkCommand("serve --grpc-address 0.0.0.0:0 --insecure", "", exitFailure, "missing.key")
	newCommandRunner(t, "FAIRLOG_NODE_ID=first").checkCommand("serve", "", exitUsage, "FAIRLOG_NODE_ID")
}
