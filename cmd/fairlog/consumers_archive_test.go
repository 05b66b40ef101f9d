package main

import (
	"fmt"
	"slices"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// With 15 times these tenants, one pack would have a manifest that no reader accepts.
func TestLargeDescriptorsAreDividedAmongPacks(t *testing.T) {
	t.Parallel()
	const tenantCount, maxDescriptorBytes = 400, 4 << 20
	archiveURL := "file://" + t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=2s"}})
	creation, puts := new(fairlogv1.CreateTenantsRequest), new(fairlogv1.PutConsumersRequest)
	for index := range tenantCount {
		creation.Tenants = append(creation.Tenants, &fairlogv1.CreateTenantRequest{Name: fmt.Sprint("shop-", index)})
		puts.Puts = append(puts.Puts, &fairlogv1.PutConsumerRequest{Tenant: creation.Tenants[index].Name, IdempotencyKey: "k"})
	}
	_, err := c.sdk.Cluster().CreateTenants(c.newContext(), creation)
	c.requireNoError(err)
	service, err := c.GetLogService(1)
	c.requireNoError(err)
	ctx, name := c.newContext(), ""
	for index := range fairlogv1.MaxConsumerCount {
		name = fmt.Sprintf("%0*d", fairlogv1.MaxConsumerNameBytes, index)
		for _, put := range puts.Puts {
			put.Name = name
		}
		c.waitUntil(ctx, "a batch without a failure", func() bool {
			response, err := service.PutConsumers(ctx, puts)
			c.requireNoError(err)
			return !slices.ContainsFunc(response.Results, func(result *fairlogv1.PutConsumersResponse_Result) bool { return result.Failure != nil })
		})
	}
	c.waitForUploads()
	c.applyToNodes(c.Kill, 1)

	bucket, err := objectstore.Open(archiveURL)
	c.requireNoError(err)
	ids, err := archive.ListIDs(bucket)
	c.requireNoError(err)
	a := archive.Open(bucket, ids[0], 1)
	packNames, err := a.ListPacks(1)
	if c.requireNoError(err); len(packNames) == 0 {
		t.Fatal("the archive has no pack")
	}
	for _, packName := range packNames {
		manifest, err := a.ReadManifest(packName)
		if c.requireNoError(err); manifest.SizeVT() > maxDescriptorBytes {
			t.Errorf("the manifest of %s has %d bytes, expected at most %d", packName, manifest.SizeVT(), maxDescriptorBytes)
		}
	}
	restored := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	restored.checkCommand("restore --archive-url "+archiveURL, "", 0, "")
	if result, err := restored.sdk.GetConsumerLag(ctx, client.ConsumerLagRequest{Name: name}); len(result.Consumers) != tenantCount {
		t.Errorf("%d restored tenants have the last consumer, with error %v, expected %d", len(result.Consumers), err, tenantCount)
	}
}
