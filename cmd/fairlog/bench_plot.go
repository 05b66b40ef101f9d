package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

func newBenchPlotCommand() *cobra.Command {
	var populationNames []string
	command := &cobra.Command{
		Use:     "plot [LABEL=]REPORT.json...",
		Short:   "Print an SVG that compares the p99 over time of several reports",
		Example: `  fairlog bench plot "admission on=fair.json" "admission off=none.json" > latency.svg`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var reports []report.LabeledReport
			for _, argument := range arguments {
				label, path, hasLabel := strings.Cut(argument, "=")
				if !hasLabel {
					path = argument
				}
				loaded, err := report.Load(path)
				if err != nil {
					return err
				}
				reports = append(reports, report.LabeledReport{Label: label, Report: loaded})
			}
			return report.WriteComparison(command.OutOrStdout(), reports, populationNames)
		},
	}
	command.Flags().StringArrayVar(&populationNames, "population", nil, "population to plot; repeatable (default: the in-share ones)")
	return command
}
