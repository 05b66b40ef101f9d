package s3server

import (
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (s *Server) requireNoError(_ any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// SetVersioning enables or suspends the bucket's versioning.
func (s *Server) SetVersioning(status types.BucketVersioningStatus) {
	s.requireNoError(s.client.PutBucketVersioning(s.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(bucketName), VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	}))
}

// EnableObjectLock enables versioning and Object Lock, without a default retention.
func (s *Server) EnableObjectLock() {
	s.SetVersioning(types.BucketVersioningStatusEnabled)
	s.requireNoError(s.client.PutObjectLockConfiguration(s.t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: new(bucketName), ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled},
	}))
}

func (s *Server) listVersions() (versions []types.ObjectVersion) {
	for pages := s3.NewListObjectVersionsPaginator(s.client, &s3.ListObjectVersionsInput{Bucket: new(bucketName)}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.t.Context())
		s.requireNoError(page, err)
		versions = append(versions, page.Versions...)
	}
	return versions
}

// SetLegalHolds locks or unlocks every version in the bucket.
func (s *Server) SetLegalHolds(status types.ObjectLockLegalHoldStatus) {
	for _, version := range s.listVersions() {
		s.requireNoError(s.client.PutObjectLegalHold(s.t.Context(), &s3.PutObjectLegalHoldInput{
			Bucket: new(bucketName), Key: version.Key, VersionId: version.VersionId, LegalHold: &types.ObjectLockLegalHold{Status: status},
		}))
	}
}

// ExpireVersions deletes every old version, as a lifecycle rule does.
func (s *Server) ExpireVersions() {
	for _, version := range s.listVersions() {
		if !aws.ToBool(version.IsLatest) {
			s.requireNoError(s.client.DeleteObject(s.t.Context(),
				&s3.DeleteObjectInput{Bucket: new(bucketName), Key: version.Key, VersionId: version.VersionId}))
		}
	}
}
