package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyAnUnversionedS3BucketMayLackTheListingOfVersions(t *testing.T) {
	type response struct {
		statusCode int
		body       string
	}
	const versioning = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
	var (
		listed = response{200, "<ListVersionsResult><IsTruncated>false</IsTruncated>" +
			"<Version><Key>marker</Key><IsLatest>true</IsLatest></Version></ListVersionsResult>"}
		ignored        = response{200, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>marker</Key></Contents></ListBucketResult>"}
		notImplemented = response{501, "<Error><Code>NotImplemented</Code></Error>"}
		denied         = response{403, "<Error><Code>AccessDenied</Code></Error>"}
		unversioned    = response{200, "<VersioningConfiguration/>"}
	)
	for _, c := range []struct {
		versions, versioning response
		expected             string
	}{
		{listed, denied, "true <nil>"},
		{notImplemented, notImplemented, "false <nil>"},
		{notImplemented, unversioned, "false <nil>"},
		{ignored, unversioned, "false <nil>"},
		{notImplemented, response{200, fmt.Sprintf(versioning, "Enabled")}, "versioning is Enabled"},
		{ignored, response{200, fmt.Sprintf(versioning, "Suspended")}, "versioning is Suspended"},
		{notImplemented, denied, "s3:GetBucketVersioning"},
		{denied, unversioned, "s3:ListBucketVersions"},
		{response{200, ""}, unversioned, "incomplete listing"},
	} {
		bucket := openMockS3(t, func(w http.ResponseWriter, request *http.Request) {
			selected := c.versions
			if request.URL.Query().Has("versioning") {
				selected = c.versioning
			}
			w.WriteHeader(selected.statusCode)
			_, _ = io.WriteString(w, selected.body)
		})
		if actual := fmt.Sprint(bucket.ListsVersions("marker")); !strings.Contains(actual, c.expected) {
			t.Errorf("ListsVersions with the responses %v and %v = %s, expected %q", c.versions, c.versioning, actual, c.expected)
		}
	}
}

// SeaweedFS cannot list these cases. A version from before versioning has the ID "null", as has a marker of a suspended bucket.
func TestS3ListsOldVersionsWithTheNullID(t *testing.T) {
	const entry = "<%[1]s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest><LastModified>2026-01-0%dT00:00:00Z</LastModified></%[1]s>"
	bucket := openMockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListVersionsResult><IsTruncated>false</IsTruncated>"+
			fmt.Sprintf(entry, "DeleteMarker", "early", "1", true, 2)+fmt.Sprintf(entry, "Version", "early", "null", false, 1)+
			fmt.Sprintf(entry, "DeleteMarker", "suspended", "null", true, 4)+fmt.Sprintf(entry, "Version", "suspended", "2", false, 3)+"</ListVersionsResult>")
	})
	var actual []string
	_, err := bucket.FindVersion("", "", func(version Version) bool {
		actual = append(actual, fmt.Sprintf("%s %t %s", version.Name, version.IsCurrent, version.DeleteTime.Format(time.DateOnly)))
		return false
	})
	if expected := []string{"early false 2026-01-02", "suspended false 0001-01-01"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("versions = %q, error = %v, expected %q", actual, err, expected)
	}
}

func TestS3OmitsTheVersionsOfDirectoryMarkers(t *testing.T) {
	bucket := openMockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListVersionsResult><IsTruncated>false</IsTruncated>"+
			"<Version><Key>tenants/1/</Key><IsLatest>true</IsLatest></Version></ListVersionsResult>")
	})
	if actual, err := bucket.FindVersion("tenants/1/", "", func(Version) bool { return true }); actual != nil || err != nil {
		t.Errorf("version = %+v, error = %v, expected neither", actual, err)
	}
}

// The first page ends between the delete marker of an object and its old version.
func TestS3ListsVersionsAcrossPagesAndNamesTheirLock(t *testing.T) {
	const entry = "<%[1]s><Key>b</Key><VersionId>%[2]d</VersionId><LastModified>2026-01-0%[2]dT00:00:00Z</LastModified></%[1]s>"
	pagesByMarkers := map[[2]string]string{
		{"a", ""}: "<IsTruncated>true</IsTruncated><NextKeyMarker>b</NextKeyMarker><NextVersionIdMarker>2</NextVersionIdMarker>" +
			fmt.Sprintf(entry, "DeleteMarker", 2),
		{"b", "2"}: "<IsTruncated>false</IsTruncated>" + fmt.Sprintf(entry, "Version", 1),
	}
	bucket := openMockS3(t, func(w http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if request.Method == http.MethodHead && query.Get("versionId") == "1" {
			w.Header().Set("X-Amz-Object-Lock-Legal-Hold", "ON")
			return
		}
		_, _ = io.WriteString(w, "<ListVersionsResult>"+pagesByMarkers[[2]string{query.Get("key-marker"), query.Get("version-id-marker")}]+"</ListVersionsResult>")
	})
	actual, err := bucket.FindVersion("", "a", func(Version) bool { return true })
	if err != nil || actual == nil || actual.Name != "b" || actual.DeleteTime.Format(time.DateOnly) != "2026-01-02" || !strings.Contains(actual.Lock, "legal hold") {
		t.Errorf("version = %+v, error = %v, expected that of b, deleted on 2026-01-02 and under a legal hold", actual, err)
	}
}
