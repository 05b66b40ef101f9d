package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func newKeyAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add FILE",
		Short: "Add a new key to a cluster key file; prints its ID on stdout",
		Long: `Add a new random key to the cluster key file FILE, without contacting the cluster. This is the first step of a rotation.
Then copy the file to every node, and run 'fairlog key activate'. A node accepts the key as soon as it has the file.

Every node must run this release first, because earlier ones cannot read a file with several keys.`,
		Example: "  fairlog key add cluster.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := clusterkey.UpdateFile(arguments[0], (*clusterkey.File).AddKey)
			if err != nil {
				return err
			}
			keyID := file.GetNewestKey().GetID()
			if !globalFlags.json {
				fmt.Fprintf(command.ErrOrStderr(), "Copy %s to every node and to its backup, and then run 'fairlog key activate %s'.\n", arguments[0], keyID)
			}
			return printResult(command, map[string]string{"file": arguments[0], "keyId": keyID.String()}, "%s", keyID)
		},
	}
}

func newKeyListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the cluster keys, their states, and the nodes that have them", Args: cobra.NoArgs}
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		response, err := connection.Cluster().ListClusterKeys(command.Context(), new(fairlogv1.ListClusterKeysRequest))
		if err != nil {
			return err
		}
		if len(response.SilentNodeIds) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "nodes %v have not reported their keys\n", response.SilentNodeIds)
		}
		return printTable(command, response, func(table io.Writer) {
			fmt.Fprintln(table, "ID\tSTATE\tNODES\tLAST USE\tBY TOKEN")
			for _, key := range response.Keys {
				useTime, nodeIDs := "-", strings.ReplaceAll(strings.Trim(fmt.Sprint(key.NodeIds), "[]"), " ", ",")
				if key.LastUseTime != nil {
					useTime = key.LastUseTime.AsTime().Format(time.RFC3339)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", escapeText(key.KeyId), escapeText(key.State), nodeIDs, useTime, cmp.Or(escapeText(key.LastTokenId), "-"))
			}
		})
	})
	return command
}

// setKeyAction makes command, whose argument is a key's ID, call change, and report the nodes that have not confirmed it.
func setKeyAction(
	command *cobra.Command, resultFormat string,
	change func(fairlogv1.ClusterServiceClient, clusterkey.ID, *fairlogv1.ChangeClusterKeyRequest) (*fairlogv1.ChangeClusterKeyResponse, error),
) *cobra.Command {
	downNodes := command.Flags().StringSlice("down-nodes", nil, "proceed without these nodes, which are down and get the current key file before they start")
	command.Args = cobra.ExactArgs(1)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		keyID, err := clusterkey.ParseID(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		request := &fairlogv1.ChangeClusterKeyRequest{KeyId: arguments[0]}
		for _, text := range *downNodes {
			nodeID, err := parseIDArgument("--down-nodes", text)
			if err != nil {
				return err
			}
			request.DownNodeIds = append(request.DownNodeIds, nodeID)
		}
		response, err := change(connection.Cluster(), keyID, request)
		if err != nil {
			return err
		}
		if err := printResult(command, response, resultFormat, keyID); err != nil || len(response.UnconfirmedNodeIds) == 0 {
			return err
		}
		return &exitError{exitOutcomeUnknown,
			fmt.Errorf("the change is committed, but not confirmed by nodes %v: repeat this command, or stop those nodes", response.UnconfirmedNodeIds)}
	})
	return command
}

func newKeyActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate KEY_ID",
		Short: "Sign new tokens with a key that every node has",
		Long: `Sign new tokens with a key from 'fairlog key add'. Every node must have the key, and the command needs an admin token of it.
The tokens of earlier keys stay valid until 'fairlog key retire', but can no longer create tokens.`,
		Example: `  export FAIRLOG_TOKEN=$(fairlog token create --all-tenants --scopes admin --cluster-key-file cluster.key)
  fairlog key activate 9c1f0b7e5a3d2c48`,
	}
	return setKeyAction(command, "activated key %s", func(
		cluster fairlogv1.ClusterServiceClient, _ clusterkey.ID, request *fairlogv1.ChangeClusterKeyRequest,
	) (*fairlogv1.ChangeClusterKeyResponse, error) {
		return cluster.ActivateClusterKey(command.Context(), request)
	})
}

func newKeyRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire KEY_ID --cluster-key-file FILE",
		Short: "End the tokens and peer connections of a key, and remove it from FILE",
		Long: `End the tokens and peer connections of a key that is not active, and remove its secret from FILE. That cannot be undone.
Then copy the file to every node. After a failure or a crash, repeat the command.`,
		Example: "  fairlog key retire 41d8e6a07b92f3c5 --cluster-key-file cluster.key",
	}
	path := command.Flags().String("cluster-key-file", "", "the current key file, which the command rewrites")
	isForced := command.Flags().Bool("force", false, "retire the key although one of its tokens was used in the last minute")
	_ = command.MarkFlagRequired("cluster-key-file")
	return setKeyAction(command, "retired key %s; copy the key file to every node and to its backup", func(
		cluster fairlogv1.ClusterServiceClient, keyID clusterkey.ID, request *fairlogv1.ChangeClusterKeyRequest,
	) (*fairlogv1.ChangeClusterKeyResponse, error) {
		if err := checkKeyFileIsCurrent(command.Context(), cluster, *path); err != nil {
			return nil, err
		}
		request.Force = *isForced
		response, err := cluster.RetireClusterKey(command.Context(), request)
		if err != nil {
			return nil, err
		}
		if _, err := clusterkey.UpdateFile(*path, func(file *clusterkey.File) (*clusterkey.File, error) { return file.RetireKey(keyID) }); err != nil {
			return nil, &exitError{exitOutcomeUnknown, fmt.Errorf("key %s is retired, but the file still has it; repeat this command: %w", keyID, err)}
		}
		return response, nil
	})
}

func checkKeyFileIsCurrent(ctx context.Context, cluster fairlogv1.ClusterServiceClient, path string) error {
	file, err := clusterkey.LoadFile(path)
	if err != nil {
		return err
	}
	response, err := cluster.ListClusterKeys(ctx, new(fairlogv1.ListClusterKeysRequest))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(response.Keys, func(key *fairlogv1.ClusterKey) bool {
		keyID, _ := clusterkey.ParseID(key.KeyId)
		_, exists := file.FindKey(keyID)
		return exists && key.State == "active"
	}) {
		return fmt.Errorf("cluster key file %q lacks the cluster's active key: use the current file", path)
	}
	return nil
}
