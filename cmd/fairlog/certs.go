package main

import (
	"cmp"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/server/certs"
)

func init() {
	command := &cobra.Command{Use: "certs", Short: "Create TLS certificates"}
	command.AddCommand(newCertsCreateCommand())
	rootCommand.AddCommand(command)
}

func newCertsCreateCommand() *cobra.Command {
	options := certs.Options{Lifetime: certs.DefaultLifetime}
	command := &cobra.Command{
		Use:   "create DIRECTORY",
		Short: "Write a node's certificate, key and authority to DIRECTORY",
		Long: `Write ca.crt, node.crt and node.key to DIRECTORY, for 'fairlog serve --tls-dir'. The certificate
authority in --ca-dir signs them, and is created if it does not exist. Run the command again to
renew a certificate: a running node loads the new files within seconds.`,
		Example: `  fairlog certs create tls
  fairlog certs create node1-tls --ca-dir /secure/authority --hosts node1.example.com,10.0.0.1`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory = arguments[0]
			if err := certs.Create(options); err != nil {
				return err
			}
			caFile := filepath.Join(cmp.Or(options.CADirectory, options.Directory), certs.CAFileName)
			return printResult(command, map[string]any{"directory": options.Directory, "caFile": caFile, "hosts": options.Hosts},
				"Wrote the certificate for %v to %s. Clients need %s.", options.Hosts, options.Directory, caFile)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.CADirectory, "ca-dir", "authority", "directory of the authority's ca.crt and ca.key; keep it off the nodes")
	flags.StringSliceVar(&options.Hosts, "hosts", []string{"localhost", "127.0.0.1", "::1"}, "DNS names and IP addresses at which the node is reached")
	flags.Var((*longDurationValue)(&options.Lifetime), "lifetime", "validity of the node's certificate")
	return command
}
