package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestIncompleteS3ListingIsAnError(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_MAX_ATTEMPTS": "1",
	} {
		t.Setenv(name, value)
	}
	const declaration = `<?xml version="1.0" encoding="UTF-8"?>`
	for body, isComplete := range map[string]bool{
		"":          false,
		declaration: false,
		declaration + "<ListBucketResult><IsTruncated>false</IsTruncated>":                    false,
		declaration + "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>":  false,
		declaration + "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>": true,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		if _, err := openBucket(t, "s3://bucket?endpoint="+server.URL).List("", "", 1); (err == nil) != isComplete {
			t.Errorf("error of the response %q = %v, expected isComplete=%v", body, err, isComplete)
		}
		server.Close()
	}
}
