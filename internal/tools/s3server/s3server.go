// Package s3server runs SeaweedFS for tests, behind a proxy that injects the failures of S3. It needs weed on PATH.
package s3server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	bucketName           = "archive"
	accessKey, secretKey = "test-access-key", "test-secret-key"
	startTimeout         = time.Minute
)

// Environment gives a process the server's credentials, and keeps it from looking for others.
var Environment = []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey,
	"AWS_EC2_METADATA_DISABLED=true"}

// Server is an S3 server with one empty bucket.
type Server struct {
	// FailurePeriod, if it is not 0, makes one in that many requests fail, in each way in turn.
	FailurePeriod atomic.Uint64
	FailureCount  atomic.Uint64
	// DeniesVersionListing refuses ListObjectVersions, as for credentials without s3:ListBucketVersions.
	DeniesVersionListing atomic.Bool

	t            *testing.T
	client       *s3.Client // Bypasses the proxy.
	endpoint     string
	backend      http.Handler
	requestCount atomic.Uint64
}

// Start runs a server until the end of the test, and adds Environment to that of the test.
func Start(t *testing.T) *Server {
	for _, variable := range Environment {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	address, err := startSeaweedFS(t)
	if err != nil {
		t.Fatalf("start SeaweedFS: %v", err)
	}
	s := &Server{t: t, client: newClient(address), backend: httputil.NewSingleHostReverseProxy(address)}
	proxy := httptest.NewServer(s)
	t.Cleanup(proxy.Close)
	s.endpoint = proxy.URL
	return s
}

// GetURL returns the archive URL of a prefix in the bucket.
func (s *Server) GetURL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", bucketName, prefix, s.endpoint)
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writeError := func(status int, code string) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	}
	if s.DeniesVersionListing.Load() && request.URL.Query().Has("versions") {
		writeError(http.StatusForbidden, "AccessDenied")
		return
	}
	if period := s.FailurePeriod.Load(); period == 0 || s.requestCount.Add(1)%period != 0 {
		s.backend.ServeHTTP(writer, request)
		return
	}
	switch s.FailureCount.Add(1) % 3 {
	case 0:
		writeError(http.StatusServiceUnavailable, "SlowDown")
	case 1:
		writeError(http.StatusInternalServerError, "InternalError")
	default: // The request takes effect, and its response is lost.
		s.backend.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}
}

func startSeaweedFS(t *testing.T) (*url.URL, error) {
	services := []string{"s3", "master", "volume", "filer"}
	basePort, err := localcluster.FindFreePorts(2*len(services), nil)
	if err != nil {
		return nil, err
	}
	directory := t.TempDir()
	arguments := []string{
		"server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.peers=none", "-master.volumeSizeLimitMB=100", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for index, service := range services {
		port := basePort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	logFile, err := os.Create(filepath.Join(directory, "weed.log"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	process := exec.CommandContext(t.Context(), "weed", arguments...)
	process.Dir, process.Env, process.Stdout, process.Stderr = directory, Environment, logFile, logFile
	if err := process.Start(); err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = process.Wait() })
	address := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", basePort)}
	if err := createBucket(t.Context(), address); err != nil {
		output, _ := os.ReadFile(logFile.Name())
		return nil, fmt.Errorf("%w\n%s", err, output)
	}
	return address, nil
}

func newClient(address *url.URL) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: new(address.String()), UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
}

func createBucket(ctx context.Context, address *url.URL) error {
	client := newClient(address)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var err error
	for isCreated := false; !isCreated && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucketName)})
		isCreated = err == nil
	}
	// The first uploads to a new bucket can wait many seconds for its volumes.
	for attempt := 0; attempt < 3 && err == nil; attempt++ {
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucketName), Key: new("probe"),
			Body: strings.NewReader("probe")})
	}
	if err == nil {
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucketName), Key: new("probe")})
	}
	return err
}
