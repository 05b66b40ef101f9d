package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func init() {
	command := &cobra.Command{Use: "key", Short: "Create and rotate the cluster key"}
	command.AddCommand(&cobra.Command{
		Use:   "create FILE",
		Short: "Write a new cluster key to FILE",
		Long: `Write a new cluster key to FILE, which must not exist. Every node of the cluster needs this file.
Whoever has it can mint admin tokens, and without it the data directories cannot be opened.`,
		Example: "  fairlog key create cluster.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := clusterkey.Generate(arguments[0]); err != nil {
				return err
			}
			return printResult(command, map[string]string{"file": arguments[0]}, "Wrote %s. Copy it to every node, and keep it secret.", arguments[0])
		},
	})
	command.AddCommand(newKeyAddCommand(), newKeyListCommand(), newKeyActivateCommand(), newKeyRetireCommand())
	rootCommand.AddCommand(command)
}

// loadKey returns the key with idText from the file at path, or its newest key if idText is empty.
func loadKey(path, idText string) (clusterkey.Key, error) {
	file, err := clusterkey.LoadFile(path)
	if err != nil {
		return clusterkey.Key{}, err
	} else if idText == "" {
		return file.GetNewestKey(), nil
	}
	keyID, err := clusterkey.ParseID(idText)
	key, exists := file.FindKey(keyID)
	if err == nil && !exists {
		err = fmt.Errorf("cluster key file %q has no key %s", path, keyID)
	}
	return key, err
}
