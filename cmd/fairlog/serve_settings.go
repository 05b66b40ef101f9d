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

// applyVariables gives each flag that the command line did not set the value of its FAIRLOG_ variable.
func applyVariables(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "FAIRLOG_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); err == nil && value != "" && !flag.Changed {
			if err = setFlagFromText(flags, flag, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	return err
}

// setFlagFromText ignores the white space around text, such as the line end of an environment file or of a YAML block.
func setFlagFromText(flags *pflag.FlagSet, flag *pflag.Flag, text string) error {
	return flags.Set(flag.Name, strings.TrimSpace(text))
}

// applySettings is applyVariables, after which the configuration file sets the remaining flags.
func applySettings(flags *pflag.FlagSet) error {
	err := applyVariables(flags)
	path := flags.Lookup(configFlagName).Value.String()
	if err != nil || path == "" {
		return err
	}
	var settings map[string]yaml.Node
	if err := daemon.DecodeYAMLFile(path, &settings); err != nil {
		return err
	}
	keysByFlag := map[*pflag.Flag]string{}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil || flag.Name == configFlagName || flag.Name == "help" {
			return fmt.Errorf("%s: line %d: unknown key %q", path, settings[key].Line, key)
		}
		if otherKey, isRepeated := keysByFlag[flag]; isRepeated {
			return fmt.Errorf("%s: line %d: key %q repeats the key %q", path, settings[key].Line, key, otherKey)
		}
		if keysByFlag[flag] = key; flag.Changed {
			continue
		}
		if err := setFlagFromYAML(flags, flag, settings[key]); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, settings[key].Line, err)
		}
	}
	return nil
}

func setFlagFromYAML(flags *pflag.FlagSet, flag *pflag.Flag, node yaml.Node) error {
	if _, isList := flag.Value.(listValue); isList && node.Kind == yaml.SequenceNode {
		var values []string
		if err := node.Decode(&values); err != nil {
			return err
		}
		return setFlagFromText(flags, flag, strings.Join(values, ","))
	}
	var value string
	if err := node.Decode(&value); err != nil {
		return fmt.Errorf("%s must be a single value", flag.Name)
	}
	return setFlagFromText(flags, flag, value)
}
