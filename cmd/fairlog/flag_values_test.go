package main

import (
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestZeroPaddedNumbersAreDecimal(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.writeFile("spec.yaml", "groups: 1\nnodes:\n"+
		"- {id: 010, zone: a, peer_address: '127.0.0.1:1', grpc_address: '127.0.0.1:2', http_address: '127.0.0.1:3'}\n")
	runner.checkCommand("key create cluster.key", "", 0, "")
	const initialize = "init --spec spec.yaml --cluster-key-file cluster.key --data-dir data --node-id "
	runner.checkCommand(initialize+"0100", "", exitFailure, "no node with id 100")
	runner.checkCommand(initialize+"09", "", exitFailure, "no node with id 9")
	runner.checkCommand(initialize+"10", "", 0, "")
}

func TestFlagWithTwoValuesIsRefused(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	for commandLine, name := range map[string]string{
		"token create --tenant a --tenant b":      "--tenant",
		"append payments --key a --key=b":         "--key",
		"--timeout 1s read payments --timeout 2s": "--timeout",
		"read payments -n 1 --limit 2":            "--limit",
		"append payments --json --json=false":     "--json",
	} {
		runner.checkCommand(commandLine, "x\n", exitUsage, name+" is given with 2 different values")
	}
	runner.checkCommand("append payments --key a --key a --header a=1 --header b=2", "x\n", 0, "")
	if records := node.GetRecords(); len(records) != 1 {
		t.Errorf("records = %q, expected one", records)
	}
}

func TestListsLoseTheirSpacesOrAreRefused(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	const serve = "serve --node-id 1 --data-dir data --cluster-key-file cluster.key --config node.yaml"
	for content, expectedText := range map[string]string{
		"join: 'a:1, b'":             `--join has "b"`,
		"join: ['a:1', ' b']":        `--join has "b"`,
		"join: 'a:1,,b:1'":           "no empty element",
		"join: |\n a:1\n b:1\n":      "one comma between elements",
		"join: 'a:0'":                "a port from 1 to 65535",
		"grpc_address: 'localhost:'": "the port is empty",
		"max_calls: 1\nmax-calls: 2": `repeats the key "max-calls"`,
		"max_calls: 1\nmax_calls: 2": "already defined",
		"memory_limit: 4096Mb":       "means bits",
	} {
		runner.writeFile("node.yaml", content)
		runner.checkCommand(serve, "", exitUsage, expectedText)
	}
}

func TestInitReadsVariablesAndRefusesFractions(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, "FAIRLOG_NODE_ID=7\r", "FAIRLOG_DATA_DIR=data\r")
	runner.checkCommand("key create cluster.key", "", 0, "")
	const initialize = "init --spec spec.yaml --cluster-key-file cluster.key"
	const nodes = "\nnodes: [{id: 7, zone: a, peer_address: '127.0.0.1:1', grpc_address: '127.0.0.1:2', http_address: '127.0.0.1:3'}]"
	for _, settings := range []string{"groups: 2.9", "groups: 2\npoint_capacity: 62.5", "groups: 2\npoint_capacity: -1.0", "groups: -1e30"} {
		runner.writeFile("spec.yaml", settings+nodes)
		runner.checkCommand(initialize, "", exitFailure, "spec.yaml: line ")
	}
	runner.writeFile("spec.yaml", "groups: 2\npoint_capacity: 62.5MB"+nodes)
	runner.checkCommand(initialize, "", 0, "Initialized node 7 of 1 in data.")
}

func TestHelpOmitsTheDefaultsOfEmptyLists(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	for _, command := range []string{"dev", "node recover"} {
		usage, err := runner.newProcess(command + " --help").Output()
		runner.requireNoError(err)
		if text := string(usage); strings.Contains(text, "(default )") || strings.Contains(text, "(default [])") {
			t.Errorf("the help of %q has an empty default, expected none:\n%s", command, text)
		}
	}
}
