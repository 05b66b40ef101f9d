package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func hasStatusCode(err error, statusCode int) bool {
	response, isResponse := errors.AsType[*awshttp.ResponseError](err)
	return isResponse && response.HTTPStatusCode() == statusCode
}

func namePermission(err error, permission string) error {
	if hasStatusCode(err, http.StatusForbidden) {
		return fmt.Errorf("the credentials need the permission %s: %w", permission, err)
	}
	return err
}

// ListsVersions tests the listing on an existing object, because a server that ignores the parameter "versions"
// returns what the SDK takes for an empty listing.
func (b *s3Bucket) ListsVersions(existingName string) (bool, error) {
	version, err := b.FindVersion(existingName, "", func(version Version) bool { return version.IsCurrent })
	if version != nil || err != nil && !hasStatusCode(err, http.StatusNotImplemented) {
		return version != nil, err
	}
	return false, b.call("", 0, func(ctx context.Context, client *s3.Client) error {
		output, err := client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name})
		switch {
		case hasStatusCode(err, http.StatusNotImplemented):
			return nil
		case err == nil && output.Status != "":
			return fmt.Errorf("the bucket's versioning is %.32s, but ListObjectVersions does not return %s", output.Status, existingName)
		}
		return namePermission(err, "s3:GetBucketVersioning")
	})
}

func (b *s3Bucket) FindVersion(prefix, after string, isSelected func(Version) bool) (*Version, error) {
	input := &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: new(b.prefix + prefix)}
	if after != "" {
		input.KeyMarker = new(b.prefix + after)
	}
	deleteTimes := map[string][]time.Time{} // By key. A delete marker precedes the older versions, also across pages.
	for {
		var page *s3.ListObjectVersionsOutput
		if err := b.call(prefix, 0, func(ctx context.Context, client *s3.Client) (err error) {
			if page, err = client.ListObjectVersions(ctx, input); err != nil {
				return namePermission(err, "s3:ListBucketVersions")
			}
			if page.IsTruncated == nil || *page.IsTruncated && aws.ToString(page.NextKeyMarker) == "" {
				return errIncompleteListing
			}
			return nil
		}); err != nil {
			return nil, err
		}
		for _, marker := range page.DeleteMarkers {
			// While versioning is suspended, a repeated deletion replaces the marker with a later one.
			if key := aws.ToString(marker.Key); aws.ToString(marker.VersionId) != "null" {
				deleteTimes[key] = append(deleteTimes[key], aws.ToTime(marker.LastModified))
			}
		}
		for _, listed := range page.Versions {
			version := Version{
				Name: strings.TrimPrefix(aws.ToString(listed.Key), b.prefix), IsCurrent: aws.ToBool(listed.IsLatest), PutTime: aws.ToTime(listed.LastModified),
			}
			for _, deleteTime := range deleteTimes[aws.ToString(listed.Key)] { // Newest first.
				if !deleteTime.Before(version.PutTime) {
					version.DeleteTime = deleteTime
				}
			}
			if !strings.HasSuffix(version.Name, "/") && isSelected(version) {
				if !version.IsCurrent {
					version.Lock = b.describeLock(version.Name, listed.VersionId)
				}
				return &version, nil
			}
		}
		if !*page.IsTruncated {
			return nil, nil
		}
		input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
		deleteTimes = map[string][]time.Time{*input.KeyMarker: deleteTimes[*input.KeyMarker]}
	}
}

// describeLock returns Version.Lock. Its permissions are optional, so it ignores errors.
func (b *s3Bucket) describeLock(name string, versionID *string) (lock string) {
	_ = b.call(name, 0, func(ctx context.Context, client *s3.Client) error {
		output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: new(b.prefix + name), VersionId: versionID})
		switch {
		case err != nil:
		case output.ObjectLockLegalHoldStatus == types.ObjectLockLegalHoldStatusOn:
			lock = "a legal hold of Object Lock"
		case aws.ToTime(output.ObjectLockRetainUntilDate).After(time.Now()):
			lock = "Object Lock until " + output.ObjectLockRetainUntilDate.UTC().Format(time.RFC3339)
		}
		return err
	})
	return lock
}
