package main

import (
	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

func newBenchMergeCommand() *cobra.Command {
	var outputs reportOutputs
	command := &cobra.Command{
		Use:     "merge SHARD.json...",
		Short:   "Merge the reports of several generators and check the expect keys",
		Example: `  fairlog bench merge shard-0.json shard-1.json --json merged.json`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var shards []*report.Report
			for _, path := range paths {
				shard, err := report.Load(path)
				if err != nil {
					return err
				}
				shards = append(shards, shard)
			}
			merged, err := report.Merge(shards)
			if err != nil {
				return err
			}
			return outputs.writeReport(command, merged)
		},
	}
	outputs.addFlags(command)
	return command
}
