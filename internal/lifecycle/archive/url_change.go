package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

const (
	urlChangesDirectory  = "url-changes/"
	urlChangeFormat      = urlChangesDirectory + "%016x-%016x"
	completionsDirectory = "completions/"
)

// ErrCopyUnconfirmed reports a bucket that is not known to have all objects of the others that the cluster has used.
var ErrCopyUnconfirmed = errors.New("the bucket of another --archive-url can have more")

func getURLChangeName(location *metadatapb.ArchiveLocation) string {
	return fmt.Sprintf(urlChangeFormat, location.NextId, location.Nonce)
}

// getCompletionName names the object which states that the bucket of a location has all that the earlier one has.
func getCompletionName(nonce uint64) string {
	return fmt.Sprintf("%s%016x", completionsDirectory, nonce)
}

// PutURLChange records in the earlier or the new bucket that the cluster has continued at location.
func (a *Archive) PutURLChange(location *metadatapb.ArchiveLocation) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getURLChangeName(location)})
	return err
}

// PutCompletion records that no earlier bucket has more than this one, which has the location with nonce.
func (a *Archive) PutCompletion(nonce uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getCompletionName(nonce)})
	return err
}

// PutGroupCompletion is PutCompletion for those of tenantIDs that no earlier list of the group has.
func (a *Archive) PutGroupCompletion(nonce uint64, groupID uint32, tenantIDs []uint64) error {
	names, err := a.listDirectory(completionsDirectory)
	if err != nil {
		return err
	}
	prefix := fmt.Sprintf("%s-%d-", getCompletionName(nonce), groupID)
	isListed, err := a.readCompletedTenants(names, prefix)
	tenantIDs = slices.DeleteFunc(slices.Clone(tenantIDs), func(tenantID uint64) bool { return isListed[tenantID] })
	if err != nil || len(tenantIDs) == 0 {
		return err
	}
	manifest := &archivepb.Manifest{Name: fmt.Sprintf("%s%016x", prefix, xxhash.Sum64(codec.AppendUvarints(nil, tenantIDs...)))}
	for _, tenantID := range tenantIDs {
		manifest.Parts = append(manifest.Parts, &archivepb.Part{TenantId: tenantID})
	}
	_, err = a.PutObject(new(Builder), manifest)
	return err
}

// readCompletedTenants returns the tenant IDs in those of names that start with prefix. It ignores a damaged list.
func (a *Archive) readCompletedTenants(names []string, prefix string) (map[uint64]bool, error) {
	isCompleted := map[uint64]bool{}
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		parts, err := a.ReadParts(name)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		for _, part := range parts {
			isCompleted[part.TenantId] = true
		}
	}
	return isCompleted, nil
}

// parseLaterChange reports whether name records a change to a location that neither is known nor precedes it.
func parseLaterChange(name string, known *metadatapb.ArchiveLocation) (nonce uint64, isLater bool) {
	var nextID uint64
	_, err := fmt.Sscanf(name, urlChangeFormat, &nextID, &nonce)
	return nonce, err == nil && metadata.IsReachableNextID(nextID) && nextID >= known.GetNextId() && nonce != known.GetNonce()
}

// FindLaterNextID returns the highest NextId of the recorded changes that do not precede known, except for its own, or 0.
func (a *Archive) FindLaterNextID(known *metadatapb.ArchiveLocation) (nextID uint64, err error) {
	names, err := a.listDirectory(urlChangesDirectory)
	if err != nil {
		return 0, err
	}
	for _, name := range slices.Backward(names) {
		if nonce, isLater := parseLaterChange(name, known); isLater {
			_, err = fmt.Sscanf(name, urlChangeFormat, &nextID, &nonce)
			break
		}
	}
	return nextID, err
}

// checkLaterLocations returns the nonces of the recorded changes that do not precede known, except for its own.
// It returns ErrLocationMissing if the bucket lacks known or one of their locations.
func (a *Archive) checkLaterLocations(known *metadatapb.ArchiveLocation) (laterNonces []uint64, err error) {
	if known.GetNonce() != 0 {
		if err := a.CheckLocation(known.Nonce); err != nil {
			return nil, err
		}
	}
	names, err := a.listDirectory(urlChangesDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		nonce, isLater := parseLaterChange(name, known)
		if !isLater {
			continue
		}
		if err := a.CheckLocation(nonce); errors.Is(err, ErrLocationMissing) {
			return nil, fmt.Errorf("%w, or delete %s%s if that copy is lost", err, a.root, name)
		} else if err != nil {
			return nil, err
		}
		laterNonces = append(laterNonces, nonce)
	}
	return laterNonces, nil
}

// FindAbandonment returns the name of the latest change that the bucket records, if it lacks that location, or "".
func (a *Archive) FindAbandonment() (string, error) {
	names, err := a.listDirectory(urlChangesDirectory)
	if err != nil {
		return "", err
	}
	for _, name := range slices.Backward(names) {
		var nextID, nonce uint64
		if _, err := fmt.Sscanf(name, urlChangeFormat, &nextID, &nonce); err != nil {
			continue
		}
		if err := a.CheckLocation(nonce); !errors.Is(err, ErrLocationMissing) {
			return "", err
		}
		return a.root + name, nil
	}
	return "", nil
}

// omitCompletedTenants returns those of tenants that precede location, and that none of its completions covers.
func (a *Archive) omitCompletedTenants(location *metadatapb.ArchiveLocation, tenants []*metadatapb.Tenant) ([]*metadatapb.Tenant, error) {
	if location.GetNextId() == 0 {
		return nil, nil
	}
	names, err := a.listDirectory(completionsDirectory)
	if err != nil || slices.Contains(names, getCompletionName(location.Nonce)) {
		return nil, err
	}
	isCompleted, err := a.readCompletedTenants(names, getCompletionName(location.Nonce))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(tenants), func(tenant *metadatapb.Tenant) bool {
		return tenant.Id >= location.NextId || isCompleted[tenant.Id]
	}), nil
}

func (a *Archive) newUnconfirmedCopyError(subject string, nonce uint64) error {
	return fmt.Errorf("%w of %s: copy the objects that this one lacks, and once that has ended, create %s%s with any content",
		ErrCopyUnconfirmed, subject, a.root, getCompletionName(nonce))
}

// hashLocations returns the nonce of an operator's confirmation at the URL with urlHash; see CheckURLChanges.
func hashLocations(laterNonces []uint64, knownNonce, urlHash uint64) uint64 {
	return xxhash.Sum64(codec.AppendUvarints(codec.AppendUvarints(nil, laterNonces...), knownNonce, urlHash))
}

// CheckURLChanges fails if another bucket can have later objects of tenants. known is the location in the node's metadata,
// or nil, and urlHash is of the node's URL. isVerified reports whether a segment follows a verification of its chain at known.
//
// A copy can bring any object, in any order and either direction. So the evidence of a location counts only at that
// location's URL, and only if no later location is recorded. Otherwise the operator must confirm the copy, with an object
// whose name depends on the URL and on all of these locations.
func (a *Archive) CheckURLChanges(known *metadatapb.ArchiveLocation, urlHash uint64, tenants []*metadatapb.Tenant,
	isVerified func(groupstate.SegmentID) bool,
) error {
	laterNonces, err := a.checkLaterLocations(known)
	if err != nil {
		return err
	}
	if len(laterNonces) > 0 || known.GetNonce() != 0 && known.UrlHash != urlHash {
		nonce := hashLocations(laterNonces, known.GetNonce(), urlHash)
		names, err := a.listDirectory(completionsDirectory)
		if err == nil && !slices.Contains(names, getCompletionName(nonce)) {
			return a.newUnconfirmedCopyError("any tenant", nonce)
		}
		return err
	}
	tenants, err = a.omitCompletedTenants(known, tenants)
	if err != nil {
		return err
	}
	for _, tenant := range tenants {
		heads, err := a.findHeads(tenant)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if !slices.ContainsFunc(heads, func(head segment) bool { return isVerified(getSegmentID(head.getLink())) }) {
			return a.newUnconfirmedCopyError(fmt.Sprintf("tenant %q", tenant.Name), known.Nonce)
		}
	}
	return nil
}
