package main

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// After the recovery, the stream reaches the version of a discarded read again.
func TestWriterWithExpectedVersionsChecksBothPositionsAfterARecovery(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create ledger", "", 0, "")
	newWriter := func(key string) *client.Writer {
		writer := c.sdk.NewWriter("ledger", client.WriterOptions{})
		_, err := writer.Append(c.newContext(), client.AppendRequest{Key: key, Records: [][]byte{[]byte(key)}})
		c.requireNoError(err)
		return writer
	}
	readPosition := func(record string) client.Position {
		c.checkCommand("append ledger --stream account --expected-version account=0", record+"\n", 0, "")
		result, err := c.sdk.ReadStream(c.newContext(), client.ReadStreamRequest{Tenant: "ledger", Stream: "account"})
		c.requireNoError(err)
		return result.EndPosition
	}
	appendDecision := func(writer *client.Writer, key string, after client.Position) error {
		_, err := writer.Append(c.newContext(), client.AppendRequest{
			Key: key, Records: [][]byte{[]byte(key)}, ExpectedVersions: map[string]uint64{"account": 1}, After: after,
		})
		return err
	}
	c.waitForOutput(c.addressNode(3, "tenant list"), "ledger")
	c.applyToNodes(c.Terminate, 3)
	discardedWriter, discardedRead := newWriter("discarded"), readPosition("old")
	c.applyToNodes(c.Kill, 1, 2)
	c.applyToNodes(c.Restart, 3)
	c.waitForOutput("node recover 3 --accept-data-loss --allow-single-voter", "ledger")
	keptRead := readPosition("new")
	currentWriter, laterWriter := newWriter("first"), newWriter("second")

	for key, err := range map[string]error{
		"discarded read":   appendDecision(laterWriter, "discarded read", discardedRead),
		"discarded append": appendDecision(discardedWriter, "discarded append", keptRead),
	} {
		if _, ok := errors.AsType[*client.PositionDiscardedError](err); !ok {
			t.Errorf("append after a %s = %v, expected a PositionDiscardedError", key, err)
		}
	}
	c.requireNoError(appendDecision(currentWriter, "valid", keptRead))
	c.checkStdout("read ledger", "new\nfirst\nsecond\nvalid\n")
}
