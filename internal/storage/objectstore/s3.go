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
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// A request with its retries may take requestTimeout, and byteTimeout more for each byte.
	requestTimeout = 10 * time.Second
	byteTimeout    = time.Microsecond
	defaultRegion  = "us-east-1"
)

var errIncompleteListing = errors.New("the response is an incomplete listing")

// s3Bucket is the objects of an S3 bucket whose keys start with prefix.
type s3Bucket struct {
	client *s3.Client
	name   string
	prefix string // Empty, or ends with "/".
}

func openS3(address *url.URL) (Bucket, error) {
	query := address.Query()
	for parameter := range query {
		if parameter != "endpoint" && parameter != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q, expected endpoint or region", parameter)
		}
	}
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost = transport.MaxIdleConns // There is only one host.
	})
	settings, err := config.LoadDefaultConfig(context.Background(), config.WithHTTPClient(httpClient),
		config.WithRegion(query.Get("region")), config.WithDefaultRegion(defaultRegion), config.WithBaseEndpoint(query.Get("endpoint")),
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) { options.UsePathStyle = options.BaseEndpoint != nil })
	prefix := strings.TrimPrefix(strings.TrimRight(address.Path, "/")+"/", "/")
	return &s3Bucket{client: client, name: address.Host, prefix: prefix}, nil
}

// call runs one request, which transfers about sizeBytes.
func (b *s3Bucket) call(name string, sizeBytes int, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout+time.Duration(sizeBytes)*byteTimeout)
	defer cancel()
	err := request(ctx)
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
	return b.call(name, len(data), func(ctx context.Context) error {
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: new(b.prefix + name), Body: bytes.NewReader(data),
			ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
		}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)) // The signature covers the digest.
		return err
	})
}

// getRange reads the bytes of a Range header, which must be at least minBytes, into destination.
func (b *s3Bucket) getRange(name, byteRange string, minBytes int, destination []byte) (data []byte, err error) {
	err = b.call(name, len(destination), func(ctx context.Context) error {
		output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + name), Range: &byteRange})
		if err != nil {
			return err
		}
		defer func() { _ = output.Body.Close() }()
		sizeBytes := aws.ToInt64(output.ContentLength)
		if sizeBytes < int64(minBytes) || sizeBytes > int64(len(destination)) {
			return fmt.Errorf("the response for %s has %d bytes", byteRange, sizeBytes)
		}
		data = destination[:sizeBytes]
		_, err = io.ReadFull(output.Body, data)
		return err
	})
	return data, err
}

func (b *s3Bucket) Get(name string, position int64, destination []byte) error {
	byteRange := fmt.Sprintf("bytes=%d-%d", position, position+int64(len(destination))-1)
	_, err := b.getRange(name, byteRange, len(destination), destination)
	return err
}

func (b *s3Bucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	return b.getRange(name, fmt.Sprintf("bytes=-%d", sizeBytes), 0, make([]byte, sizeBytes))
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
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages() && len(names) < limit; {
		var page *s3.ListObjectsV2Output
		if err := b.call(directory, 0, func(ctx context.Context) (err error) {
			if page, err = pages.NextPage(ctx); err != nil {
				return err
			}
			// The SDK takes a response that ends before its root element for an empty listing.
			if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() {
				return errIncompleteListing
			}
			return nil
		}); err != nil {
			return nil, err
		}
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
	return b.call(names[0], 0, func(ctx context.Context) error {
		output, err := b.client.DeleteObjects(ctx,
			&s3.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: new(true)}})
		if err == nil && len(output.Errors) > 0 {
			failed := output.Errors[0]
			return fmt.Errorf("delete %s: %s: %s", aws.ToString(failed.Key), aws.ToString(failed.Code), aws.ToString(failed.Message))
		}
		return err
	})
}

// AbortUploads has nothing to remove, because each Put is one request.
func (b *s3Bucket) AbortUploads() error { return nil }

// GetEndpoint returns the S3 server of a result of Open, which the environment or ~/.aws can name in place of the URL.
// It returns "" for AWS itself and for a directory.
func GetEndpoint(bucket Bucket) string {
	if b, isS3 := bucket.(*s3Bucket); isS3 {
		return aws.ToString(b.client.Options().BaseEndpoint)
	}
	return ""
}
