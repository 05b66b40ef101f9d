package main

import "testing"

func TestZeroPaddedNumbersAreDecimal(t *testing.T) {
	runner := newCommandRunner(t)
	runner.writeFile("spec.yaml", "groups: 1\nnodes:\n"+
		"- {id: 010, zone: a, peer_address: '127.0.0.1:1', grpc_address: '127.0.0.1:2', http_address: '127.0.0.1:3'}\n")
	runner.checkCommand("key create cluster.key", "", 0, "")
	const initialize = "init --spec spec.yaml --cluster-key-file cluster.key --data-dir data --node-id "
	runner.checkCommand(initialize+"0100", "", exitFailure, "no node with id 100")
	runner.checkCommand(initialize+"09", "", exitFailure, "no node with id 9")
	runner.checkCommand(initialize+"10", "", 0, "")
}
