package main

import (
	"bufio"
	"cmp"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// minPlausibleRetentionBytes is the lowest --retention-bytes that is not taken for a size without its unit.
const minPlausibleRetentionBytes = 1_000_000

// allRecordsOffset is the trim offset that counts the records of a whole tenant.
const allRecordsOffset = math.MaxUint64

// deletionGuard makes a command state how many records it deletes, and obtain a confirmation.
type deletionGuard struct {
	command     *cobra.Command
	isConfirmed *bool
}

func addDeletionGuard(command *cobra.Command) deletionGuard {
	return deletionGuard{command, command.Flags().BoolP("yes", "y", false, "delete records without asking")}
}

// confirmDeletion returns nil if limits is plausible and selects no record, or if the deletion is confirmed.
func (g deletionGuard) confirmDeletion(connection *client.Client, limits *fairlogv1.CheckDeletionRequest) error {
	deletion, err := connection.Cluster().CheckDeletion(g.command.Context(), limits)
	var effect string
	switch {
	case err != nil:
		effect = fmt.Sprintf("the records of tenant %s that this permanently deletes could not be counted (%v)", limits.Name, err)
	case deletion.DeletedRecordCount == 0:
		return g.confirmRetentionBytes(limits.Name, limits.RetentionBytes)
	default:
		effect = fmt.Sprintf("this permanently deletes %d of the %s of tenant %s (%s)", deletion.DeletedRecordCount,
			formatCount(deletion.EndOffset-deletion.StartOffset, "record"), limits.Name, humanize.Bytes(deletion.DeletedBytes))
	}
	if err := g.confirmEffect(effect, limits.Name); err != nil {
		return err
	}
	// Appends during the prompt could make such an offset valid.
	if offset := limits.TrimOffset; err == nil && !*g.isConfirmed && offset > deletion.EndOffset && offset != allRecordsOffset {
		return fmt.Errorf("offset %d was above the end offset %d when the records were counted; nothing was changed", offset, deletion.EndOffset)
	}
	return nil
}

// confirmRetentionBytes returns nil if limitBytes is plausible or confirmed.
func (g deletionGuard) confirmRetentionBytes(name string, limitBytes uint64) error {
	if limitBytes == 0 || limitBytes >= minPlausibleRetentionBytes {
		return nil
	}
	return g.confirmEffect(fmt.Sprintf("tenant %s will keep at most %s, and permanently delete every other record",
		name, formatCount(limitBytes, "byte")), name)
}

func (g deletionGuard) confirmEffect(effect, name string) error {
	switch {
	case *g.isConfirmed:
		fmt.Fprintln(g.command.ErrOrStderr(), effect)
		return nil
	case !term.IsTerminal(int(os.Stdin.Fd())):
		return fmt.Errorf("%s; nothing was changed: repeat the command with --yes to confirm", effect)
	default:
		return g.promptForName(effect, name)
	}
}

func (g deletionGuard) promptForName(effect, name string) error {
	fmt.Fprintf(g.command.ErrOrStderr(), "%s\ntype the tenant's name to confirm: ", effect)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-answers:
		if answer != name {
			return fmt.Errorf("the answer is %q, expected %q; nothing was changed", answer, name)
		}
		return nil
	case <-g.command.Context().Done():
		return g.command.Context().Err()
	}
}

// fetchCurrentTenant accepts no stale answer, whose hold or limits could hide a deletion.
func (g deletionGuard) fetchCurrentTenant(connection *client.Client, name string) (*fairlogv1.Tenant, error) {
	return connection.Cluster().GetTenant(g.command.Context(), &fairlogv1.GetTenantRequest{Name: name, RequireCurrent: true})
}

// confirmTrim confirms the deletion of the records below offset, and returns the ID of the tenant that it applies to.
func (g deletionGuard) confirmTrim(connection *client.Client, name string, offset uint64) (tenantID uint64, err error) {
	tenant, err := g.fetchCurrentTenant(connection, name)
	if err != nil {
		return 0, err
	}
	if tenant.Hold {
		return 0, fmt.Errorf("tenant %q has a hold, so its records cannot be deleted", name)
	}
	if tenant.Restoring && offset == allRecordsOffset { // It answers no count.
		return tenant.TenantId, g.confirmEffect(fmt.Sprintf("this permanently deletes the unfinished restore of tenant %s", name), name)
	}
	return tenant.TenantId, g.confirmDeletion(connection, &fairlogv1.CheckDeletionRequest{Name: name, TenantId: tenant.TenantId, TrimOffset: offset})
}

// confirmUpdate confirms what retention deletes once request has been applied, and limits request to that tenant.
func (g deletionGuard) confirmUpdate(connection *client.Client, request *fairlogv1.UpdateTenantRequest) error {
	releasesHold := request.Hold != nil && !*request.Hold
	setsLimit := request.RetentionAge.AsDuration() > 0 || request.GetRetentionBytes() > 0
	if request.GetHold() || !setsLimit && !releasesHold {
		return nil
	}
	tenant, err := g.fetchCurrentTenant(connection, request.Name)
	request.TenantId = tenant.GetTenantId()
	if err != nil || tenant.Hold && !releasesHold {
		return err
	}
	limits := &fairlogv1.CheckDeletionRequest{
		Name: request.Name, TenantId: tenant.TenantId, RetentionAge: request.RetentionAge, RetentionBytes: request.GetRetentionBytes(),
	}
	if tenant.Hold { // The limits that the hold has suspended apply again.
		limits.RetentionAge = cmp.Or(request.RetentionAge, tenant.RetentionAge)
		limits.RetentionBytes = *cmp.Or(request.RetentionBytes, &tenant.RetentionBytes)
	}
	if err := g.confirmDeletion(connection, limits); err != nil || !tenant.Hold {
		return err
	}
	// During the prompt, the hold has let others change those limits without a confirmation.
	latest, err := g.fetchCurrentTenant(connection, request.Name)
	if err == nil && (latest.RetentionBytes != tenant.RetentionBytes || latest.RetentionAge.AsDuration() != tenant.RetentionAge.AsDuration()) {
		err = fmt.Errorf("the retention of tenant %q has changed since the records were counted; nothing was changed", request.Name)
	}
	return err
}
