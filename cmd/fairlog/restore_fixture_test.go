package main

import (
	"fmt"
	"os"
	"slices"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/fixture"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func convertToFixtureRecords(records []client.Record) (converted []fixture.Record) {
	for _, r := range records {
		converted = append(converted, fixture.Record{
			Offset: r.Offset, Version: r.StreamVersion, Key: r.Key, Stream: r.Stream, Data: string(r.Data), Headers: fmt.Sprint(r.Headers),
		})
	}
	return converted
}

func (c *processCluster) verifyRestoredRecords(tenant *fixture.Tenant) {
	expected, versions := tenant.ListRecords()
	page, err := c.sdk.Read(c.newContext(), client.ReadRequest{Tenant: tenant.Name, Offset: tenant.StartOffset, MaxBytes: 1 << 20})
	c.requireNoError(err)
	if actual := convertToFixtureRecords(page.Records); page.StartOffset != tenant.StartOffset || !slices.Equal(actual, expected) {
		c.t.Errorf("%s starts at offset %d with %.40v, expected %d and %.40v", tenant.Name, page.StartOffset, actual, tenant.StartOffset, expected)
	}
	for name, version := range versions {
		var actual []fixture.Record
		for fromVersion := uint64(0); fromVersion <= version; {
			page, err := c.sdk.ReadStream(c.newContext(), client.ReadStreamRequest{Tenant: tenant.Name, Stream: name, FromVersion: fromVersion})
			if err != nil || page.Version != version {
				c.t.Fatalf("stream %s of %s has version %d and error %v, expected %d", name, tenant.Name, page.Version, err, version)
			}
			actual, fromVersion = append(actual, convertToFixtureRecords(page.Records)...), page.NextVersion
		}
		if expected := slices.DeleteFunc(slices.Clone(expected), func(r fixture.Record) bool { return r.Stream != name }); !slices.Equal(actual, expected) {
			c.t.Errorf("stream %s of %s = %.40v, expected %.40v", name, tenant.Name, actual, expected)
		}
	}
}

// verifyRestoredKeys omits the keys of trimmed records, which expire by today's clock.
func (c *processCluster) verifyRestoredKeys(tenant *fixture.Tenant) {
	var offset uint64
	for _, a := range tenant.Appends {
		if offset >= tenant.StartOffset {
			request := client.AppendRequest{Tenant: tenant.Name, Key: a.Key, Records: a.ListRecords(), Headers: a.Headers, Streams: a.Streams}
			if result, err := c.sdk.Append(c.newContext(), request); err != nil || !result.Duplicate || result.FirstOffset != offset {
				c.t.Errorf("retry of %s = %+v with error %v, expected a duplicate at offset %d", a.Key, result, err, offset)
			}
		}
		offset += uint64(len(a.Streams))
	}
	for _, key := range tenant.FencedKeys {
		_, err := c.appendWithKey(tenant.Name, key, []byte("late"))
		c.checkReason("append "+key, err, fairlogv1.Reason_KEY_FENCED)
	}
}

// TestVersion4DirectoryOpens describes the fixture.
func TestVersion4ArchiveIsRestored(t *testing.T) {
	t.Parallel()
	const source = "../../internal/engine/node/testdata/version-4/"
	content, err := fixture.Load(source + "archived-content.json")
	c, directory := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 2}), t.TempDir()
	c.requireNoError(err)
	c.requireNoError(os.CopyFS(directory, os.DirFS(source+"archive")))
	c.checkCommand("restore --archive-url file://"+directory, "", 0, "")
	for _, tenant := range content.Tenants {
		if actual := c.fetchTenant(tenant.Name).TenantId; actual != tenant.ID {
			t.Errorf("%s has ID %d, expected %d", tenant.Name, actual, tenant.ID)
		}
		c.verifyRestoredRecords(tenant)
		c.verifyRestoredKeys(tenant)
		_, versions := tenant.ListRecords()
		_, err = c.sdk.Append(c.newContext(), client.AppendRequest{Tenant: tenant.Name, Records: [][]byte{nil}, ExpectedVersions: versions})
		c.requireNoError(err)
	}
}
