package objectstore

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // Content-MD5 is the checksum that every S3 server verifies.
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
)

// A Get makes up to maxGetPartCount requests, of at least minGetPartBytes each.
const (
	minGetPartBytes = 2 << 20
	maxGetPartCount = 8
)

var errIncompleteListing = errors.New("the response is an incomplete listing")

// s3Bucket is the objects of an S3 bucket whose keys start with prefix.
type s3Bucket struct {
	name   string
	prefix string // Empty, or ends with "/".

	client             atomic.Pointer[s3.Client] // Replaced when the region changes.
	isRegionConfigured bool
	regionSource       atomic.Pointer[imds.Client] // Set until the machine's region is known, if that is needed.

	runningPuts sync.Map // Its keys are of the type *context.CancelFunc.
}

// call runs one request, which transfers about sizeBytes.
func (b *s3Bucket) call(name string, sizeBytes int, request func(context.Context, *s3.Client) error) error {
	err := runWithStallTimeout(stallTimeout+time.Duration(sizeBytes)*byteTimeout,
		func(ctx context.Context) error { return b.callInRegion(ctx, request) })
	if _, isMissing := errors.AsType[*types.NoSuchKey](err); isMissing {
		err = ErrNotFound
	}
	if err != nil {
		return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
	}
	return nil
}

func (b *s3Bucket) Put(name string, data []byte) error {
	digest := md5.Sum(data) //nolint:gosec // See the import.
	return b.call(name, len(data), func(ctx context.Context, client *s3.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		b.runningPuts.Store(&cancel, nil)
		defer b.runningPuts.Delete(&cancel)
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: new(b.prefix + name), Body: bytes.NewReader(data),
			ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
		}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)) // The signature covers the digest.
		return err
	})
}

func (b *s3Bucket) CancelPuts() {
	for cancel := range b.runningPuts.Range {
		(*cancel.(*context.CancelFunc))()
	}
}

// getRange reads the bytes of a Range header, which must be at least minBytes, into destination. tag is the object's ETag.
func (b *s3Bucket) getRange(name, byteRange string, minBytes int, destination []byte) (data []byte, tag string, err error) {
	err = b.call(name, len(destination), func(ctx context.Context, client *s3.Client) error {
		output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + name), Range: &byteRange})
		if err != nil {
			return err
		}
		defer func() { _ = output.Body.Close() }()
		sizeBytes := aws.ToInt64(output.ContentLength)
		if sizeBytes < int64(minBytes) || sizeBytes > int64(len(destination)) {
			return fmt.Errorf("the response for %s has %d bytes", byteRange, sizeBytes)
		}
		data, tag = destination[:sizeBytes], aws.ToString(output.ETag)
		_, err = io.ReadFull(output.Body, data)
		return err
	})
	return data, tag, err
}

func (b *s3Bucket) getPart(name string, position int64, destination []byte) (tag string, err error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", position, position+int64(len(destination))-1)
	_, tag, err = b.getRange(name, byteRange, len(destination), destination)
	return tag, err
}

// Get divides a large range among concurrent requests, because S3 limits the rate of each. If the object is replaced
// between them, it reads the range again with one.
func (b *s3Bucket) Get(name string, position int64, destination []byte) error {
	if partCount := min(len(destination)/minGetPartBytes, maxGetPartCount); partCount > 1 {
		var requests errgroup.Group
		tags := make([]string, partCount)
		for index := range tags {
			start, end := index*len(destination)/partCount, (index+1)*len(destination)/partCount
			requests.Go(func() (err error) {
				tags[index], err = b.getPart(name, position+int64(start), destination[start:end])
				return err
			})
		}
		if err := requests.Wait(); err != nil || len(slices.Compact(tags)) == 1 {
			return err
		}
	}
	_, err := b.getPart(name, position, destination)
	return err
}

func (b *s3Bucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	data, _, err := b.getRange(name, fmt.Sprintf("bytes=-%d", sizeBytes), 0, make([]byte, sizeBytes))
	return data, err
}

func (b *s3Bucket) List(directory, after string, limit int) (names []string, err error) {
	prefix := b.prefix + directory
	input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: new("/"), MaxKeys: new(int32(limit))}
	if after != "" {
		input.StartAfter = new(prefix + after)
	}
	addKey := func(key *string) {
		if name := strings.TrimPrefix(aws.ToString(key), prefix); name > after { // The subdirectory after is listed again.
			names = append(names, name)
		}
	}
	for isTruncated, previousKey := true, ""; isTruncated && len(names) < limit; {
		var page *s3.ListObjectsV2Output
		if err := b.call(directory, 0, func(ctx context.Context, client *s3.Client) (err error) {
			if page, err = client.ListObjectsV2(ctx, input); err != nil {
				return err
			}
			// The SDK takes a response that ends before its root element for an empty listing.
			if page.IsTruncated == nil || *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "" {
				return errIncompleteListing
			}
			for _, object := range page.Contents {
				key := aws.ToString(object.Key)
				if key < previousKey {
					return fmt.Errorf("the bucket's listings are not ordered, which an archive needs: %.200q follows %.200q", key, previousKey)
				}
				previousKey = key
			}
			return nil
		}); err != nil {
			return nil, err
		}
		isTruncated, input.ContinuationToken = *page.IsTruncated, page.NextContinuationToken
		for _, object := range page.Contents {
			addKey(object.Key)
		}
		for _, subdirectory := range page.CommonPrefixes {
			addKey(subdirectory.Prefix)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), limit)], nil
}

func (b *s3Bucket) Delete(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	objects := make([]types.ObjectIdentifier, len(names))
	for index, name := range names {
		objects[index].Key = new(b.prefix + name)
	}
	err := b.call(names[0], 0, func(ctx context.Context, client *s3.Client) error {
		output, err := client.DeleteObjects(ctx,
			&s3.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: new(true)}}, s3.WithAPIOptions(useContentMD5))
		if err == nil && len(output.Errors) > 0 {
			failed := output.Errors[0]
			return fmt.Errorf("delete %s: %s: %s", aws.ToString(failed.Key), aws.ToString(failed.Code), aws.ToString(failed.Message))
		}
		return err
	})
	if hasStatusCode(err, http.StatusNotImplemented) {
		return b.deleteEach(names)
	}
	return err
}

// useContentMD5 replaces the SDK's CRC-32, which not every server knows.
func useContentMD5(stack *middleware.Stack) error {
	if _, err := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum"); err != nil {
		return err
	}
	return smithyhttp.AddContentChecksumMiddleware(stack)
}

// deleteEach is Delete for a server without DeleteObjects.
func (b *s3Bucket) deleteEach(names []string) error {
	for _, name := range names {
		if err := b.call(name, 0, func(ctx context.Context, client *s3.Client) error {
			_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + name)})
			if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal && refusal.ErrorCode() == "NoSuchKey" {
				return nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// AbortUploads has nothing to remove, because each Put is one request.
func (b *s3Bucket) AbortUploads() error { return nil }

// Sync does nothing, because an object is durable once it is visible.
func (b *s3Bucket) Sync(string) error { return nil }
