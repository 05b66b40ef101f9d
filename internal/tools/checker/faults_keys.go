package checker

import (
	"context"
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// rotateKey follows the runbook, at times with a node that is down. It retires the key by force, while streams and tails still have its token.
func (i *injector) rotateKey(ctx context.Context) error {
	oldToken, request := i.cluster.GetAdminToken(), &fairlogv1.ChangeClusterKeyRequest{Force: true}
	if len(i.memberIDs) >= 3 && i.random.IntN(2) == 0 {
		request.DownNodeIds = []uint32{i.drawNode()}
		if err := i.killNodes(request.DownNodeIds...); err != nil {
			return err
		}
	}
	file, err := clusterkey.UpdateFile(i.cluster.GetKeyPath(), (*clusterkey.File).AddKey)
	if err != nil {
		return err
	}
	oldID, newID := file.ListKeys()[0].GetID(), file.GetNewestKey().GetID()
	runningIDs := i.listUnimpairedNodes()
	if err := i.waitForKey(ctx, newID, len(runningIDs)); err != nil {
		return err
	}
	if err := i.cluster.RenewAdminToken(); err != nil {
		return err
	}
	changeKey := func(verb string, keyID clusterkey.ID, call func(context.Context) (*fairlogv1.ChangeClusterKeyResponse, error)) error {
		i.logFault("%s key %s", verb, keyID)
		request.KeyId = keyID.String()
		return i.waitUntil(ctx, "each running node confirms the key's state", func(ctx context.Context) error {
			response, err := call(ctx)
			if len(response.GetUnconfirmedNodeIds()) > 0 {
				return fmt.Errorf("unconfirmed_node_ids is %v", response.UnconfirmedNodeIds)
			}
			return err
		})
	}
	if err := changeKey("activate", newID, func(ctx context.Context) (*fairlogv1.ChangeClusterKeyResponse, error) {
		return i.admin.Cluster().ActivateClusterKey(ctx, request)
	}); err != nil {
		return err
	}
	sleepFor(ctx, requestTimeout) // No SDK repeats the plain gRPC and HTTP calls that have the old token.
	if err := changeKey("retire", oldID, func(ctx context.Context) (*fairlogv1.ChangeClusterKeyResponse, error) {
		return i.admin.Cluster().RetireClusterKey(ctx, request)
	}); err != nil {
		return err
	}
	for _, nodeID := range runningIDs {
		if err := i.checkTokenIsRefused(ctx, nodeID, oldToken); err != nil {
			return err
		}
	}
	_, err = clusterkey.UpdateFile(i.cluster.GetKeyPath(), func(file *clusterkey.File) (*clusterkey.File, error) { return file.RetireKey(oldID) })
	return err
}

func (i *injector) waitForKey(ctx context.Context, keyID clusterkey.ID, nodeCount int) error {
	return i.waitUntil(ctx, "each running node has the added key", func(ctx context.Context) error {
		response, err := i.admin.Cluster().ListClusterKeys(ctx, new(fairlogv1.ListClusterKeysRequest))
		isComplete := func(key *fairlogv1.ClusterKey) bool {
			return key.KeyId == keyID.String() && len(key.NodeIds) >= nodeCount
		}
		if err == nil && !slices.ContainsFunc(response.Keys, isComplete) {
			return fmt.Errorf("the keys are %v, expected key %s on %d nodes", response.Keys, keyID, nodeCount)
		}
		return err
	})
}

func (i *injector) checkTokenIsRefused(ctx context.Context, nodeID uint32, token string) error {
	connection, err := localcluster.NewConnection(i.describeNode(nodeID).GRPCAddress, token, i.cluster.GetClientTLS())
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err = fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, new(fairlogv1.GetRoutesRequest))
	if failure := client.GetFailure(err); failure.GetReason() != fairlogv1.Reason_UNAUTHENTICATED {
		return fmt.Errorf("node %d answered a token of the retired key with failure %v, expected UNAUTHENTICATED", nodeID, failure)
	}
	return nil
}
