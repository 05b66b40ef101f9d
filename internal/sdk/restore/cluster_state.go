package restore

import (
	"context"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// suspensionGracePeriod bounds the time for which a cancelled restore waits to learn whether it has suspended the tokens.
const suspensionGracePeriod = 3 * time.Second

// clusterStateSender sends the revoked tokens and deleted names of catalogs to the cluster.
type clusterStateSender struct {
	mutex        sync.Mutex
	sentVersion  uint64 // Of the newest catalog that has been sent.
	sentTokenIDs map[string]bool
	sentNames    map[deletedNameKey]bool

	checkSuspension func(ctx context.Context, isCommitted bool) // See Restore.CheckSuspension.
}

type deletedNameKey struct{ nameHash, hashSpan, endOffset uint64 }

func makeDeletedNameKey(name *metadatapb.DeletedName) deletedNameKey {
	return deletedNameKey{name.NameHash, name.HashSpan, name.EndOffset}
}

func sendClusterState(ctx context.Context, cluster fairlogv1.ClusterServiceClient, state *metadatapb.RestoreClusterState) error {
	encoded, err := state.MarshalVT()
	if err == nil {
		_, err = cluster.RestoreTenant(ctx, &fairlogv1.RestoreTenantRequest{ClusterState: encoded})
	}
	return err
}

// sendDescription makes the request that can suspend the tokens. It continues for suspensionGracePeriod after ctx ends.
func (s *clusterStateSender) sendDescription(
	ctx context.Context, cluster fairlogv1.ClusterServiceClient, description *metadatapb.RestoreClusterState,
) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	graceContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(suspensionGracePeriod, cancel) })()
	err := sendClusterState(graceContext, cluster, description)
	if s.checkSuspension != nil && (err == nil || sdk.MayHaveEffect(err) || graceContext.Err() != nil) {
		s.checkSuspension(graceContext, err == nil)
	}
	return err
}

// sendCatalog returns nil once the cluster has those of catalog, or of a newer one.
func (s *clusterStateSender) sendCatalog(
	ctx context.Context, cluster fairlogv1.ClusterServiceClient, archiveID string, catalog *indexedCatalog,
) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if catalog.MetadataVersion <= s.sentVersion {
		return nil
	}
	if s.sentTokenIDs == nil {
		s.sentTokenIDs, s.sentNames = map[string]bool{}, map[deletedNameKey]bool{}
	}
	sendBatch := func(state *metadatapb.RestoreClusterState) error { return sendClusterState(ctx, cluster, state) }
	if s.sentVersion == 0 { // The cluster decides whether it must suspend its tokens.
		description := &metadatapb.RestoreClusterState{
			ArchiveId: archiveID, MetadataVersion: catalog.MetadataVersion, HashSecret: catalog.HashSecret, RetiredKeyIds: catalog.RetiredKeyIds,
		}
		if err := s.sendDescription(ctx, cluster, description); err != nil {
			return err
		}
	}
	tokenIDs := slices.DeleteFunc(slices.Clone(catalog.RevokedTokenIds), func(id string) bool { return s.sentTokenIDs[id] })
	for batch := range slices.Chunk(tokenIDs, metadata.MaxRestoredEntryCount) {
		if err := sendBatch(&metadatapb.RestoreClusterState{RevokedTokenIds: batch}); err != nil {
			return err
		}
		for _, id := range batch {
			s.sentTokenIDs[id] = true
		}
	}
	names := slices.DeleteFunc(slices.Clone(catalog.DeletedNames),
		func(name *metadatapb.DeletedName) bool { return s.sentNames[makeDeletedNameKey(name)] })
	for batch := range slices.Chunk(names, metadata.MaxRestoredEntryCount) {
		if err := sendBatch(&metadatapb.RestoreClusterState{DeletedNames: batch}); err != nil {
			return err
		}
		for _, name := range batch {
			s.sentNames[makeDeletedNameKey(name)] = true
		}
	}
	s.sentVersion = catalog.MetadataVersion
	return nil
}
