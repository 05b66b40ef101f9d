// Package tlshost lets a TLS client that verifies certificates itself verify a dialed IP address.
package tlshost

import "crypto/tls"

// BindHost returns a copy of config for a connection to host, which a ServerName in config overrides.
// crypto/tls reports no server name for an IP address, so the copy passes it to a VerifyConnection that replaces
// the built-in verification.
func BindHost(config *tls.Config, host string) *tls.Config {
	bound := config.Clone()
	if bound.ServerName == "" {
		bound.ServerName = host
	}
	if verify, serverName := bound.VerifyConnection, bound.ServerName; verify != nil && bound.InsecureSkipVerify {
		bound.VerifyConnection = func(state tls.ConnectionState) error {
			state.ServerName = serverName
			return verify(state)
		}
	}
	return bound
}
