package auth

import (
	"errors"
	"fmt"
	"slices"
)

// Scopes is a set of permissions.
type Scopes uint8

// The scopes.
const (
	ScopeAppend  Scopes = 1 << iota // Append, ResolveKey and LookupKey.
	ScopeRead                       // Read, Tail and LookupKey.
	ScopeTrim                       // Trim.
	ScopeAdmin                      // The other scopes and, in a token for all tenants, cluster management.
	ScopeConsume                    // PutConsumer and DeleteConsumer.

	// AllScopes permits everything. It omits ScopeConsume, which ScopeAdmin includes, because 2c5a5ba7 refuses a token with that name.
	AllScopes = ScopeAppend | ScopeRead | ScopeTrim | ScopeAdmin
)

// scopeNames is indexed by bit position.
var scopeNames = []string{"append", "read", "trim", "admin", "consume"}

// ParseScopes converts one or more scope names.
func ParseScopes(names []string) (Scopes, error) {
	if len(names) == 0 {
		return 0, errors.New("scopes is empty: expected one or more of append, read, consume, trim and admin")
	}
	var scopes Scopes
	for _, name := range names {
		index := slices.Index(scopeNames, name)
		if index < 0 {
			return 0, fmt.Errorf("unknown scope %.32q: expected append, read, consume, trim or admin", name)
		}
		scopes |= 1 << index
	}
	return scopes, nil
}

// GetNames is the inverse of ParseScopes.
func (s Scopes) GetNames() []string {
	var names []string
	for index, name := range scopeNames {
		if s&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}
