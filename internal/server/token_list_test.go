package server

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

func TestTokenListHasTheUnexpiredTokensOfExistingTenants(t *testing.T) {
	var clockOffset atomic.Int64
	f := startFixture(t, func(options *Options) {
		options.GetClusterTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	})
	for index, tenant := range []string{"alpha", "beta", "", "alpha"} {
		must(f.leader.cluster.CreateToken(f.admin, &fairlogv1.CreateTokenRequest{
			Tenant: tenant, Subject: "abcd"[index : index+1], Scopes: []string{"read"}, Lifetime: durationpb.New(time.Duration(index+1) * time.Hour),
		}))
	}
	expectSubjects := func(tenant string, expected ...string) {
		t.Helper()
		var actual []string
		for request := (&fairlogv1.ListTokensRequest{Tenant: tenant, PageSize: 1}); ; {
			page := must(f.follower.cluster.ListTokens(f.admin, request))
			for _, token := range page.Tokens {
				actual = append(actual, token.Subject)
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("subjects for tenant %q = %q, expected %q", tenant, actual, expected)
		}
	}
	expectSubjects("", "a", "b", "c", "d")
	expectSubjects("alpha", "a", "d")
	must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "beta"}))
	f.createTenant(f.leader, "beta")
	clockOffset.Store(int64(90 * time.Minute))
	expectSubjects("", "c", "d")
	expectSubjects("beta")

	f.createToken("", "read") // This removes "a", which is valid again once the clock has been corrected.
	for _, offset := range []time.Duration{90 * time.Minute, 0} {
		clockOffset.Store(int64(offset))
		if result := f.callHTTP(f.follower, f.adminToken, "GET /v1/tokens", ""); (result.fields["omittedExpireTime"] != nil) != (offset == 0) {
			t.Errorf("list at clock offset %v = %s, expected omittedExpireTime only at 0", offset, result.text)
		}
	}
	for reason, request := range map[fairlogv1.Reason]*fairlogv1.ListTokensRequest{
		fairlogv1.Reason_INVALID_ARGUMENT: {PageToken: "x"}, fairlogv1.Reason_TENANT_NOT_FOUND: {Tenant: "missing"},
	} {
		f.expectRefusal("ListTokens", getError(f.leader.cluster.ListTokens(f.admin, request)), reason)
	}
}

func TestTokensAreCreatedButNotListedBelowFormatVersion4(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() {
		cluster := f.leader.metadata.Snapshot()
		cluster.FormatVersion = metadata.FormatVersion3
		f.leader.metadata.Restore(cluster)
	})
	must(f.leader.log.Append(f.withToken(f.createToken("alpha", "append").Token), newAppend("alpha", "key", "x")))
	f.expectRefusal("ListTokens", getError(f.leader.cluster.ListTokens(f.admin, &fairlogv1.ListTokensRequest{})), fairlogv1.Reason_FAILED_PRECONDITION)
}

func TestInvalidSubjectIsRefused(t *testing.T) {
	f := startFixture(t)
	create := func(subject string) (*fairlogv1.CreateTokenResponse, error) {
		return f.leader.cluster.CreateToken(f.admin, &fairlogv1.CreateTokenRequest{Scopes: []string{"admin"}, Subject: subject})
	}
	for _, subject := range []string{"a\nb", "\x1b[2J", strings.Repeat("x", 129), strings.Repeat("<", 128)} {
		f.expectRefusal("CreateToken", getError(create(subject)), fairlogv1.Reason_INVALID_ARGUMENT)
	}
	longest := must(create(strings.Repeat(`"`, 128)))
	if tokens := must(f.leader.cluster.ListTokens(f.withToken(longest.Token), &fairlogv1.ListTokensRequest{})).Tokens; len(tokens) != 1 {
		t.Errorf("tokens = %v, expected only the one that was created", tokens)
	}
}
