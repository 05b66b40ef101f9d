package archiver

import (
	"slices"
	"time"
)

// An upload on a slow link has no deadline, so it could arrive after the erasure of one of its tenants. A node therefore
// cancels it within erasureDelayIntervals of the deletion. Faster uploads end by themselves.

// putJob is a running job that stores records of tenants.
type putJob struct {
	tenantIDs   []uint64
	nextCheckAt time.Duration
}

// runPutJob is runJob for work that stores records of tenantIDs.
func (s *Service) runPutJob(tenantIDs []uint64, work func() error, done func(error)) {
	job := &putJob{tenantIDs: tenantIDs, nextCheckAt: s.config.Loop.Now() + erasureDelayIntervals/2*s.config.Interval}
	s.uploads.putJobs = append(s.uploads.putJobs, job)
	s.runJob(work, func(err error) {
		s.uploads.putJobs = slices.DeleteFunc(s.uploads.putJobs, func(other *putJob) bool { return other == job })
		done(err)
	})
}

func (s *Service) cancelLateUploads(now time.Duration) {
	for _, job := range s.uploads.putJobs {
		if now < job.nextCheckAt {
			continue
		}
		job.nextCheckAt = now + s.config.Interval
		if slices.ContainsFunc(job.tenantIDs, func(tenantID uint64) bool { return s.config.Metadata.GetTenant(tenantID) == nil }) {
			s.config.Bucket.CancelPuts()
		}
	}
}
