package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/hollowmere/fairlog/internal/daemon"
)

const configFlagName = "config"

// applySettings gives each flag that the command line did not set the value of its FAIRLOG_
// variable, or else of its key in the configuration file.
func applySettings(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "FAIRLOG_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); err == nil && value != "" && !flag.Changed {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	path := flags.Lookup(configFlagName).Value.String()
	if err != nil || path == "" {
		return err
	}
	var settings map[string]yaml.Node
	if err := daemon.DecodeYAMLFile(path, &settings); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil || flag.Name == configFlagName || flag.Name == "help" {
			return fmt.Errorf("%s: line %d: unknown key %q", path, settings[key].Line, key)
		}
		if flag.Changed {
			continue
		}
		if err := setFlagFromYAML(flags, flag, settings[key]); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, settings[key].Line, err)
		}
	}
	return nil
}

func setFlagFromYAML(flags *pflag.FlagSet, flag *pflag.Flag, node yaml.Node) error {
	if list, ok := flag.Value.(pflag.SliceValue); ok && node.Kind == yaml.SequenceNode {
		var values []string
		if err := node.Decode(&values); err != nil {
			return err
		}
		return list.Replace(values)
	}
	var value string
	if err := node.Decode(&value); err != nil {
		return fmt.Errorf("%s must be a single value", flag.Name)
	}
	return flags.Set(flag.Name, value)
}
