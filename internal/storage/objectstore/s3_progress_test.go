package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// slowLink is an S3 server in simulated time. It transfers 1 KiB in each chunkDelay, and nothing after stallBytes.
type slowLink struct {
	chunkDelay time.Duration
	stallBytes int
	response   []byte
}

type slowBody struct {
	slowLink
	waitFor func(time.Duration) error
	source  io.Reader
}

func (b *slowBody) Read(destination []byte) (int, error) {
	if b.stallBytes <= 0 {
		b.chunkDelay = 24 * time.Hour
	}
	if err := b.waitFor(b.chunkDelay); err != nil {
		return 0, err
	}
	sizeBytes, err := b.source.Read(destination[:min(len(destination), 1<<10)])
	b.stallBytes -= sizeBytes
	return sizeBytes, err
}

func (l slowLink) Do(request *http.Request) (*http.Response, error) {
	waitFor := func(delay time.Duration) error {
		ctx, cancel := context.WithTimeout(request.Context(), delay)
		defer cancel()
		<-ctx.Done()
		return request.Context().Err()
	}
	if request.Method == http.MethodPut {
		_, err := io.Copy(io.Discard, &slowBody{l, waitFor, request.Body})
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Length": {fmt.Sprint(len(l.response))}}, ContentLength: int64(len(l.response)),
		Body: io.NopCloser(&slowBody{l, waitFor, bytes.NewReader(l.response)}),
	}, nil
}

func openSlowS3(t *testing.T, link slowLink) Bucket {
	bucket := openBucket(t, "s3://bucket?endpoint=http://127.0.0.1:1").(*s3Bucket)
	bucket.client.Store(s3.New(bucket.client.Load().Options(), func(options *s3.Options) {
		client := options.HTTPClient.(progressClient)
		client.HTTPClient = link
		options.HTTPClient = client
	}))
	return bucket
}

func TestS3TimeoutFollowsProgress(t *testing.T) {
	isolateAWSEnvironment(t)
	data := []byte("<ListBucketResult><IsTruncated>false</IsTruncated>" + strings.Repeat(" ", 1<<20) + "</ListBucketResult>")
	for name, request := range map[string]func(Bucket) error{
		"Put": func(b Bucket) error { return b.Put("a", data) },
		"Get": func(b Bucket) error { return b.Get("a", 0, make([]byte, len(data))) },
		"List": func(b Bucket) error {
			_, err := b.List("", "", 1)
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := request(openSlowS3(t, slowLink{100 * time.Millisecond, 2 * len(data), data})); err != nil {
				t.Errorf("%s at 10 KiB/s: %v", name, err)
			}
			for description, link := range map[string]slowLink{
				"a silent bucket": {0, 0, data}, "a stall halfway": {0, len(data) / 2, data}, "200 bytes/s": {5 * time.Second, len(data), data},
			} {
				startTime := time.Now()
				checkError(t, name+" with "+description, request(openSlowS3(t, link)), "no progress")
				if actual, limit := time.Since(startTime), 12*time.Second; actual > limit {
					t.Errorf("%s with %s failed after %v, expected at most %v", name, description, actual, limit)
				}
			}
		})
	}
}

func TestCancelPutsEndsOnlyTheRunningS3Puts(t *testing.T) {
	isolateAWSEnvironment(t)
	synctest.Test(t, func(t *testing.T) {
		bucket, data := openSlowS3(t, slowLink{100 * time.Millisecond, 2 << 20, nil}), make([]byte, 1<<20)
		time.AfterFunc(time.Minute, bucket.CancelPuts)
		checkError(t, "the running Put", bucket.Put("a", data), "canceled")
		if err := bucket.Put("a", data); err != nil {
			t.Errorf("the next Put: %v", err)
		}
	})
}
