package main

import "github.com/spf13/cobra"

func addLogEpochFlag(command *cobra.Command, logEpoch *uint64) {
	command.Flags().Var((*decimalValue)(logEpoch), "log-epoch",
		"epoch in which the offset was obtained; needed after a recovery or a restore")
}

// checkLogEpochFlag refuses --log-epoch without the flag offsetFlagName.
func checkLogEpochFlag(command *cobra.Command, offsetFlagName string) error {
	if flags := command.Flags(); flags.Changed("log-epoch") && !flags.Changed(offsetFlagName) {
		return newUsageError("--log-epoch needs --%s", offsetFlagName)
	}
	return nil
}
