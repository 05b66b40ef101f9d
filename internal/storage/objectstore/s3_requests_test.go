package objectstore

import (
	"context"
	"crypto/md5" //nolint:gosec // It is the checksum of Content-MD5.
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func checkError(t *testing.T, description string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error of %s = %v, expected %q", description, err, expected)
	}
}

func TestS3DeletionHasContentMD5AsItsOnlyChecksum(t *testing.T) {
	bucket := openMockS3(t, func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		digest := md5.Sum(body) //nolint:gosec // See the import.
		if request.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:]) ||
			strings.Contains(strings.ToLower(fmt.Sprint(request.Header)), "checksum") {
			http.Error(w, "<Error><Code>MissingContentMD5</Code></Error>", http.StatusBadRequest)
		}
	})
	if err := bucket.Delete("a", "b"); err != nil {
		t.Error(err)
	}
}

func TestS3ServerWithoutDeleteObjectsDeletesEachObject(t *testing.T) {
	paths := make(chan string, 2)
	bucket := openMockS3(t, func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
			return
		}
		if paths <- request.URL.Path; len(paths) == 1 {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	})
	if err := bucket.Delete("absent", "b"); err != nil {
		t.Fatal(err)
	}
	if actual, expected := []string{<-paths, <-paths}, []string{"/bucket/absent", "/bucket/b"}; !slices.Equal(actual, expected) {
		t.Errorf("deleted paths = %q, expected %q", actual, expected)
	}
}

func TestUnorderedS3ListingIsAnError(t *testing.T) {
	bucket := openMockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated>"+
			"<Contents><Key>b</Key></Contents><Contents><Key>a</Key></Contents></ListBucketResult>")
	})
	_, err := bucket.List("", "", 2)
	checkError(t, "List", err, "not ordered")
}

// startRegionalS3 refuses the requests that are signed for another region, with the headers in refusalHeaders.
func startRegionalS3(t *testing.T, region string, refusalHeaders http.Header) (address string) {
	return "s3://bucket?endpoint=" + startMockServer(t, func(w http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Authorization"), "/"+region+"/s3/") {
			for name, values := range refusalHeaders {
				w.Header()[name] = values
			}
			http.Error(w, "<Error><Code>PermanentRedirect</Code></Error>", http.StatusMovedPermanently)
		}
	})
}

func TestS3RegionComesFromTheMachineWithTheRole(t *testing.T) {
	isolateAWSEnvironment(t)
	var requestCount atomic.Int32
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", startMockServer(t, func(w http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
		_, _ = io.WriteString(w, map[string]string{
			"/latest/api/token":                           "token",
			"/latest/dynamic/instance-identity/document":  `{"region": "cn-north-1"}`,
			"/latest/meta-data/iam/security-credentials/": "role",
			"/latest/meta-data/iam/security-credentials/role": `{"Code": "Success", "AccessKeyId": "test", "SecretAccessKey": "test", ` +
				`"Token": "test", "Expiration": "2100-01-01T00:00:00Z"}`,
		}[request.URL.Path])
	}))
	t.Setenv("AWS_EC2_METADATA_DISABLED", "false") // Only the mock above is reached.
	if err := openBucket(t, startRegionalS3(t, defaultRegion, nil)).Put("a", nil); err != nil || requestCount.Load() != 0 {
		t.Errorf("with static credentials: error = %v, metadata requests = %d, expected none", err, requestCount.Load())
	}
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_WEB_IDENTITY_TOKEN_FILE",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
	} {
		t.Setenv(name, "")
	}
	for _, address := range []string{startRegionalS3(t, "cn-north-1", nil), startRegionalS3(t, "eu-west-1", nil) + "&region=eu-west-1"} {
		if err := openBucket(t, address).Put("a", nil); err != nil {
			t.Errorf("Put to %s: %v", address, err)
		}
	}
}

func TestS3RegionFollowsTheBucketUnlessItIsConfigured(t *testing.T) {
	isolateAWSEnvironment(t)
	address := startRegionalS3(t, "eu-west-1", http.Header{"X-Amz-Bucket-Region": {"eu-west-1"}})
	if err := openBucket(t, address).Put("a", []byte("data")); err != nil {
		t.Error(err)
	}
	checkError(t, "Put with another region", openBucket(t, address+"&region=us-west-2").Put("a", nil), "PermanentRedirect")
}

func TestS3AddressingSelectsHostOrPath(t *testing.T) {
	isolateAWSEnvironment(t)
	targets := make(chan string, 1)
	endpoint := startMockServer(t, func(_ http.ResponseWriter, request *http.Request) { targets <- request.Host + request.URL.Path })
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) { // No name is resolved.
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(endpoint, "http://"))
	}}
	for parameter, expected := range map[string]string{
		"": "localhost/bucket/a", "&addressing=path": "localhost/bucket/a", "&addressing=virtual": "bucket.localhost/a",
	} {
		bucket := openBucket(t, "s3://bucket?endpoint=http://localhost"+parameter).(*s3Bucket)
		bucket.client.Store(s3.New(bucket.client.Load().Options(), func(options *s3.Options) { options.HTTPClient = &http.Client{Transport: transport} }))
		if err := bucket.Put("a", nil); err != nil {
			t.Fatal(err)
		}
		if actual := <-targets; actual != expected {
			t.Errorf("target with %q = %s, expected %s", parameter, actual, expected)
		}
	}
}
