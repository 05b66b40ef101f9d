package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

func init() {
	command := &cobra.Command{Use: "token", Short: "Create, list and revoke tokens"}
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand(), newTokenAcceptCommand())
	rootCommand.AddCommand(command)
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create (--tenant NAME | --all-tenants)",
		Short: "Create a token; prints it on stdout, and its ID on stderr",
		Example: `  fairlog token create --tenant payments --scopes append,read --subject billing-service
  fairlog token create --all-tenants --scopes admin --cluster-key-file cluster.key`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	tenant := flags.String("tenant", "", "the only tenant that the token covers")
	allTenants := flags.Bool("all-tenants", false, "cover every tenant; with the admin scope, also cluster management")
	scopeNames := flags.StringSlice("scopes", []string{"append", "read"}, "any of append, read, consume, trim and admin")
	subject := flags.String("subject", "", "who holds the token, for the audit log and 'token list'")
	lifetime := longDurationValue(auth.DefaultLifetime)
	flags.Var(&lifetime, "lifetime", "time until the token expires")
	keyFile := flags.String("cluster-key-file", "", "sign a token for all tenants with the newest key of this file, without contacting the cluster")
	keyID := flags.String("key-id", "", "with --cluster-key-file, sign with this key instead of the newest")
	command.MarkFlagsMutuallyExclusive("tenant", "all-tenants")
	command.MarkFlagsMutuallyExclusive("tenant", "cluster-key-file")

	createOnline := runWithClient(func(connection *client.Client, _ []string) error {
		response, err := connection.Cluster().CreateToken(command.Context(), &fairlogv1.CreateTokenRequest{
			Tenant: *tenant, Subject: *subject, Scopes: *scopeNames, Lifetime: durationpb.New(time.Duration(lifetime)),
		})
		if err != nil {
			return err
		}
		return printToken(command, response)
	})
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		// An empty --tenant, as from an unset shell variable, must not yield a token for all tenants.
		if *tenant == "" && !*allTenants {
			return newUsageError("either --tenant NAME or --all-tenants is required")
		}
		if lifetime == 0 {
			return newUsageError("--lifetime is 0, expected a positive duration")
		}
		scopes, err := auth.ParseScopes(*scopeNames)
		if err != nil {
			return newUsageError("--scopes: %w", err)
		}
		if *keyFile == "" && *keyID != "" {
			return newUsageError("--key-id needs --cluster-key-file")
		} else if *keyFile == "" {
			return createOnline(command, arguments)
		}
		key, err := loadKey(*keyFile, *keyID)
		if err != nil {
			return err
		}
		token, claims, err := auth.Mint(key, auth.Grant{Subject: *subject, Scopes: scopes, Lifetime: time.Duration(lifetime)})
		if err != nil {
			return err
		}
		return printToken(command, &fairlogv1.CreateTokenResponse{Token: token, TokenId: claims.TokenID, ExpireTime: timestamppb.New(claims.ExpireTime)})
	}
	return command
}

func printToken(command *cobra.Command, response *fairlogv1.CreateTokenResponse) error {
	if !globalFlags.json {
		fmt.Fprintf(command.ErrOrStderr(), "token ID %s, expires %s\n", response.TokenId, response.ExpireTime.AsTime().Format(time.RFC3339))
	}
	return printResult(command, response, "%s", response.Token)
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke TOKEN_ID", Short: "Revoke a token by the ID that 'token create' printed", Args: cobra.ExactArgs(1)}
	force := command.Flags().Bool("force", false, "accept an ID without this cluster's checksum, as from format version 1")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		request := &fairlogv1.RevokeTokenRequest{TokenId: arguments[0], Force: *force}
		response, err := connection.Cluster().RevokeToken(command.Context(), request)
		if err != nil {
			return err
		}
		if err := printResult(command, response, "revoked token %s", arguments[0]); err != nil || len(response.UnconfirmedNodeIds) == 0 {
			return err
		}
		var nodes []string
		for _, nodeID := range response.UnconfirmedNodeIds {
			nodes = append(nodes, fmt.Sprint("node ", nodeID))
		}
		return &exitError{exitOutcomeUnknown, fmt.Errorf("the revocation is committed, but not confirmed by %s, where the token may still be accepted: "+
			"repeat this command, or stop those nodes", strings.Join(nodes, ", "))}
	})
	return command
}

func newTokenAcceptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-earlier",
		Short: "Accept the tokens from before a recovery or a restore again, and resume retention; repeat the last revocations, holds and retention changes first",
		Args:  cobra.NoArgs,
	}
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		response, err := connection.Cluster().UpdateCluster(command.Context(), &fairlogv1.UpdateClusterRequest{AcceptEarlierTokens: true})
		if err != nil {
			return err
		}
		return printResult(command, response, "accepted the earlier tokens that are not revoked")
	})
	return command
}
