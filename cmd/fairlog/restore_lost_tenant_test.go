package main

import "testing"

// The target cannot know which tenants the source created after its last catalog.
func TestTenantThatIsCreatedAfterARestoreRefusesTheOffsetsOfALostNamesake(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	target.checkCommand("tenant create recent", "", 0, "")
	target.checkCommand("append recent", "a\nb\n", 0, "")
	for _, epochFlag := range []string{"", " --log-epoch 1"} {
		target.checkCommand("read recent --offset 1"+epochFlag, "", exitFailure, "POSITION_DISCARDED")
		target.checkCommand("trim recent 2 --yes"+epochFlag, "", exitFailure, "POSITION_DISCARDED")
		target.checkStdout("read payments --offset 1"+epochFlag, "second\n")
	}
	target.checkStdout("read recent --offset 1 --log-epoch "+target.readLogEpoch("read recent --offset 1"), "b\n")
}
