package archiver

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// maxManifestReadCount bounds the concurrent requests of a packListing.
const maxManifestReadCount = 8

// packListing collects the parts of some tenants from the packs of all groups. The recovered metadata need not show
// in which groups a tenant has been.
type packListing struct {
	service   *Service
	parts     map[uint64][]archive.Part // Has an element for each of the tenants.
	readNames map[string]bool
	callbacks []func()

	// Of the last listing:
	unreadNames    []string
	readerCount    int
	hasDeletedPack bool
	err            error
}

// ListPackedParts implements recovery.Archive.
func (s *Service) ListPackedParts(tenants []*metadatapb.Tenant, done func(map[uint64][]archive.Part, error)) {
	if s.getArchive() == nil {
		done(nil, errNoBucket)
		return
	}
	a, location := s.archive.WithRetries(recoveryAttemptCount), s.config.Metadata.GetArchiveLocation()
	isVerified := func(head groupstate.SegmentID) bool { return (head.Nonce^location.GetNonce())&locationNonceMask == 0 }
	hasUnannouncedURL := s.needsLocation() && location.GetNonce() != 0
	var urlErr error // It must not pause the node's uploads and announcements.
	s.config.Loop.Go(func() {
		urlErr = a.CheckURLChanges(location, xxhash.Sum64String(s.config.URL), tenants, isVerified)
		if hasUnannouncedURL && (urlErr == nil || errors.Is(urlErr, archive.ErrCopyUnconfirmed)) {
			urlErr = errors.New("the metadata does not name this node's --archive-url yet")
		}
	}, func() {
		if urlErr != nil {
			done(nil, urlErr)
		} else {
			s.joinPackListing(tenants, done)
		}
	})
}

// joinPackListing adds tenants to the next packListing. Groups share it, because each listing reads the packs of all groups.
func (s *Service) joinPackListing(tenants []*metadatapb.Tenant, done func(map[uint64][]archive.Part, error)) {
	if len(s.packListings) < 2 {
		s.packListings = append(s.packListings, &packListing{service: s, parts: map[uint64][]archive.Part{}, readNames: map[string]bool{}})
	}
	l := s.packListings[len(s.packListings)-1]
	for _, tenant := range tenants {
		l.parts[tenant.Id] = nil
	}
	l.callbacks = append(l.callbacks, func() {
		parts := map[uint64][]archive.Part{}
		for _, tenant := range tenants {
			parts[tenant.Id] = l.parts[tenant.Id]
		}
		done(parts, l.err)
	})
	if len(s.packListings) == 1 {
		l.listPacks()
	}
}

func (l *packListing) listPacks() {
	var names []string
	a := l.service.archive.WithRetries(recoveryAttemptCount)
	l.service.runJob(func() (err error) {
		names, err = a.ListAllPacks()
		return err
	}, func(err error) {
		l.unreadNames = slices.DeleteFunc(names, func(name string) bool { return l.readNames[name] })
		l.readerCount, l.hasDeletedPack, l.err = maxManifestReadCount, false, err
		for range maxManifestReadCount {
			l.readNextPack()
		}
	})
}

func (l *packListing) readNextPack() {
	if len(l.unreadNames) == 0 || l.err != nil {
		l.endReader()
		return
	}
	name := l.unreadNames[0]
	l.unreadNames, l.readNames[name] = l.unreadNames[1:], true
	var parts []archive.Part
	l.service.runJob(func() (err error) {
		parts, err = l.service.archive.WithRetries(recoveryAttemptCount).ReadParts(name)
		return err
	}, func(err error) {
		if !errors.Is(err, archive.ErrCorrupt) {
			l.err, l.hasDeletedPack = cmp.Or(l.err, err), l.hasDeletedPack || len(parts) == 0
		}
		for _, part := range parts {
			if earlier, isSelected := l.parts[part.TenantId]; isSelected {
				l.parts[part.TenantId] = append(earlier, part)
			}
		}
		l.readNextPack()
	})
}

func (l *packListing) endReader() {
	switch l.readerCount--; {
	case l.readerCount > 0:
	case l.err == nil && l.hasDeletedPack: // Its group may have copied it.
		l.listPacks()
	default:
		s := l.service
		if s.packListings = slices.Delete(s.packListings, 0, 1); len(s.packListings) > 0 {
			s.packListings[0].listPacks()
		}
		for _, callback := range l.callbacks {
			callback()
		}
	}
}
