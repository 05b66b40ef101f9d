package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "tenant", Short: "Manage tenants and their shares"}
	command.AddCommand(newTenantCreateCommand(), newTenantGetCommand(), newTenantListCommand(),
		newTenantUpdateCommand(), newTenantMoveCommand(),
		newTenantCancelMoveCommand(), newTenantDeleteCommand(), newTenantDeletionsCommand(), newTenantUsageCommand())
	rootCommand.AddCommand(command)
}

// tenantSettings holds the flags that `tenant create` and `tenant update` share.
type tenantSettings struct {
	weight                                                uint32
	reservedRate, limitRate, storageQuota, retentionBytes byteCountValue
	retentionAge, keyRetention, maxKeyAge                 longDurationValue
}

func addTenantSettingFlags(command *cobra.Command) *tenantSettings {
	settings := &tenantSettings{}
	flags := command.Flags()
	flags.Uint32Var(&settings.weight, "weight", 0, "relative part of the guaranteed and the spare capacity, 1 to 10000; a new tenant has 1")
	flags.Var(&settings.reservedRate, "reserved-rate", "reserved point cost per second, such as 5MB")
	flags.Var(&settings.limitRate, "limit-rate", "highest cost per second, for point and for bulk appends each; 0 for no limit")
	flags.Var(&settings.storageQuota, "storage-quota", "stored size at which appends are refused; 0 for no quota")
	flags.Var(&settings.retentionBytes, "retention-bytes", "trim the oldest records above this size; 0 for no limit")
	flags.Var(&settings.retentionAge, "retention-age", "trim records older than this, such as 30d; 0 for no limit")
	flags.Var(&settings.keyRetention, "key-retention", "how long the keys of trimmed records are kept; at least 24h")
	flags.Var(&settings.maxKeyAge, "max-key-age", "forget keys about an hour after this age, even if their records remain; at least 1h, 0 for no limit")
	return settings
}

// buildUpdateRequest returns a request that has only the settings given on the command line.
func (s *tenantSettings) buildUpdateRequest(command *cobra.Command, name string) (*fairlogv1.UpdateTenantRequest, error) {
	isSet := command.Flags().Changed
	getByteCount := func(flagName string, value *byteCountValue) *uint64 {
		if !isSet(flagName) {
			return nil
		}
		return (*uint64)(value)
	}
	getDuration := func(flagName string, value longDurationValue) *durationpb.Duration {
		if !isSet(flagName) {
			return nil
		}
		return durationpb.New(time.Duration(value))
	}
	request := &fairlogv1.UpdateTenantRequest{
		Name:           name,
		ReservedRate:   getByteCount("reserved-rate", &s.reservedRate),
		LimitRate:      getByteCount("limit-rate", &s.limitRate),
		StorageQuota:   getByteCount("storage-quota", &s.storageQuota),
		RetentionBytes: getByteCount("retention-bytes", &s.retentionBytes),
		RetentionAge:   getDuration("retention-age", s.retentionAge),
		KeyRetention:   getDuration("key-retention", s.keyRetention),
		MaxKeyAge:      getDuration("max-key-age", s.maxKeyAge),
	}
	if isSet("weight") {
		if s.weight == 0 {
			return nil, newUsageError("--weight is 0, expected at least 1")
		}
		request.Weight = &s.weight
	}
	return request, nil
}

func newTenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a tenant with an empty log",
		Example: "  fairlog tenant create payments --weight 4 --reserved-rate 2MB --retention-age 30d",
		Args:    cobra.ExactArgs(1),
	}
	settings := addTenantSettingFlags(command)
	groupID := command.Flags().Uint32("group", 0, "group of the tenant (default: the one with the least weight)")
	guard := addDeletionGuard(command)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		given, err := settings.buildUpdateRequest(command, arguments[0])
		if err != nil {
			return err
		}
		if err := guard.confirmRetentionBytes(given.Name, given.GetRetentionBytes()); err != nil {
			return err
		}
		tenant, err := connection.Cluster().CreateTenant(command.Context(), &fairlogv1.CreateTenantRequest{
			Name: given.Name, GroupId: *groupID, Weight: given.GetWeight(),
			ReservedRate: given.GetReservedRate(), LimitRate: given.GetLimitRate(), StorageQuota: given.GetStorageQuota(),
			RetentionAge: given.RetentionAge, RetentionBytes: given.GetRetentionBytes(), KeyRetention: given.KeyRetention,
			MaxKeyAge: given.MaxKeyAge,
		})
		if err != nil {
			return err
		}
		return printChangedTenant(command, given, tenant)
	})
	return command
}

func newTenantGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get NAME", Short: "Show a tenant's share, usage, latency and refusals", Args: cobra.ExactArgs(1)}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		tenant, err := fetchTenant(command, connection, arguments[0])
		if err != nil {
			return err
		}
		return printTenant(command, tenant)
	})
	return command
}

func newTenantListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tenants", Args: cobra.NoArgs}
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		all := &fairlogv1.ListTenantsResponse{}
		for {
			page, err := connection.Cluster().ListTenants(command.Context(), &fairlogv1.ListTenantsRequest{PageToken: all.NextPageToken})
			if err != nil {
				return err
			}
			all.Tenants, all.NextPageToken = append(all.Tenants, page.Tenants...), page.NextPageToken
			if page.NextPageToken == "" {
				break
			}
		}
		return printTable(command, all, func(table io.Writer) {
			fmt.Fprintln(table, "NAME\tID\tGROUP\tWEIGHT\tGUARANTEED\tLIMIT")
			for _, tenant := range all.Tenants {
				fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s/s\t%s\n", escapeText(tenant.Name), tenant.TenantId, formatTenantGroup(tenant),
					tenant.Weight, humanize.Bytes(tenant.GuaranteedRate), formatByteLimit(tenant.LimitRate, "/s"))
			}
		})
	})
	return command
}

func newTenantUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "update NAME",
		Short:   "Change the given settings of a tenant, with immediate effect",
		Example: "  fairlog tenant update analytics --limit-rate 20MB\n  fairlog tenant update analytics --limit-rate 0",
		Args:    cobra.ExactArgs(1),
	}
	settings := addTenantSettingFlags(command)
	hold := command.Flags().Bool("hold", false, "refuse trims and deletion, and suspend retention; --hold=false releases")
	guard := addDeletionGuard(command)
	command.MarkFlagsOneRequired("weight", "reserved-rate", "limit-rate", "storage-quota",
		"retention-bytes", "retention-age", "key-retention", "max-key-age", "hold")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		request, err := settings.buildUpdateRequest(command, arguments[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("hold") {
			request.Hold = hold
		}
		if err := guard.confirmUpdate(connection, request); err != nil {
			return err
		}
		tenant, err := connection.Cluster().UpdateTenant(command.Context(), request)
		if err != nil {
			return err
		}
		return printChangedTenant(command, request, tenant)
	})
	return command
}

// staleMoveTimeout is how long nodes with stale metadata may deny a move before it counts as canceled.
const staleMoveTimeout = 5 * time.Second

func newTenantMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "move NAME GROUP",
		Short:   "Move a tenant to another group, with its offsets and keys",
		Example: "  fairlog tenant move payments 3",
		Args:    cobra.ExactArgs(2),
	}
	noWait := command.Flags().Bool("no-wait", false, "return once the move has started")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		name := arguments[0]
		groupID, err := parseIDArgument("GROUP", arguments[1])
		if err != nil {
			return err
		}
		tenant, err := connection.Cluster().MoveTenant(command.Context(), &fairlogv1.MoveTenantRequest{Name: name, GroupId: groupID})
		if err != nil {
			return err
		}
		if *noWait {
			return printResult(command, tenant, "tenant %s is moving to group %d", name, groupID)
		}
		confirmedAt := time.Now()
		err = waitForCompletion(command.Context(), fmt.Sprintf("moving tenant %s to group %d", name, groupID), func() (bool, string, error) {
			if tenant, err = fetchTenant(command, connection, name); err != nil {
				return false, "", err
			}
			if tenant.GroupId == groupID || tenant.TargetGroupId == groupID {
				confirmedAt = time.Now()
			} else if time.Since(confirmedAt) > staleMoveTimeout {
				return false, "", fmt.Errorf("tenant %s is in group %d and is not moving to group %d: "+
					"the move was canceled, or the answering node cannot reach the metadata group", name, tenant.GroupId, groupID)
			}
			return tenant.GroupId == groupID, fmt.Sprintf("copying %s from group %d", humanize.Bytes(tenant.Usage.GetStoredBytes()), tenant.GroupId), nil
		})
		if err != nil {
			return err
		}
		return printResult(command, tenant, "tenant %s is in group %d", name, groupID)
	})
	return command
}

func newTenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a tenant and all its records, permanently", Args: cobra.ExactArgs(1)}
	guard := addDeletionGuard(command)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		tenantID, err := guard.confirmTrim(connection, arguments[0], allRecordsOffset)
		if err != nil {
			return err
		}
		request := &fairlogv1.DeleteTenantRequest{Name: arguments[0], TenantId: tenantID}
		response, err := connection.Cluster().DeleteTenant(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "deleted tenant %s", arguments[0])
	})
	return command
}

func fetchTenant(command *cobra.Command, connection *client.Client, name string) (*fairlogv1.Tenant, error) {
	return connection.Cluster().GetTenant(command.Context(), &fairlogv1.GetTenantRequest{Name: name})
}

// printChangedTenant fails if tenant lacks a setting of request. A node ignores the fields that its release lacks.
func printChangedTenant(command *cobra.Command, request *fairlogv1.UpdateTenantRequest, tenant *fairlogv1.Tenant) error {
	lacksHold := request.Hold != nil && *request.Hold != tenant.Hold
	lacksMaxKeyAge := request.MaxKeyAge != nil && request.MaxKeyAge.AsDuration() != tenant.MaxKeyAge.AsDuration()
	if lacksHold || lacksMaxKeyAge {
		return fmt.Errorf("the node has ignored --hold or --max-key-age for tenant %q, and applied the other settings: "+
			"upgrade every node, and set it with 'fairlog tenant update'", request.Name)
	}
	return printTenant(command, tenant)
}

func printTenant(command *cobra.Command, tenant *fairlogv1.Tenant) error {
	return printTable(command, tenant, func(table io.Writer) {
		printRow := func(label string, value any) { fmt.Fprintf(table, "%s\t%v\n", label, value) }
		printRow("name", escapeText(tenant.Name))
		printRow("id", tenant.TenantId)
		printRow("group", formatTenantGroup(tenant))
		printRow("weight", tenant.Weight)
		printRow("guaranteed rate", humanize.Bytes(tenant.GuaranteedRate)+"/s")
		printRow("reserved rate", formatByteLimit(tenant.ReservedRate, "/s"))
		printRow("limit rate", formatByteLimit(tenant.LimitRate, "/s"))
		printRow("storage quota", formatByteLimit(tenant.StorageQuota, ""))
		printRow("retention bytes", formatByteLimit(tenant.RetentionBytes, ""))
		printRow("retention age", formatDurationLimit(tenant.RetentionAge))
		printRow("key retention", formatDurationLimit(tenant.KeyRetention))
		printRow("max key age", formatDurationLimit(tenant.MaxKeyAge))
		printRow("hold", tenant.Hold)
		if tenant.Restoring {
			printRow("restore", "unfinished; 'fairlog restore' continues it")
		}
		usage := tenant.Usage
		if usage == nil {
			return
		}
		printRow("start offset", usage.StartOffset)
		printRow("end offset", usage.EndOffset)
		if usage.ArchivedOffset > 0 {
			printRow("archived offset", usage.ArchivedOffset)
			printRow("local start offset", usage.LocalStartOffset)
		}
		printRow("stored", humanize.Bytes(usage.StoredBytes))
		printRow("point rate", humanize.Bytes(usage.PointRate)+"/s")
		printRow("share rate", humanize.Bytes(usage.ShareRate)+"/s")
		printRow("bulk rate", humanize.Bytes(usage.BulkRate)+"/s")
		printRow("point p99", fmt.Sprintf("%.1f ms in the last 10 to 20 s; 'tenant usage' has the history", usage.P99Ms))
		printRow("throttled", usage.Throttled)
		for _, reason := range slices.Sorted(maps.Keys(usage.RefusalCounts)) {
			printRow("refused as "+escapeText(reason), usage.RefusalCounts[reason])
		}
	})
}

func formatTenantGroup(tenant *fairlogv1.Tenant) string {
	if tenant.TargetGroupId != 0 {
		return fmt.Sprintf("%d (moving to %d)", tenant.GroupId, tenant.TargetGroupId)
	}
	return fmt.Sprint(tenant.GroupId)
}

func formatByteLimit(byteCount uint64, suffix string) string {
	if byteCount == 0 {
		return "none"
	}
	return humanize.Bytes(byteCount) + suffix
}

func formatDurationLimit(duration *durationpb.Duration) string {
	value := longDurationValue(duration.AsDuration())
	if value == 0 {
		return "none"
	}
	return value.String()
}
