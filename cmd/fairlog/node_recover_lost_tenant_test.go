package main

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestRecoverServesAndReportsATenantThatOnlyTheArchiveHas(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	c := startArchivingCluster(t, 3, address, "100ms")
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "kept\n", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Terminate, 3)
	c.checkCommand("tenant create wallets --group 1", "", 0, "")
	c.checkCommand("append wallets", "archived\n", 0, "")
	tenant, err := c.sdk.Cluster().GetTenant(c.newContext(), &fairlogv1.GetTenantRequest{Name: "wallets"})
	c.requireNoError(err)
	c.waitForUploads()
	c.applyToNodes(c.Kill, 1, 2)
	c.applyToNodes(c.Restart, 3)

	const notice = `Any tenant that was created after tenant "payments" and before the last recovery of group 0 may be missing`
	name := fmt.Sprintf("recovered-%d", tenant.TenantId)
	c.waitForOutput("node recover 3", notice)
	c.waitForOutput("node recover 3 --accept-data-loss --allow-single-voter", "2 tenants may have lost writes")
	c.checkNodeCommand("node recover 3", 0, name+"  1      0\n")
	c.checkNodeCommand("node recover 3", 0, notice)
	c.checkCommand("append "+name, "later\n", 0, "")
	c.checkStdout("read "+name, "archived\nlater\n")
	c.waitForUploads()

	target := startRestoreTarget(t)
	target.checkCommand("restore --before-recovery --archive-url "+address, "", 0, "")
	target.checkStdout(fmt.Sprintf("read wallets --position %d:1:0", tenant.TenantId), "archived\n")
	target.checkCommand("read "+name, "", exitFailure, "TENANT_NOT_FOUND")
	target.checkCommand("restore "+name+" --archive-url "+address, "", 0, "")
	target.checkStdout("read "+name, "archived\nlater\n")
}
