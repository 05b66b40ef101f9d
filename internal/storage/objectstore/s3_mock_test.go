package objectstore

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

// isolateAWSEnvironment keeps the SDK from the machine's files and metadata service.
func isolateAWSEnvironment(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_MAX_ATTEMPTS": "1",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_REGION": "", "AWS_DEFAULT_REGION": "",
	} {
		t.Setenv(name, value)
	}
}

func startMockServer(t *testing.T, handler http.HandlerFunc) (endpoint string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func openMockS3(t *testing.T, handler http.HandlerFunc) *s3Bucket {
	isolateAWSEnvironment(t)
	return openBucket(t, "s3://bucket?endpoint="+startMockServer(t, handler)).(*s3Bucket)
}
